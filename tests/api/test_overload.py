"""A real gateway whose queue fills because its nodes are paused."""

from tests.api.harness import assert_problem, create_callers, generate_id
from tests.api.test_lifecycle import pause_processes
from tests.api.test_tenants import create_caller


def test_shedding_binds_nothing_and_spares_known_ids_and_other_tenants(start_cluster):
    def list_shed_ids():
        items = [
            {"request_id": generate_id(), "text": "a" * 60_000, "deadline_ms": 600_000}
            for _ in range(16)
        ]
        headers = {"Prefer": "respond-async"}
        lines = caller.send_request("POST", "/v1/bulk", {"requests": items}, headers).decode_lines()
        assert {line["status"] for line in lines} <= {"pending", 429}, lines[-1]
        return [line["request_id"] for line in lines if line["status"] == 429]

    cluster = start_cluster(4, gateway_count=1, signer_count=1)
    [caller], (other_caller, _) = create_callers(cluster), create_caller(cluster, "other")
    certified_body = caller.submit_text("certified").body
    with pause_processes(cluster.list_processes("node")):
        assert caller.submit_text("pending", is_async=True, deadline_ms=600_000).status == 202
        shed_ids = next(filter(None, (list_shed_ids() for _ in range(200))))
        assert caller.submit_text("certified").body == certified_body
        assert caller.submit_text("certified", "Another text.").status == 409
        assert caller.submit_text("pending", is_async=True).status == 202
        assert other_caller.submit_text("new", is_async=True).status == 202
    assert_problem(caller.read_reply(shed_ids[0]), 404)
    assert caller.get_status()["response_counts"]["429"] == len(shed_ids)
