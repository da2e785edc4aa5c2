"""A payload that one gateway made unreadable affects only the requests of its entry."""

import pytest
from msgspec.structs import replace

from tests.gateway.test_takeover import submit_without_tasks
from venire.feed.errors import UnavailableError
from venire.gateway.source.rounds import RemoteStore
from venire.protocol.entries import Accept, Settle, hash_payload
from venire.protocol.payloads import decode_itemized_payload, hash_items

CORRUPTIONS = {
    "not itemized": lambda _: b"false",
    "empty": lambda _: b"",
    "preamble": lambda payload: replace(payload, preamble=b"").encode(),
    "items": lambda payload: replace(payload, items=[b"" for _ in payload.items]).encode(),
}


# From rules version 4, an entry without an itemized payload is malformed.
@pytest.mark.parametrize(
    ("cluster", "corruption"),
    [*((3, name) for name in CORRUPTIONS), (4, "preamble"), (4, "items")],
    indirect=["cluster"],
)
@pytest.mark.parametrize("entry_type", [Accept, Settle])
def test_other_gateways_keep_serving(cluster, clients, monkeypatch, entry_type, corruption):
    async def append_false_entry(store, entry, payload=b""):
        if store.name == first.name and isinstance(entry, entry_type):
            payload = CORRUPTIONS[corruption](decode_itemized_payload(payload))
            hashes = {"payload_hash": hash_payload(payload), "items_hash": hash_items(payload)}
            entry = replace(entry, **hashes)
        return await append_entry(store, entry, payload)

    (first, *others), append_entry = cluster.list_machines("gateway"), RemoteStore.append_entry
    monkeypatch.setattr(RemoteStore, "append_entry", append_false_entry)
    if entry_type is Accept:
        submit_without_tasks(cluster, clients, first, deadline_ms=4_000)
    else:
        clients.start_operation(first, "0", "text")
        cluster.loop.run_for(1)
    first.process.crash()
    cluster.loop.run_for(6)
    for index, gateway in enumerate(others):
        assert not cluster.archives[gateway.process].follower.ledger.requests.pending
        read = clients.start_operation(gateway, "0")
        submission = clients.start_operation(gateway, f"later-{index}", "text")
        clients.wait_for_calls(timeout_s=20)
        assert read.error is UnavailableError
        assert submission.get_status() == "certified"
