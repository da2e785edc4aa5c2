"""Each kind of erasure under rules version 4, with real processes. gateway-1 is light."""

from tests.api.test_shared_tenants import create_callers, run_admin_command
from tests.conftest import create_running_cluster


def test_deletion_erasure_of_a_tenant_and_pruning_spare_later_requests(tmp_path):
    def read_statuses(request_id):
        return {caller.read_reply(request_id).status for caller in callers}

    options = {"gateway_count": 2, "light_gateway_count": 1, "signer_count": 1}
    cluster = create_running_cluster(tmp_path, 4, rules_version=4, **options)
    try:
        callers, _ = create_callers(cluster, "acme")
        assert callers[0].send_request("DELETE", "/v1/requests/?request_id=a").status == 404
        assert callers[1].submit_text("a").status == 200
        run_admin_command(cluster, "erase", "acme")
        assert callers[1].submit_text("b").status == 200
        assert (read_statuses("a"), read_statuses("b")) == ({410}, {200})
        run_admin_command(cluster, "policy", "prune", "--older-than", "0s")
        assert callers[0].submit_text("c").status == 200
        assert (read_statuses("b"), read_statuses("c")) == ({410}, {200})
    finally:
        cluster.down()
