"""The steps that the simulated tests of erasure and usage share."""

from collections import Counter

import pytest

from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import store_tenant
from tests.simulation.clients import TENANT
from tests.simulation.storage import LogConnection
from venire.feed.errors import PrunedError
from venire.log.interface import LogUnavailableError
from venire.protocol.entries import Accept, decode_record
from venire.tenancy.keyring import Keyring


def start_deletion(cluster, request_id, gateway="gateway-1"):
    process = cluster.machines[gateway].process
    return process.start_task(cluster.frontends[process].erase_request(TENANT, str(request_id)))


def delete_requests(cluster, request_ids, gateway="gateway-1"):
    """Count the types of the errors. None stands for 204."""
    tasks = [start_deletion(cluster, item, gateway) for item in request_ids]
    assert cluster.loop.run_until(lambda: all(task.done() for task in tasks), timeout_s=20)
    return Counter(task.exception() and type(task.exception()) for task in tasks)


def void_tenant(cluster, tenant_id=TENANT.tenant_id):
    """Append the void of `admin erase`, without its cutoff."""
    store_tenant(
        cluster, (Keyring(cluster.keys.gateway_secret, bytes).derive_tenant_key(tenant_id),)
    )


def assert_erased(network, request_id):
    cluster, clients = network
    for machine in cluster.list_machines("gateway"):
        assert call_gateway(clients, machine, request_id).error is PrunedError
        assert call_gateway(clients, machine, request_id, "text").error is PrunedError


def hold_submission(network, request_id, *, gateway="gateway-0", deadline_ms=600_000):
    """Return the record of a submission whose append has failed, as in a paused etcd."""

    async def hold_accepts(connection, data):
        if isinstance(decode_record(data)[0], Accept):
            records.append(data)
            raise LogUnavailableError("no confirmation")
        await append(connection, data)

    (cluster, clients), records, append = network, [], LogConnection.append
    machine, options = cluster.machines[gateway], {"wait_ms": 0, "deadline_ms": deadline_ms}
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(LogConnection, "append", hold_accepts)
        assert call_gateway(clients, machine, request_id, "text", **options).error
    return records[0]
