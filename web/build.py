"""Build the browser verifier, after installing Node.js and the locked packages if necessary."""

import fcntl
import functools
import os
import shutil
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

from venire.conda import InstallError, install_executable

WEB_DIRECTORY: Final = Path(__file__).resolve().parent
# The page's inputs outside WEB_DIRECTORY, relative to the repository.
SHARED_INPUT_PATHS: Final = (
    "src/venire/review/categories.json",
    "src/venire/review/reasons.json",
    "src/venire/review/redaction/rules.json",
    "src/venire/review/redaction/vocabulary.json",
)
# The oldest release that @noble/curves supports.
MIN_NODE_VERSION: Final = (20, 19)
NODE_REQUIREMENT: Final = "nodejs >=24.11,<25"


def has_usable_node() -> bool:
    if not (shutil.which("node") and shutil.which("npm")):
        return False
    version = subprocess.check_output(["node", "--print", "process.versions.node"], text=True)
    return tuple(map(int, version.split(".")[:2])) >= MIN_NODE_VERSION


@functools.cache
def find_or_install_node() -> str:
    """Return a value for PATH on which `node` is recent enough and `npm` exists."""
    search_path = os.environ["PATH"]
    if has_usable_node():
        return search_path
    return f"{install_executable('node', NODE_REQUIREMENT).parent}{os.pathsep}{search_path}"


def run_node_command(
    *command: str | Path, input_text: str = "", directory: Path = WEB_DIRECTORY
) -> str:
    """Run `node` or `npm` in `directory`, and return its standard output."""
    environment = {**os.environ, "PATH": find_or_install_node()}
    return subprocess.check_output(
        command, cwd=directory, env=environment, input=input_text, encoding="utf-8"
    )


def install_packages() -> None:
    """Install the packages of the tests and the formatter too, in WEB_DIRECTORY."""
    lock = (WEB_DIRECTORY / "package-lock.json").read_bytes()
    installed_lock_path = WEB_DIRECTORY / "node_modules" / ".installed-lock.json"
    with (WEB_DIRECTORY / "package.json").open() as file:
        # Concurrent test processes share the directory.
        fcntl.flock(file, fcntl.LOCK_EX)
        if not installed_lock_path.exists() or installed_lock_path.read_bytes() != lock:
            run_node_command("npm", "ci")
            installed_lock_path.write_bytes(lock)


def build_page(output_path: Path) -> None:
    """Build in a temporary copy, because the source tree may be read-only."""
    with TemporaryDirectory() as root:
        directory = Path(root, "web")
        shutil.copytree(WEB_DIRECTORY, directory, ignore=shutil.ignore_patterns("node_modules"))
        directory.chmod(0o700)
        for path in SHARED_INPUT_PATHS:
            Path(root, path).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(WEB_DIRECTORY.parent / path, Path(root, path))
        run_node_command("npm", "ci", "--omit=dev", "--prefer-offline", directory=directory)
        run_node_command("node", "assemble.js", output_path.resolve(), directory=directory)


if __name__ == "__main__":
    try:
        build_page(Path(sys.argv[1]))
    except (subprocess.CalledProcessError, InstallError) as error:
        sys.exit(str(error))
