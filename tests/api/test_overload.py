"""A real gateway whose queue fills because its nodes are paused."""

from tests.api.harness import assert_problem, create_callers
from tests.api.test_lifecycle import pause_processes
from tests.api.test_tenants import create_caller


def test_shedding_binds_nothing_and_spares_known_ids_other_tenants_and_bulk_work(start_cluster):
    cluster = start_cluster(4, gateway_count=1, signer_count=1)
    [caller], (other_caller, _) = create_callers(cluster), create_caller(cluster, "other")
    certified_body = caller.submit_text("certified").body
    with pause_processes(cluster.list_processes("node")):
        assert caller.submit_text("pending", is_async=True, deadline_ms=600_000).status == 202
        shed_id = next(
            request_id
            for request_id in map(str, range(500))
            if caller.submit_text(request_id, "a" * 60_000, is_async=True).status != 202
        )
        for sender, request_id, options, expected_status in (
            (caller, "certified", {}, 200),
            (caller, "certified", {"text": "Another text."}, 409),
            (caller, "pending", {}, 202),
            (caller, "bulk", {"deadline_ms": 60_000}, 202),
            (other_caller, "new", {}, 202),
        ):
            assert_problem(caller.submit_text("new", is_async=True), 429, "queue is full")
            response = sender.submit_text(request_id, is_async=True, **options)
            assert response.status == expected_status
            assert expected_status != 200 or response.body == certified_body
    for request_id in (shed_id, "new"):
        assert_problem(caller.read_reply(request_id), 404)
    assert caller.get_status()["response_counts"]["429"] == 6
