import os
import subprocess
import sys
import zipfile

from web.build import WEB_DIRECTORY


def run_verifier_from_wheel(directory, **environment):
    """Build a wheel from the source distribution, and run its `venire verifier` in `directory`."""
    command = [sys.executable, "-m", "uv", "build", "--out-dir", directory, WEB_DIRECTORY.parent]
    subprocess.run(command, env=os.environ | environment, check=True)
    with zipfile.ZipFile(next(directory.glob("*.whl"))) as wheel:
        wheel.extractall(directory / "packages")
    return subprocess.run(
        [sys.executable, "-m", "venire", "verifier"],
        cwd=directory,
        env={"PYTHONPATH": str(directory / "packages"), "PATH": ""},
        capture_output=True,
        text=True,
    )


def test_wheel_includes_the_page_of_the_current_sources(page_path, tmp_path):
    result = run_verifier_from_wheel(tmp_path)
    assert result.returncode == 0, result.stderr
    is_identical = (tmp_path / "verifier.html").read_bytes() == page_path.read_bytes()
    assert is_identical


def test_command_names_the_cause_if_the_wheel_was_built_without_npm_packages(tmp_path):
    result = run_verifier_from_wheel(
        tmp_path, npm_config_offline="true", npm_config_cache=str(tmp_path / "empty-cache")
    )
    assert result.returncode == 1
    assert "npm registry" in result.stderr
    assert not (tmp_path / "verifier.html").exists()
