import asyncio

import pytest

from tests.delivery.harness import Network
from tests.support.fakes import FakeEngine
from venire.gateway.delivery import caches, subscriptions
from venire.node import engines
from venire.runtime import cancel_tasks
from venire.transport import blobs


@pytest.fixture
async def network(tmp_path, monkeypatch):
    """No fetch times out unless a test lowers the timeout. Five late stripes are still reported."""
    engine, errors = FakeEngine(), []
    monkeypatch.setattr(engines, "load_shipped_engine", lambda: (engine.model.model_id, engine))
    monkeypatch.setattr(blobs, "_TIMEOUT_MARGIN_MS", 30_000)
    monkeypatch.setattr(caches, "_MIN_BACKOFF_S", 600)
    monkeypatch.setattr(subscriptions, "CONNECT_INTERVAL_S", 60_000)
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: errors.append(context))
    network = Network(tmp_path)
    yield network
    tasks = network.tasks.values()
    errors += [task.exception() for task in tasks if task.done() and not task.cancelled()]
    await cancel_tasks(*tasks)
    assert errors == []
