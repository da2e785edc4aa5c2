"""A plain HTTP caller that shares no code with the client."""

import http.client
import json
import socket
from contextlib import closing
from types import MappingProxyType
from typing import NamedTuple
from urllib.parse import quote, urlsplit
from uuid import uuid4

CLAUSE = "This Agreement is governed by the laws of Delaware."


def generate_id():
    return uuid4().hex


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def decode_json(self):
        return json.loads(self.body)

    def decode_lines(self):
        return [json.loads(line) for line in self.body.splitlines()]


def assert_problem(response, status, detail=""):
    assert response.status == status, response.body
    assert response.headers.get_content_type() == "application/problem+json"
    problem = response.decode_json()
    assert (problem["type"], problem["status"]) == ("about:blank", status)
    assert detail in problem["detail"], (detail, problem)


class Caller:
    def __init__(self, url, api_key=None):
        self.address = urlsplit(url)
        # Read-only, because tests share a caller and tritonclient modifies its `headers` argument.
        self.headers = MappingProxyType({"Authorization": f"Bearer {api_key}"} if api_key else {})

    def send_request(self, method, path, body=None, headers=None):
        if isinstance(body, dict):
            body = json.dumps(body).encode()
        with closing(http.client.HTTPConnection(self.address.netloc, timeout=60)) as connection:
            connection.request(method, path, body, self.headers | (headers or {}))
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())

    def open_socket(self):
        return socket.create_connection((self.address.hostname, self.address.port), timeout=60)

    def format_head(self, request_line, headers):
        fields = {"Host": "localhost", **self.headers, **headers}
        lines = [f"{request_line} HTTP/1.1", *(f"{k}: {v}" for k, v in fields.items()), "", ""]
        return "\r\n".join(lines).encode()

    def submit_text(self, request_id, text=CLAUSE, *, is_async=False, deadline_ms=30_000):
        body = {"request_id": request_id, "text": text, "deadline_ms": deadline_ms}
        headers = {"Prefer": "respond-async"} if is_async else {}
        return self.send_request("POST", "/v1/requests", body, headers)

    def read_reply(self, request_id, wait_ms=0):
        path = f"/v1/requests/{quote(request_id, safe='')}?wait_ms={wait_ms}"
        return self.send_request("GET", path)

    def erase_request(self, request_id):
        return self.send_request("DELETE", f"/v1/requests/?request_id={quote(request_id, safe='')}")

    def get_status(self):
        return self.send_request("GET", "/v1/status").decode_json()

    def wait_for_barrier(self):
        assert self.send_request("GET", "/v1/log/head").decode_json()["is_current"]

    def count_bound_requests(self):
        self.wait_for_barrier()
        status = self.get_status()
        return status["pending_count"] + status["certified_count"] + status["refused_count"]


def read_response(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return Response(response.status, response.headers, response.read())


def create_callers(cluster):
    return [Caller(url, cluster.api_key) for url in cluster.gateway_urls]
