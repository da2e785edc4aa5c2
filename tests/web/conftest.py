import pytest

from tests.support.commands import invoke_command
from web.build import install_packages


@pytest.fixture(scope="session", autouse=True)
def node_packages():
    install_packages()


@pytest.fixture(scope="session")
def page_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("page") / "public" / "verifier.html"
    result = invoke_command("verifier", "--output", path)
    assert result.exit_code == 0, result.output
    return path
