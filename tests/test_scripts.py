"""Every benchmark, experiment and training script imports."""

import subprocess
import sys
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parents[1]
# A child process, because some scripts alter the product's modules.
PROGRAM = """
import importlib, sys
sys.path.append("training")
for name in sys.argv[1:]:
    try:
        importlib.import_module(name)
    except Exception as error:
        print(name, repr(error))
"""


def test_every_script_imports():
    names = [
        ".".join(path.relative_to(ROOT_DIRECTORY).with_suffix("").parts)
        for directory in ("benchmarks", "experiments", "training")
        for path in (ROOT_DIRECTORY / directory).rglob("*.py")
        if path.stem != "sitecustomize"
    ]
    command = [sys.executable, "-c", PROGRAM, *names]
    result = subprocess.run(command, cwd=ROOT_DIRECTORY, capture_output=True, text=True)
    assert names
    assert (result.returncode, result.stdout) == (0, ""), result.stderr
