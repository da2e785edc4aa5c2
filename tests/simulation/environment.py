"""Every point at which the simulator replaces a dependency of the production code."""

import asyncio
import random
import shutil
import time
from contextlib import ExitStack, contextmanager
from functools import lru_cache, partial
from types import SimpleNamespace
from unittest.mock import patch

import venire.cluster.dishonest.node
import venire.gateway_launcher
import venire.signer.main  # noqa: F401 (`substitute` reaches only imported modules)
from tests.simulation.keys import SimulatedKeyWorker
from tests.simulation.loop import CURRENT_PROCESS
from tests.simulation.storage import LogConnection
from tests.support.fakes import FakeEngine, use_fake_curve
from tests.support.substitution import substitute
from venire.archive.archive import Archive
from venire.archive.follower import Follower
from venire.archive.main import end_with_parent
from venire.feed import calls as messages
from venire.gateway.frontend.requests import RequestClient
from venire.gateway.frontend.server import open_api_sockets, serve_api
from venire.gateway.gateway import Gateway
from venire.ledger.rocks import RocksStore
from venire.log.client import LogClient
from venire.model.weights import read_shipped_model_id
from venire.node.calibration import SpeedSample, measure_speed
from venire.node.engines import load_shipped_engine
from venire.protocol import ed25519
from venire.replica.checkpoints.backfill import adopt_backfilled_store, commit_backfill
from venire.replica.keys.worker import KeyWorker
from venire.replica.processes import ProcessPool, fork_child
from venire.replica.recovery import restart_process
from venire.replica.replica import Replica
from venire.runtime import tune_garbage_collector
from venire.service import run_service
from venire.transport import tls
from venire.transport.accepting import open_server_sockets
from venire.transport.tls_stream import connect_tls


class _ProcessRandom:
    def __getattr__(self, name):
        return getattr(CURRENT_PROCESS.get().random, name)


class _Pool:
    """Runs each job after a random delay, so that jobs complete out of order."""

    def __init__(self, *arguments, **options):
        self._process = CURRENT_PROCESS.get()

    async def run(self):
        await _wait_forever()

    def is_responsive(self):
        return True

    def is_stalled(self):
        return False

    def submit(self, function, *arguments, discard_result=None):
        def run_job():
            if not future.done():
                future.set_result(function(*arguments))

        future = self._process.loop.create_future()
        self._process.loop.call_later(self._process.random.expovariate(1 / 0.002), run_job)
        return future

    def broadcast(self, function, *arguments):
        function(*arguments)


async def _wait_forever(*arguments):
    await asyncio.Event().wait()


def _fork_child(serve, **options):
    """A child shares the simulated process of its parent, so both pause and crash together."""
    process = CURRENT_PROCESS.get()
    parent_end, child_end = process.loop.create_endpoints(process, process)
    serve(child_end)
    return parent_end


def _do_nothing(*arguments, **options):
    return None


@contextmanager
def simulate_environment(cluster, *, is_real):
    """Yield the nodes' engine. `is_real` keeps BLS12-381 and the shipped model."""
    engine = load_shipped_engine()[1] if is_real else FakeEngine()

    cluster.frontends = {}

    def publish_instance(instances, instance_type, *arguments):
        instance = instances[CURRENT_PROCESS.get()] = instance_type(*arguments)
        return instance

    async def publish_frontend(backend, *arguments):
        await backend.settings_event.wait()
        cluster.frontends[CURRENT_PROCESS.get()] = RequestClient(backend)
        await _wait_forever()

    def record_logged_defect(message, *, exc_info):
        cluster.loop.record_error(CURRENT_PROCESS.get(), exc_info)

    def connect_log(config, tls_files):
        process = CURRENT_PROCESS.get()
        return LogConnection(cluster.log, process, timeout_s=config.operation_timeout_s)

    clocks = SimpleNamespace(
        monotonic=cluster.loop.time,
        CLOCK_BOOTTIME=time.CLOCK_BOOTTIME,
        clock_gettime=lambda clock_id: cluster.loop.time(),
        perf_counter=cluster.loop.time,
        time=lambda: CURRENT_PROCESS.get().read_wall_clock_s(),
        thread_time=lambda: cluster.cpu_time_s,
    )
    with ExitStack() as stack:
        if not is_real:
            stack.enter_context(use_fake_curve())
        stack.enter_context(
            patch.object(
                random.SystemRandom, "randbytes", lambda _, size: _ProcessRandom().randbytes(size)
            )
        )
        # An archive shares the simulated process of its gateway, which would restart both.
        stack.enter_context(patch.object(Follower, "_restart_process", Replica._restart_process))
        stack.enter_context(
            substitute(
                (time, clocks),
                (random, _ProcessRandom()),
                (random.Random, lambda: CURRENT_PROCESS.get().random),
                (run_service, lambda main, **options: CURRENT_PROCESS.get().start_service(main)),
                (tune_garbage_collector, _do_nothing),
                (shutil.disk_usage, lambda directory: SimpleNamespace(total=2**40, free=2**39)),
                (fork_child, _fork_child),
                (ProcessPool, _Pool),
                (
                    RocksStore,
                    lambda directory, **_: cluster.open_store(CURRENT_PROCESS.get(), directory),
                ),
                (KeyWorker, partial(SimulatedKeyWorker, cluster)),
                (commit_backfill, lambda directory: cluster.commit_backfill(CURRENT_PROCESS.get())),
                (
                    adopt_backfilled_store,
                    lambda directory: cluster.adopt_backfill(CURRENT_PROCESS.get()),
                ),
                (restart_process, lambda: cluster.restart_process(CURRENT_PROCESS.get())),
                (open_server_sockets, cluster.loop.open_server_sockets),
                (LogClient, connect_log),
                (Gateway, partial(publish_instance, cluster.gateways, Gateway)),
                (Archive, partial(publish_instance, cluster.archives, Archive)),
                (end_with_parent, _do_nothing),
                (messages.logger, SimpleNamespace(error=record_logged_defect)),
                (serve_api, publish_frontend),
                (open_api_sockets, lambda *arguments, **options: []),
                (tls.create_server_context, _do_nothing),
                (tls.create_client_context, _do_nothing),
                (tls.create_anonymous_client_context, _do_nothing),
                (connect_tls, cluster.loop.connect_tls),
                (tls.reload_certificates, _wait_forever),
                (ed25519.verify_signature, lru_cache(1024)(ed25519.verify_signature)),
                (load_shipped_engine, lambda: (engine.model.model_id, engine)),
                (measure_speed, lambda engine: SpeedSample(150_000_000, 30, 1.0)),
                (read_shipped_model_id, lambda: engine.model.model_id),
            )
        )
        yield engine
