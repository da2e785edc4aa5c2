import asyncio

import pytest

from tests.api.harness import create_callers
from tests.log.conftest import pytest_asyncio_loop_factories  # noqa: F401
from venire.client.export import export_public_log
from venire.client.public_log import load_verifier
from venire.protocol.api import parse_tenant_id
from venire.protocol.certificate import decode_reply


@pytest.fixture(scope="session")
def callers(shared_cluster):
    return create_callers(shared_cluster)


@pytest.fixture(scope="session")
def caller(callers):
    return callers[0]


@pytest.fixture
def verify_documents(shared_cluster, tmp_path):
    """Verify JSON replies against an export from the last gateway, and return them decoded."""

    def verify(documents):
        asyncio.run(export_public_log(shared_cluster.gateway_urls[-1], tmp_path))
        verifier = load_verifier(tmp_path, shared_cluster.genesis_path)
        replies = list(map(decode_reply, documents))
        for reply in replies:
            verifier.verify_reply(reply, tenant_id=parse_tenant_id(shared_cluster.api_key))
        return replies

    return verify
