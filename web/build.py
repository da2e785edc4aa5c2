"""Build the browser verifier, after installing Node.js and the locked packages if necessary."""

import fcntl
import functools
import os
import shutil
import subprocess
from pathlib import Path
from typing import Final

from venire.conda import install_executable

WEB_DIRECTORY: Final = Path(__file__).resolve().parent
# It is committed, so that installing the package needs no Node.js. A test keeps it current.
PACKAGED_PAGE_PATH: Final = WEB_DIRECTORY.parent / "src" / "venire" / "review" / "verifier.html"
# The oldest release that @noble/curves supports.
MIN_NODE_VERSION: Final = (20, 19)
NODE_REQUIREMENT: Final = "nodejs >=24.11,<25"


@functools.cache
def find_or_install_node() -> str:
    """Return a value for PATH on which `node` is recent enough and `npm` exists."""
    search_path = os.environ["PATH"]
    if shutil.which("node") and shutil.which("npm"):
        version = subprocess.check_output(["node", "--print", "process.versions.node"], text=True)
        if tuple(map(int, version.split(".")[:2])) >= MIN_NODE_VERSION:
            return search_path
    return f"{install_executable('node', NODE_REQUIREMENT).parent}{os.pathsep}{search_path}"


def run_node_command(*command: str | Path, input_text: str = "") -> str:
    """Run `node` or `npm` in the web directory, and return its standard output."""
    environment = {**os.environ, "PATH": find_or_install_node()}
    return subprocess.check_output(
        command, cwd=WEB_DIRECTORY, env=environment, input=input_text, encoding="utf-8"
    )


def install_packages() -> None:
    lock = (WEB_DIRECTORY / "package-lock.json").read_bytes()
    installed_lock_path = WEB_DIRECTORY / "node_modules" / ".installed-lock.json"
    with (WEB_DIRECTORY / "package.json").open() as file:
        # Concurrent test processes share the directory.
        fcntl.flock(file, fcntl.LOCK_EX)
        if not installed_lock_path.exists() or installed_lock_path.read_bytes() != lock:
            run_node_command("npm", "ci")
            installed_lock_path.write_bytes(lock)


def build_page(output_path: Path) -> Path:
    install_packages()
    output_path.parent.mkdir(parents=True, exist_ok=True)
    run_node_command("node", "assemble.js", output_path.resolve())
    return output_path


if __name__ == "__main__":
    print(build_page(PACKAGED_PAGE_PATH))
