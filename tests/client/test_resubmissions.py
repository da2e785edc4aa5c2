"""The IDs that `erase_request` erases beside the one that it names."""

from urllib.parse import parse_qs, urlsplit

import pytest

from tests.client.test_hedging import FakeEndpoint
from tests.support.network import TENANT_ID
from venire.client import AsyncClient
from venire.client.bulk import derive_request_id
from venire.client.errors import GatewayError, UnknownRequestError, build_status_error
from venire.client.failover import GatewayPool
from venire.protocol.api import format_api_key
from venire.protocol.certificate import Reply

LONG_ID = "a" * 256


class StoringEndpoint(FakeEndpoint):
    def __init__(self):
        super().__init__(0)
        self.replies = {}
        self.erased_ids = set()
        # By (method, request ID).
        self.error_statuses = {}

    def store_chain(self, request_id, *statuses, text="Text."):
        for status in statuses:
            self.replies[request_id] = Reply(request_id=request_id, status=status, text=text)
            request_id = derive_request_id(request_id)

    async def fetch_value(self, target, _):
        if (request_id := self._find_id("GET", target)) in self.erased_ids:
            raise build_status_error(410, "erased")
        return self.replies[request_id]

    async def delete_resource(self, target):
        self.erased_ids.add(self._find_id("DELETE", target))

    def _find_id(self, method, target):
        [request_id] = parse_qs(urlsplit(target).query)["request_id"]
        if status := self.error_statuses.get((method, request_id)):
            raise build_status_error(status, "injected")
        if request_id not in self.replies:
            raise build_status_error(404, "unknown request")
        return request_id


@pytest.fixture
def endpoint():
    return StoringEndpoint()


@pytest.fixture
def client(endpoint, genesis_path):
    api_key = format_api_key(TENANT_ID, b"secret")
    client = AsyncClient(["https://gateway.invalid"], api_key, genesis_path)
    client._pool = GatewayPool([endpoint])
    return client


@pytest.mark.parametrize("request_id", ["a", "a~retry"])
@pytest.mark.parametrize(
    ("status", "text", "is_copy"),
    [
        ("refused", "Text.", True),
        ("refused", "Other.", False),
        ("certified", "Text.", False),
        ("pending", "Text.", False),
    ],
)
async def test_only_a_refusal_of_the_same_text_links_two_ids(
    client, endpoint, request_id, status, text, is_copy
):
    endpoint.store_chain("a", status, text=text)
    endpoint.store_chain("a~retry", "pending")
    await client.erase_request(request_id)
    assert endpoint.erased_ids == ({"a", "a~retry"} if is_copy else {request_id})


async def test_first_id_reaches_a_hashed_resubmission(client, endpoint):
    endpoint.store_chain(LONG_ID, "refused", "refused", "certified")
    await client.erase_request(LONG_ID)
    assert endpoint.erased_ids == set(endpoint.replies)


async def test_unbound_id_erases_no_other(client, endpoint):
    endpoint.store_chain("a~retry", "certified")
    with pytest.raises(UnknownRequestError):
        await client.erase_request("a")
    assert not endpoint.erased_ids


@pytest.mark.parametrize("failing_count", range(5))
async def test_repetition_after_an_error_erases_the_remaining_copies(
    client, endpoint, failing_count
):
    endpoint.store_chain("a", *["refused"] * 4, "certified")
    endpoint.error_statuses["DELETE", "a" + "~retry" * failing_count] = 401
    with pytest.raises(GatewayError, match="injected"):
        await client.erase_request("a~retry~retry")
    endpoint.error_statuses.clear()
    await client.erase_request("a~retry~retry")
    assert endpoint.erased_ids == set(endpoint.replies)


async def test_failed_read_keeps_the_copies_found_so_far(client, endpoint, caplog):
    endpoint.store_chain("a", "refused", "refused", "certified")
    endpoint.error_statuses["GET", "a~retry~retry"] = 403
    await client.erase_request("a")
    assert endpoint.erased_ids == {"a", "a~retry"}
    assert "any resubmission of it may remain: injected" in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing proves the link to the copy")
@pytest.mark.parametrize("cause", ["erased", "hashed", "rate limit"])
async def test_copy_behind_an_erased_hashed_or_unreadable_id_is_erased(client, endpoint, cause):
    request_id = LONG_ID if cause == "hashed" else "a"
    endpoint.store_chain(request_id, "refused", "certified")
    if cause == "erased":
        endpoint.erased_ids.add(request_id)
    elif cause == "hashed":
        request_id = derive_request_id(request_id)
    else:
        client._retry_timeout_s = 1
        endpoint.error_statuses["GET", request_id] = 429
    await client.erase_request(request_id)
    assert endpoint.erased_ids == set(endpoint.replies)
