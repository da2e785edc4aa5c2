"""The paths of reads and erasures, as a gateway of release 0.3.0 reads them."""

import posixpath
from urllib.parse import unquote, urlsplit

import pytest

from tests.client.test_hedging import FakeEndpoint
from tests.support.network import TENANT_ID
from venire.client import AsyncClient
from venire.client.errors import UnavailableError, build_status_error
from venire.client.failover import GatewayPool
from venire.client.request_paths import delete_request, fetch_reply
from venire.protocol.api import format_api_key
from venire.protocol.certificate import Reply


class PathOnlyEndpoint:
    url = "https://gateway"

    def __init__(self, request_ids, normalize_path=str):
        self.request_ids = set(request_ids)
        self._normalize_path = normalize_path

    async def fetch_value(self, target, _):
        return Reply(request_id=self._find_id(target), status="pending", text="text")

    async def delete_resource(self, target):
        self.request_ids.remove(self._find_id(target))

    def _find_id(self, target):
        request_id = unquote(urlsplit(target).path).removeprefix("/v1/requests/")
        if not request_id:
            raise build_status_error(400, "request_id is empty")
        if (request_id := self._normalize_path(request_id)) not in self.request_ids:
            raise build_status_error(404, "unknown request")
        return request_id


@pytest.mark.parametrize("request_id", ["contracts/7", "s3://contracts/7"])
async def test_gateway_that_ignores_the_query_receives_the_id(request_id):
    endpoint = PathOnlyEndpoint([request_id, "s3:/contracts/7"])
    assert (await fetch_reply(endpoint, request_id, wait_ms=0)).request_id == request_id
    await delete_request(endpoint, request_id=request_id)
    assert endpoint.request_ids == {"s3:/contracts/7"}


@pytest.mark.parametrize("request_ids", [{"a//7"}, {"a//7", "a/7"}])
async def test_such_a_gateway_erases_nothing_behind_a_proxy_that_normalizes_paths(request_ids):
    endpoint = PathOnlyEndpoint(request_ids, posixpath.normpath)
    with pytest.raises(UnavailableError, match="needs an upgrade"):
        await delete_request(endpoint, request_id="a//7")
    assert endpoint.request_ids == request_ids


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
    assert targets == ["/v1/requests/a~retry?request_id=a~retry"]
    assert "any resubmission of it may remain" in caplog.text
