import asyncio
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from venire.archive import main
from venire.feed.local import ArchiveExit
from venire.replica.recovery import RestartRequiredError
from venire.transport.messaging import encode_message


async def test_archive_outlasts_a_gateway_that_writes_before_it_reads_the_exit(monkeypatch):
    """A failed write closes the gateway's transport, which would then exit instead of restart."""
    archive = SimpleNamespace(
        run=AsyncMock(side_effect=RestartRequiredError("restart")),
        follower=SimpleNamespace(needs_restart=True),
    )
    monkeypatch.setattr(main, "Archive", lambda *arguments: archive)
    gateway_socket, archive_socket = socket.socketpair()
    with gateway_socket, archive_socket:
        task = asyncio.create_task(main._serve_gateway(None, None, archive_socket))
        await asyncio.wait([task], timeout=0.1)
        assert not task.done()
        gateway_socket.sendall(b"heartbeat")
        assert gateway_socket.makefile("rb").read() == encode_message(ArchiveExit("restart", True))
        gateway_socket.shutdown(socket.SHUT_WR)
        with pytest.raises(RestartRequiredError):
            await task
