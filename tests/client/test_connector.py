import asyncio
import threading
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from tests.log.conftest import pytest_asyncio_loop_factories  # noqa: F401
from tests.support.waiting import wait_until_async
from venire.client.connector import _MAX_HANDSHAKE_COUNT
from venire.client.endpoint import create_session
from venire.runtime import cancel_tasks
from venire.transport.accepting import Listener, open_server_sockets
from venire.transport.authority import create_authority, issue_tls_files
from venire.transport.tls import create_server_context
from venire.transport.tls_threads import HandshakeThreads


@pytest.fixture
async def gateway(tmp_path, monkeypatch):
    """An HTTPS server whose handshakes each need a permit."""

    async def handle_request(request):
        return web.Response(text="ok")

    def wait_for_permit(*arguments):
        gateway.handshake_count += 1
        assert gateway.permits.acquire(timeout=20)

    files = issue_tls_files(
        create_authority(), tmp_path, role="gateway", name="gateway-0", hosts=["127.0.0.1"]
    )
    context = create_server_context(files, require_client_certificate=False)
    context.sni_callback = wait_for_permit
    monkeypatch.setattr("venire.transport.tls_threads._THREAD_COUNT", 2 * _MAX_HANDSHAKE_COUNT)
    server, sockets = web.Server(handle_request), list(open_server_sockets("127.0.0.1:0"))
    listener = Listener(server, ssl_context=context, threads=HandshakeThreads())
    task = asyncio.create_task(listener.serve_sockets(sockets))
    async with create_session(ca_path=files.ca_path) as session:
        gateway = SimpleNamespace(
            url=f"https://127.0.0.1:{sockets[0].getsockname()[1]}",
            server=server,
            session=session,
            permits=threading.Semaphore(0),
            handshake_count=0,
        )
        yield gateway
        gateway.permits.release(1000)
    await cancel_tasks(task)
    await server.shutdown()


async def fetch_text(session, url):
    async with session.get(url) as response:
        return await response.text()


async def test_call_cancelled_while_connecting_leaves_a_reusable_connection(gateway, caplog):
    call = asyncio.create_task(gateway.session.get(gateway.url))
    await wait_until_async(lambda: gateway.handshake_count)
    await cancel_tasks(call)
    gateway.permits.release()
    await wait_until_async(lambda: gateway.session.connector._conns)
    assert await fetch_text(gateway.session, gateway.url) == "ok"
    assert (gateway.handshake_count, caplog.records) == (1, [])


@pytest.mark.parametrize("iteration_count", range(1, 12))
async def test_cancelled_calls_do_not_block_later_ones(gateway, iteration_count, caplog):
    gateway.permits.release(1000)
    calls = [asyncio.create_task(fetch_text(gateway.session, gateway.url)) for _ in range(40)]
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    await cancel_tasks(*calls[:30])
    assert await asyncio.wait_for(asyncio.gather(*calls[30:]), 20) == ["ok"] * 10
    assert caplog.records == []


async def test_calls_beyond_the_handshake_limit_take_free_connections(gateway):
    calls = [asyncio.create_task(fetch_text(gateway.session, gateway.url)) for _ in range(100)]
    gateway.permits.release()
    # One connection serves every call but those that began the blocked handshakes.
    await wait_until_async(lambda: sum(not call.done() for call in calls) == _MAX_HANDSHAKE_COUNT)
    gateway.permits.release(_MAX_HANDSHAKE_COUNT)
    assert await asyncio.gather(*calls) == ["ok"] * 100
    assert len(gateway.server.connections) == _MAX_HANDSHAKE_COUNT + 1


async def test_untrusted_certificate_is_named_in_the_error(gateway):
    gateway.permits.release()
    async with create_session() as session:
        with pytest.raises(aiohttp.ClientError, match="CERTIFICATE_VERIFY_FAILED"):
            await fetch_text(session, gateway.url)
