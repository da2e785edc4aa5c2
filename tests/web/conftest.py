import pytest

from web.build import build_page


@pytest.fixture(scope="session", autouse=True)
def page_path(tmp_path_factory):
    """The built page. Building it also installs the packages that the other tests import."""
    return build_page(tmp_path_factory.mktemp("page") / "verifier.html")
