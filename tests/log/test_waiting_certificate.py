"""A member that waits for the others presents a certificate that is installed meanwhile."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from venire.log.etcd import admission, channel, rejoin
from venire.transport.tls import TlsError


@pytest.mark.parametrize("module", [admission, rejoin])
async def test_retry_presents_the_installed_certificate(monkeypatch, module):
    def open_channel(address, context):
        error = None if context is installed_context else ConnectionError("revoked")
        return Mock(send_request=AsyncMock(side_effect=error))

    installed_context = Mock()
    contexts = [Mock(), TlsError("the key does not match yet"), installed_context]
    monkeypatch.setattr(channel, "create_client_context", Mock(side_effect=contexts))
    monkeypatch.setattr(module, "MemberChannel", open_channel)
    peers = [SimpleNamespace(etcd_address="peer:1")]
    config = SimpleNamespace(tls=None, election_timeout_ms=60_000, get_other_peers=lambda: peers)
    async with asyncio.timeout(20):
        if module is admission:
            assert await admission._repeat_request(config, "peer:1", None)
        else:
            assert await rejoin.connect_to_quorum(config)
