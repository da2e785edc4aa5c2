import pytest

from tests.log.conftest import pytest_asyncio_loop_factories  # noqa: F401
from venire.transport.authority import create_authority, issue_tls_files


@pytest.fixture
def authority():
    return create_authority()


@pytest.fixture
def server_files(authority, tmp_path):
    return issue_tls_files(authority, tmp_path / "server", role="gateway", name="gateway-0")


@pytest.fixture
def client_files(authority, tmp_path):
    return issue_tls_files(authority, tmp_path / "client", role="signer", name="signer-3")
