"""An erasure reports an unused ID only if none of its attempts can still take effect."""

import asyncio
import math
from unittest.mock import Mock

import aiohttp
import pytest

from tests.client.test_hedging import FakeEndpoint, run_in_virtual_time
from tests.support.network import TENANT_ID
from venire.client import AsyncClient
from venire.client.errors import UnavailableError, UnknownRequestError, build_status_error
from venire.client.failover import GatewayPool
from venire.protocol.api import format_api_key


class ScriptedEndpoint(FakeEndpoint):
    def __init__(self, results):
        """The endpoints share `results`: the latency and the status of each DELETE, in order."""
        super().__init__(0)
        self._results = results

    async def fetch_value(self, *arguments):
        raise build_status_error(404, "unknown request")

    async def delete_resource(self, target):
        latency_s, status = self._results.pop(0)
        await asyncio.sleep(latency_s)
        if status == "connection refused":
            raise UnavailableError(status) from aiohttp.ClientConnectorError(Mock(), OSError())
        if status == "disconnected":
            raise UnavailableError(status) from aiohttp.ServerDisconnectedError()
        if status != 204:
            raise build_status_error(status, "injected")


@pytest.mark.parametrize(
    ("latency_s", "status", "expected_type"),
    [
        (math.inf, 404, UnavailableError),
        (0, 503, UnavailableError),
        (0, "disconnected", UnavailableError),
        (2.5, 204, type(None)),
        (2.5, 404, UnknownRequestError),
        (0, 429, UnknownRequestError),
        (0, "connection refused", UnknownRequestError),
    ],
)
def test_result_of_a_404_depends_on_the_earlier_attempt(
    genesis_path, latency_s, status, expected_type
):
    results = [(latency_s, status), (0, 404)]

    async def erase_request():
        api_key = format_api_key(TENANT_ID, b"secret")
        client = AsyncClient(["https://gateway.invalid"], api_key, genesis_path)
        client._pool = GatewayPool([ScriptedEndpoint(results) for _ in range(2)])
        return await asyncio.gather(client.erase_request("a"), return_exceptions=True)

    [result] = run_in_virtual_time(erase_request())
    assert (type(result), results) == (expected_type, [])


async def test_erasure_succeeds_if_reads_are_rate_limited(genesis_path, caplog):
    class RateLimitedEndpoint(FakeEndpoint):
        async def fetch_value(self, target, _):
            raise build_status_error(429, "the rate limit of reads is reached")

        async def delete_resource(self, target):
            targets.append(target)

    targets, api_key = [], format_api_key(TENANT_ID, b"secret")
    client = AsyncClient(["https://gateway.invalid"], api_key, genesis_path, retry_timeout_s=1)
    client._pool = GatewayPool([RateLimitedEndpoint(0)])
    await client.erase_request("a~retry")
    assert targets == ["/v1/requests/?request_id=a~retry"]
    assert "any resubmission of it may remain" in caplog.text
