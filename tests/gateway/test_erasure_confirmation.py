"""`admin erase` takes its second cutoff once every gateway confirms the first, in the simulator."""

import asyncio

import pytest

from tests.gateway.test_admission import (  # noqa: F401
    block_tasks,
    count_bound_requests,
    network,
    start_call,
)
from tests.gateway.test_tenant_directory import store_tenant
from venire.ledger.schema import TENANTS_RECORD_KEY
from venire.log.interface import LogUnavailableError
from venire.protocol.entries import Accept, decode_record


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
@pytest.mark.parametrize("delay_s", [1.8, 3.5], ids=["confirmed", "timed_out"])
def test_gateway_confirms_a_cutoff_only_after_its_appends(network, monkeypatch, gateway, delay_s):  # noqa: F811
    async def delay_accepts(data):
        if not isinstance(decode_record(data)[0], Accept):
            await append(data)
            return
        cluster.loop.call_later(delay_s, cluster.log.append_record, data)
        await asyncio.sleep(min(delay_s + 0.01, 2))
        if delay_s > 2:
            raise LogUnavailableError("no confirmation within 2 s")

    cluster, _ = network
    service = cluster.gateways[cluster.machines[gateway].process]
    append = service.store.log.append
    monkeypatch.setattr(service.store.log, "append", delay_accepts)
    block_tasks(cluster)
    start_call(cluster, ["id"], gateway=gateway, deadline_ms=60_000)
    cluster.loop.run_for(0.1)
    store_tenant(cluster, erased_before_ms=cluster.read_header().time_ms + 1)
    ledger = cluster.archives[cluster.machines["gateway-0"].process].follower.ledger
    round_number = ledger.tables.records.rows[TENANTS_RECORD_KEY].version
    assert cluster.loop.run_until(lambda: service._confirmed_round >= round_number, timeout_s=10)
    assert count_bound_requests(cluster, ["id"]) == 1
