import posixpath
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, unquote

import pytest

from tests.api.harness import CLAUSE, assert_problem, generate_id
from venire.client import Client
from venire.client.endpoint import Endpoint

OPAQUE_IDS = ["a/b", "/", "%", "%2F", ".", "..", "../status", "a\0b", "é条🙂", " ?#+&\n", "é" * 128]


def test_answer_is_identical_at_every_gateway_and_verifies(callers, verify_documents):
    request_id = generate_id()
    response = callers[0].submit_text(request_id)
    assert response.status == 200
    for caller in callers:
        assert caller.read_reply(request_id).body == response.body
        assert caller.submit_text(request_id).body == response.body
        assert_problem(caller.submit_text(request_id, "Another text."), 409)
    [reply] = verify_documents([response.body])
    assert (reply.request_id, reply.text, reply.status) == (request_id, CLAUSE, "certified")


def test_erased_id_stays_bound_and_spares_its_batch(callers, verify_documents):
    erased_id, kept_id = generate_id(), generate_id()
    items = [{"request_id": request_id, "text": CLAUSE} for request_id in (erased_id, kept_id)]
    callers[0].send_request("POST", "/v1/bulk", {"requests": items})
    for caller in callers[::-1]:
        assert caller.send_request("DELETE", f"/v1/requests/?request_id={erased_id}").status == 204
        assert_problem(caller.read_reply(erased_id), 410, "erased")
        for text in (CLAUSE, "Another text."):
            assert_problem(caller.submit_text(erased_id, text), 410)
    verify_documents([caller.read_reply(kept_id).body for caller in callers])


def test_acknowledged_request_is_readable_at_another_gateway(callers):
    request_id = generate_id()
    assert_problem(callers[1].read_reply(request_id), 404)
    for response in (
        callers[0].submit_text(request_id, is_async=True),
        callers[1].read_reply(request_id),
    ):
        state = (response.status, response.decode_json()["status"])
        assert state in {(202, "pending"), (200, "certified")}
    assert callers[2].read_reply(request_id, wait_ms=30_000).decode_json()["status"] == "certified"


@pytest.mark.parametrize("request_id", OPAQUE_IDS, ids=range(len(OPAQUE_IDS)))
def test_opaque_id_round_trips_through_the_path(shared_cluster, callers, request_id):
    text = f"The clause of {request_id}"
    body = callers[0].submit_text(request_id, text).body
    assert callers[1].read_reply(request_id).body == body
    with Client.from_config(shared_cluster.config_path) as client:
        reply = client.get_reply(request_id)
    assert (reply.request_id, reply.text) == (request_id, text)


@pytest.mark.parametrize(
    "text", ["", "\0" * 65_536, '\\",,' * 16_384], ids=["empty", "largest", "separators"]
)
def test_text_at_the_limits_is_certified(caller, text):
    reply = caller.submit_text(generate_id(), text).decode_json()
    assert (reply["status"], reply["text"]) == ("certified", text)


def test_many_retries_of_one_id_cost_one_execution(callers):
    def count_executions():
        for caller in callers:
            caller.count_bound_requests()
        return sum(caller.get_status()["counters"]["requests"] for caller in callers)

    request_id, initial_count = generate_id(), count_executions()

    def retry_request(index):
        callers[0].submit_text(request_id, is_async=True)
        return callers[index % 3].submit_text(request_id).body

    with ThreadPoolExecutor(30) as executor:
        assert len(set(executor.map(retry_request, range(90)))) == 1
    assert count_executions() == initial_count + 1


def test_bulk_call_gives_each_item_its_own_result(caller, verify_documents):
    bound_id = generate_id()
    caller.submit_text(bound_id)
    items = [{"request_id": generate_id(), "text": f"Clause {index}."} for index in range(100)]
    items[3]["text"] = "x" * 65_537
    items[7]["request_id"] = bound_id
    items[9] = items[8]
    response = caller.send_request("POST", "/v1/bulk", {"requests": items})
    lines = response.decode_lines()
    problems = {line["index"]: line["status"] for line in lines if "index" in line}
    assert problems == {3: 400, 7: 409}
    replies = verify_documents(d for d in response.body.splitlines() if b'"certificate"' in d)
    assert sorted((reply.request_id, reply.text) for reply in replies) == sorted(
        (item["request_id"], item["text"])
        for index, item in enumerate(items)
        if index not in problems
    )


def test_asynchronous_bulk_call_acknowledges_each_item(callers):
    items = [{"request_id": generate_id(), "text": CLAUSE} for _ in range(5)]
    response = callers[0].send_request(
        "POST", "/v1/bulk", {"requests": items}, {"Prefer": "respond-async"}
    )
    assert len(response.decode_lines()) == len(items)
    for item in items:
        assert callers[1].read_reply(item["request_id"], wait_ms=30_000).status == 200


@pytest.mark.parametrize("suffix", ["//7", "/./7", "/8/../7", "/7/"])
def test_client_erases_only_its_id_through_a_proxy_that_normalizes_paths(
    shared_cluster, caller, monkeypatch, suffix
):
    def normalize_path(endpoint, target, *arguments, **options):
        path, separator, query = target.partition("?")
        normalized = posixpath.normpath(unquote(path)) + "/" * path.endswith("/")
        return open_response(endpoint, quote(normalized) + separator + query, *arguments, **options)

    prefix, open_response = generate_id(), Endpoint._open_response
    kept_id, erased_id = f"{prefix}/7", prefix + suffix
    for request_id in (kept_id, erased_id):
        assert caller.submit_text(request_id).status == 200
    monkeypatch.setattr(Endpoint, "_open_response", normalize_path)
    with Client.from_config(shared_cluster.config_path) as client:
        assert client.get_reply(erased_id).request_id == erased_id
        client.erase_request(erased_id)
        assert [caller.read_reply(item).status for item in (kept_id, erased_id)] == [200, 410]
        client.erase_request(kept_id)
    assert caller.read_reply(kept_id).status == 410


@pytest.mark.parametrize("prefix", ["", "/", "a/../"])
def test_path_alone_erases_nothing(caller, prefix):
    kept_id = generate_id()
    caller.submit_text(kept_id)
    path = "/v1/requests/" + quote(prefix + kept_id, safe="")
    response = caller.send_request("DELETE", quote(posixpath.normpath(unquote(path))))
    assert_problem(response, 400, "use DELETE /v1/requests/?request_id=ID")
    assert caller.read_reply(kept_id).status == 200


def test_path_may_repeat_the_id_of_the_query(caller):
    request_id = f"{generate_id()}/7"
    caller.submit_text(request_id)
    target = "/v1/requests/{0}?request_id={0}".format(quote(request_id, safe=""))
    assert caller.send_request("DELETE", target).status == 204
    assert caller.read_reply(request_id).status == 410


@pytest.mark.parametrize(
    ("target", "detail"),
    [
        ("{}/7", "in the query"),
        ("{}%2F7?request_id=other", "different"),
        ("?request_id={}%2F7&request_id=other", "different"),
        ("?request_id={}%2F7%ff", "UTF-8"),
    ],
)
def test_ambiguous_id_erases_nothing(caller, target, detail):
    prefix = generate_id()
    caller.submit_text(f"{prefix}/7")
    response = caller.send_request("DELETE", "/v1/requests/" + target.format(prefix))
    assert_problem(response, 400, detail)
    assert caller.read_reply(f"{prefix}/7").status == 200
