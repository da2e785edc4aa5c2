from datetime import UTC, datetime

from tests.gateway.test_tenant_directory import start_network, store_tenant
from venire.tenancy.tenants import ApiKeyRecord, hash_api_key


def test_key_expires_at_gateways_whose_wall_clocks_are_late():
    def list_verdicts():
        return [
            process.context.run(
                cluster.frontends[process]._backend.authenticator.identify_caller, "Bearer key"
            ).error
            is None
            for process in processes
        ]

    with start_network() as (cluster, _):
        processes = [machine.process for machine in cluster.list_machines("gateway")]
        now = datetime.fromtimestamp(processes[0].read_wall_clock_s(), UTC)
        expiry_time = datetime.fromtimestamp(now.timestamp() + 5, UTC)
        for process in processes[1:]:
            process.wall_clock_error_s = -1_800
        key = ApiKeyRecord("id", hash_api_key("key"), now, expiry_time)
        store_tenant(cluster, keys=[key])
        assert list_verdicts() == [True] * 3
        cluster.loop.run_for(4)
        assert list_verdicts() == [False] * 3
