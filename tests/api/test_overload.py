"""A real gateway whose queue fills because its nodes are paused."""

import json

from tests.api.harness import CLAUSE, assert_problem, create_callers, generate_id, read_response
from tests.api.test_lifecycle import pause_processes
from tests.api.test_tenants import create_caller


def submit_in_one_write(caller, request_id, **fields):
    """http.client writes the body separately, which avoids the early rejection."""
    body = json.dumps({"request_id": request_id, "text": CLAUSE, **fields}).encode()
    headers = {"Content-Length": len(body), "Prefer": "respond-async"}
    with caller.open_socket() as connection:
        connection.sendall(caller.format_head("POST /v1/requests", headers) + body)
        return read_response(connection)


def test_shedding_spares_known_ids_other_tenants_and_the_bulk_lane(start_cluster):
    cluster = start_cluster(4, gateway_count=1, signer_count=1)
    [caller], (other_caller, _) = create_callers(cluster), create_caller(cluster, "other")
    certified_body = caller.submit_text("certified").body

    def submit_items():
        items = [
            {"request_id": generate_id(), "text": "a", "deadline_ms": 30_000} for _ in range(1000)
        ]
        headers = {"Prefer": "respond-async"}
        response = caller.send_request("POST", "/v1/bulk", {"requests": items}, headers)
        return [line["status"] for line in response.decode_lines()]

    with pause_processes(cluster.list_processes("node")):
        assert caller.submit_text("pending", is_async=True).status == 202
        assert 429 in submit_items() + submit_items()
        for sender, request_id, options, expected_status in (
            (caller, "certified", {}, 200),
            (caller, "certified", {"text": "Another text."}, 409),
            (caller, "pending", {}, 202),
            (caller, "bulk", {"deadline_ms": 60_000}, 202),
            (other_caller, "new", {}, 202),
        ):
            assert_problem(submit_in_one_write(caller, "new"), 429, "queue is full")
            response = submit_in_one_write(sender, request_id, **options)
            assert response.status == expected_status
    assert_problem(caller.read_reply("new"), 404)
    assert caller.submit_text("certified").body == certified_body
