import asyncio

import pytest
from aiohttp import web

from tests.log.conftest import pytest_asyncio_loop_factories  # noqa: F401
from tests.support.waiting import wait_until_async
from venire.client.endpoint import create_session
from venire.runtime import cancel_tasks
from venire.transport.authority import create_authority, issue_tls_files
from venire.transport.tls import create_server_context


@pytest.mark.parametrize("iteration_count", range(1, 6))
async def test_call_cancelled_while_connecting_leaves_a_reusable_connection(
    tmp_path, iteration_count, caplog
):
    async def handle_request(request):
        return web.Response(text="ok")

    files = issue_tls_files(
        create_authority(), tmp_path, role="gateway", name="gateway-0", hosts=["127.0.0.1"]
    )
    context = create_server_context(files, require_client_certificate=False)
    server = web.Server(handle_request)
    listener = await asyncio.get_running_loop().create_server(server, "127.0.0.1", 0, ssl=context)
    url = f"https://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
    async with listener, create_session(ca_path=files.ca_path) as session:
        call = asyncio.create_task(session.get(url))
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        await cancel_tasks(call)
        await wait_until_async(lambda: server.connections)
        async with session.get(url) as response:
            assert (await response.text(), len(server.connections)) == ("ok", 1)
    await server.shutdown()
    assert caplog.records == []
