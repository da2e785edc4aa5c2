"""Checks what untrusted peers send of a checkpoint. These functions run in a verifier process."""

import struct
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from venire.ledger.checkpoints import compute_state_hash, hash_page
from venire.ledger.key_shards import POSITION_SIZE_BYTES, RECORD_SIZE_BYTES, ShardChain
from venire.ledger.keys import KEY_PREFIX_SIZE_BYTES
from venire.protocol import bls
from venire.protocol.effects import compute_effects_hash, decode_effects
from venire.replica.messages import CheckpointOffer


class StagedShards(NamedTuple):
    chains: list[ShardChain]
    staged_rows: Any


def verify_offer(offer: CheckpointOffer, network_id: bytes, beacon_key: bytes) -> bool:
    """Without a digest, the offer says nothing about the key set."""
    header = offer.signed.header
    state_hash = compute_state_hash(
        manifest_hash=hash_page(offer.manifest),
        signatures=offer.signatures,
        keys_hash=offer.digest.compute_hash() if offer.digest else b"",
    )
    return (
        header.network_id == network_id
        and bls.verify_signature(beacon_key, header.compute_hash(), offer.signed.signature)
        and header.changes_hash == compute_effects_hash(offer.effects, offer.signatures[-1])
        and decode_effects(offer.effects).state_hash.startswith(state_hash)
    )


def stage_shards(
    records: bytes,
    record_counts: Sequence[int],
    shard_hashes: Sequence[bytes],
    stage_rows: Callable[[list[bytes], list[bytes]], Any],
) -> StagedShards | None:
    """Return None unless `records` are those of the consecutive shards, in key order."""
    import numpy as np  # A replica that never starts from a checkpoint does not load it.

    if len(records) != RECORD_SIZE_BYTES * sum(record_counts):
        return None
    rows = np.frombuffer(records, np.uint8).reshape(-1, RECORD_SIZE_BYTES)
    positions = np.zeros((len(rows), 8), np.uint8)
    positions[:, -POSITION_SIZE_BYTES:] = rows[:, KEY_PREFIX_SIZE_BYTES:]
    sort_keys, chains, start = positions.view(">u8").ravel().astype(np.uint64), [], 0
    for record_count, shard_hash in zip(record_counts, shard_hashes, strict=True):
        order = start + np.argsort(sort_keys[start : start + record_count], kind="stable")
        chains.append(ShardChain().add_records(rows.take(order, axis=0).tobytes()))
        if chains[-1].compute_hash() != shard_hash:
            return None
        start += record_count
    record_format = struct.Struct(f"{KEY_PREFIX_SIZE_BYTES}s{POSITION_SIZE_BYTES}s" * len(rows))
    fields = record_format.unpack(records)
    keys, values = list(fields[::2]), list(fields[1::2])
    return StagedShards(chains, stage_rows(keys, values)) if keys == sorted(keys) else None
