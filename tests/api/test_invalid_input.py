import gzip
import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.api.harness import CLAUSE, assert_problem, generate_id, read_response
from tests.client.mutations import mutate_bytes

VALID_BODIES = {
    "/v1/requests": {"request_id": "fuzz", "text": "a", "deadline_ms": 9000},
    "/v1/bulk": {"requests": [{"request_id": "fuzz", "text": "a"}]},
    "/v2/models/venire/infer": {
        "id": "fuzz",
        "inputs": [{"name": "text", "datatype": "BYTES", "shape": [1], "data": ["a"]}],
    },
    "/v1/embeddings": {"model": "venire", "input": ["a"]},
    "/v1/rerank": {"query": "a", "texts": ["a"]},
    "/v1/tokenize": {"inputs": "a"},
    "/v1/operator/revocations": {"pem": ""},
    "/v1/operator/entries": {
        "type": "revoke",
        "invite_key": "A" * 43 + "=",
        "signature": "A" * 86 + "==",
    },
}
INVALID_SUBMISSIONS = [
    (b"", "invalid JSON"),
    (b"[]", "Expected `object`"),
    (b'{"request_id": "a"}', "text"),
    (b'{"request_id": 1, "text": "a"}', "request_id"),
    (b'{"request_id": "a", "text": "\xff"}', "UTF-8"),
    (b'{"request_id": "a", "text": "\\ud800 and more"}', "surrogate"),
    (b'{"request_id": "\\udc00", "text": "a"}', "surrogate"),
    (b'{"request_id": "a", "text": "a"} {}', "trailing"),
    (b'{"request_id": "a", "text": ' + b"[" * 300_000, "text"),
    ({"request_id": "", "text": "a"}, "empty"),
    ({"request_id": "é" * 129, "text": "a"}, "at most 256"),
    ({"request_id": "a", "text": "é" * 32_769}, "at most 65536"),
    ({"request_id": "a", "text": "a", "deadline": 1}, "unknown field"),
    ({"request_id": "a", "text": "a", "model": "other"}, "unknown model 'other'"),
    *(
        ({"request_id": "a", "text": "a", "deadline_ms": value}, "deadline_ms")
        for value in (0, -1, 3_600_001, 10**40, 1.5, True, "1")
    ),
]


def test_invalid_submission_names_its_cause_and_binds_nothing(caller):
    initial_count = caller.count_bound_requests()
    for body, detail in INVALID_SUBMISSIONS:
        assert_problem(caller.send_request("POST", "/v1/requests", body), 400, detail)
    item = {"request_id": generate_id(), "text": CLAUSE}
    for items in ([], [item] * 1001, [item, {"text": "a"}]):
        assert_problem(caller.send_request("POST", "/v1/bulk", {"requests": items}), 400)
    assert caller.count_bound_requests() == initial_count


@pytest.mark.parametrize(
    ("method", "path", "status"),
    [
        ("GET", "/v1/unknown", 404),
        ("GET", "/v2/models/other/ready", 404),
        ("GET", "/v1/requests", 405),
        ("PUT", "/v1/requests/a", 405),
        ("DELETE", "/v1/requests/", 400),
        ("GET", "/v1/requests/", 400),
        ("GET", "/v1/requests/%ff", 400),
        ("GET", "/v1/requests/a?wait_ms=-1", 400),
        ("GET", "/v1/requests/a?wait_ms=3600001", 400),
        ("GET", "/v1/log/rounds?first=0", 400),
        ("GET", f"/v1/log/evictions?first={2**53}", 400),
        ("GET", "/v1/log/epochs?count=1025", 400),
        ("GET", "/v1/log/epochs?first=%C2%B2", 400),
    ],
)
def test_invalid_target_gets_a_problem(caller, method, path, status):
    response = caller.send_request(method, path)
    assert_problem(response, status)
    assert ("Allow" in response.headers) == (status == 405)


@pytest.mark.parametrize(
    "data",
    [
        b"\x16\x03\x01\x02\x00\r\n\r\n",
        b"GET /" + b"a" * 9000 + b" HTTP/1.1\r\n\r\n",
        b"GET / HTTP/1.1\r\n" + b"A: b\r\n" * 200 + b"\r\n",
        b"POST /v1/requests HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
    ],
    ids=["tls", "long_target", "many_headers", "negative_length"],
)
def test_malformed_http_gets_a_problem(caller, data):
    with caller.open_socket() as connection:
        connection.sendall(data)
        assert_problem(read_response(connection), 400)


@pytest.mark.parametrize("path", VALID_BODIES)
def test_oversized_body_is_refused_before_it_is_sent(caller, path):
    with caller.open_socket() as connection:
        connection.sendall(caller.format_head(f"POST {path}", {"Content-Length": 10**10}))
        assert_problem(read_response(connection), 413)


@pytest.mark.parametrize("path", VALID_BODIES)
def test_deeply_nested_body_is_refused(caller, path):
    assert_problem(caller.send_request("POST", path, b'{"other": ' + b"[" * 200_000), 400)


@pytest.mark.parametrize("path", VALID_BODIES)
@pytest.mark.parametrize("value", [b"[],", b'"\\\\",', b'"\\"",'])
def test_body_with_too_many_values_is_refused_before_decoding(caller, path, value):
    response = caller.send_request("POST", path, b"[" + value * 30_000 + b"0]")
    assert_problem(response, 400, "more than 8000 values")


def test_chunked_body_has_the_same_limit(caller):
    body = json.dumps({"request_id": generate_id(), "text": CLAUSE}).encode()
    assert caller.send_request("POST", "/v1/requests", iter([b"\xef\xbb\xbf", body])).status == 200
    assert_problem(caller.send_request("POST", "/v1/requests", iter([body, b" " * 400_000])), 413)


def test_compressed_body_is_refused(caller):
    body, headers = gzip.compress(b" " * 10**7), {"Content-Encoding": "gzip"}
    assert_problem(caller.send_request("POST", "/v1/requests", body, headers), 415)


def test_expectation_is_answered_before_the_body(caller):
    headers = {"Content-Length": 2, "Expect": "100-continue"}
    with caller.open_socket() as connection:
        connection.sendall(caller.format_head("POST /v1/requests", headers))
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(b"{}")
        assert_problem(read_response(connection), 400, "request_id")


@pytest.mark.parametrize("path", VALID_BODIES)
@settings(derandomize=True, deadline=None, max_examples=150)
@given(data=st.data())
def test_mutated_body_causes_no_server_error(caller, path, data):
    body = data.draw(mutate_bytes(json.dumps(VALID_BODIES[path]).encode()))
    response = caller.send_request("POST", path, body)
    assert response.status in {200, 400, 403, 404, 409}, response.body
