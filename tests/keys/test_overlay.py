"""The key set's rule and hash, against implementations that take one key at a time."""

from hashlib import sha256
from random import Random

import pytest

from venire.ledger.key_shards import SHARD_COUNT, ShardChains
from venire.ledger.keys import KeyBatch, KeyOverlay, build_key_batch
from venire.protocol.encoding import encode_tag
from venire.protocol.entries import Accept


@pytest.mark.parametrize("seed", range(10))
def test_insertions_match_a_dictionary(seed):
    random, overlay, positions, evicted_position = Random(seed), KeyOverlay(), {}, 0
    for position in range(1, 200):
        prefixes = [random.randrange(600).to_bytes(16) for _ in range(random.randint(1, 8))]
        stored_mask = expected_mask = 0
        for index, prefix in enumerate(prefixes):
            stored_mask |= (positions.get(prefix, position) <= evicted_position) << index
            expected_mask |= (prefix not in positions) << index
            positions.setdefault(prefix, position)
        assert overlay.insert_keys(KeyBatch(position, prefixes), stored_mask) == expected_mask
        if random.random() < 0.1:
            overlay.rewind(last_position := max(position - random.randint(1, 3), evicted_position))
            positions = {key: value for key, value in positions.items() if value <= last_position}
        elif random.random() < 0.1:
            overlay.evict_batches(evicted_position := max(position - 2, evicted_position))
        assert len(overlay) == sum(value > evicted_position for value in positions.values())


def test_keys_with_one_prefix_are_one_key():
    keys = (bytes(32), bytes(31) + b"\1", b"\1" + bytes(31))
    fields = {"input_commitments": keys, "deadlines_ms": (0, 0, 0), "payload_hash": bytes(32)}
    entry = Accept(gateway="gateway-0", model_id=bytes(32), request_keys=keys, **fields)
    assert KeyOverlay().insert_keys(build_key_batch(1, entry)) == 0b101


def test_shard_hashes_cover_the_records_by_position_and_then_by_key():
    random, chains, records = Random(0), ShardChains(), [[] for _ in range(SHARD_COUNT)]
    for position in range(1, 60):
        prefixes = [b"\x12" + random.randbytes(15) for _ in range(20)]
        chains.add_batches([KeyBatch(position, prefixes)])
        for prefix in sorted(prefixes):
            records[int.from_bytes(prefix) >> 116].append(prefix + position.to_bytes(6))
        if position % 7 == 0:
            chains = ShardChains(chains.list_chains())
    digest = chains.compute_digest()
    assert digest.record_counts == tuple(map(len, records))
    for shard_hash, remaining in zip(digest.shard_hashes, records, strict=True):
        head = bytes(32)
        while len(remaining) >= 16:
            head, remaining = sha256(head + b"".join(remaining[:16])).digest(), remaining[16:]
        assert shard_hash == sha256(encode_tag("key-shard") + head + b"".join(remaining)).digest()
