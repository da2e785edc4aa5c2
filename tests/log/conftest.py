import uvloop


def pytest_asyncio_loop_factories():
    """Run coroutine tests on the event loop that the services use."""
    return {"uvloop": uvloop.new_event_loop}
