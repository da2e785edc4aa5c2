"""Usage counts that a gateway recovers from another gateway, in the simulator."""

import pytest

from tests.gateway import test_usage
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import change_policy, store_tenant
from tests.gateway.test_usage import erase_request, read_request_count, read_totals
from tests.simulation.clients import Clients
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.storage import DiskStore

network = test_usage.network


@pytest.mark.parametrize(
    ("is_retired", "rules_version"),
    [
        (False, 3),
        (True, 4),
        pytest.param(
            True,
            3,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="every witness must be in the policy"
            ),
        ),
    ],
)
def test_recovered_count_is_passed_on_after_its_witness_stops(is_retired, rules_version):
    with SimulatedCluster(gateway_count=3, rules_version=rules_version) as cluster:
        for _ in range(10):
            cluster.add_node()
        clients, run_for = Clients(cluster), cluster.loop.run_for
        if not clients.wait_for_service(timeout_s=30):
            pytest.fail("the network does not serve")
        store_tenant(cluster)
        first_count = read_request_count(cluster)
        owner, witness, third = (cluster.machines[f"gateway-{index}"] for index in range(3))
        call_gateway(clients, owner, "id", "text")
        for machine in (owner, third):
            machine.process.crash()
            machine.store = DiskStore()
        erase_request(cluster, "id")
        cluster.start_machine(third)
        run_for(10)
        witness.process.crash()
        if is_retired:
            change_policy(cluster, gateways=cluster.keys.genesis.policy.gateways[::2])
        if read_totals(cluster, "gateway-2")[0] != first_count + 1:
            pytest.fail("gateway-2 did not recover the count")
        cluster.start_machine(owner)
        run_for(10)
        if not call_gateway(clients, owner, "other", "text").has_outcome():
            pytest.fail("gateway-0 does not serve")
        run_for(40)
        assert read_totals(cluster, "gateway-2")[0] == first_count + 2
