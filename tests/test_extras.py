"""Each extra covers its commands. Other distributions are hidden from a new interpreter."""

import subprocess
import sys
import tomllib
from importlib import metadata
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

PROJECT = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]


def list_distributions(requirements):
    names = set()
    for requirement in map(Requirement, requirements):
        if requirement.name == "venire":
            for extra in requirement.extras:
                names |= list_distributions(PROJECT["optional-dependencies"][extra])
        elif not requirement.marker or requirement.marker.evaluate({"extra": ""}):
            names.add(canonicalize_name(requirement.name))
            names |= list_distributions(metadata.requires(requirement.name) or ())
    return names


def run_with_extra(extra, code):
    allowed = {"venire"} | list_distributions([*PROJECT["dependencies"], f"venire[{extra}]"])
    hidden_modules = [
        module
        for module, names in metadata.packages_distributions().items()
        if allowed.isdisjoint(map(canonicalize_name, names))
    ]
    code = f"import sys; sys.modules.update(dict.fromkeys({hidden_modules})); {code}"
    return subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)


@pytest.mark.parametrize(
    ("extra", "patterns"),
    [
        ("", "client/* cli/infer cli/verify cli/export cli/status cli/plan analysis/plan*"),
        ("review", "review/**/* cli/review"),
        ("node", "node/* cli/node cli/model"),
        ("server", "gateway/**/* signer/* log/**/* deploy/* cli/admin/* analysis/audit/*"),
    ],
)
def test_extra_has_the_dependencies_of_its_modules(extra, patterns):
    source = Path(__file__).parents[1] / "src"
    paths = [path for pattern in patterns.split() for path in source.glob(f"venire/{pattern}.py")]
    modules = [".".join(path.relative_to(source).with_suffix("").parts) for path in paths]
    result = run_with_extra(extra, f"import {', '.join(modules)}")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    ("arguments", "extra"),
    [(["review", "--help"], "review"), (["signer", "--config", __file__], "server")],
)
def test_command_names_the_extra_that_it_lacks(arguments, extra):
    result = run_with_extra("", f"from venire.cli.main import main; main({arguments})")
    assert result.returncode == 1
    assert result.stderr.startswith(f"Error: `venire {arguments[0]}` needs the module")
    assert result.stderr.endswith(f"pip install '.[{extra}]'\n")
