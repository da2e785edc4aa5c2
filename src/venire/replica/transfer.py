"""Signed rounds for a replica that is behind. The sender is not trusted."""

import asyncio
import math
import struct
import time
from collections.abc import Iterable, Sequence
from typing import Any, Final, NamedTuple

import msgspec

from venire.ledger import history
from venire.ledger.erasure import is_authentic_payload
from venire.ledger.history import SIGNATURE_LAG_ROUND_COUNT, StoredRound
from venire.ledger.ledger import Ledger
from venire.ledger.ranges import split_rounds
from venire.ledger.schema import Tables
from venire.ledger.store import RowStager
from venire.protocol import bls
from venire.protocol.entries import LoggedEntry
from venire.protocol.header import Header
from venire.replica.messages import (
    MAX_TRANSFER_ROUND_COUNT,
    TRANSFER_SIZE_BYTES,
    EncodedTransfer,
    FetchRounds,
    Transfer,
)

_DECODER: Final = msgspec.msgpack.Decoder(Transfer)
_DECODE_ERRORS: Final = (msgspec.DecodeError, UnicodeError, RecursionError)
# Between two parts of a transfer, the sender's loop is free for this many times a part's CPU time.
_PAUSE_FACTOR: Final = 2


class StagedRange(NamedTuple):
    encoded_range: bytes  # A `RoundRange`.
    staged_rows: Any


def build_transfer(tables: Tables, round_numbers: range) -> EncodedTransfer:
    rounds, size_bytes = [], 0
    for stored in history.read_stored_rounds(tables, round_numbers[:MAX_TRANSFER_ROUND_COUNT]):
        rounds.append(msgspec.Raw(msgspec.msgpack.encode(stored)))
        size_bytes += len(rounds[-1])
        if size_bytes >= TRANSFER_SIZE_BYTES:
            break
    return EncodedTransfer(rounds)


async def collect_transfer(
    ledger: Ledger, query: FetchRounds, signed_round: int
) -> EncodedTransfer:
    """A transfer of several parts travels while the receiver's loop installs an earlier range."""
    rounds: list[msgspec.Raw] = []
    numbers, pause_s = range(query.first_round, min(query.last_round, signed_round) + 1), 0.0
    for _ in range(query.part_count):
        if rounds:
            await asyncio.sleep(pause_s)
        if query.first_round < ledger.get_first_round():
            break
        start_s = time.thread_time()
        rounds += build_transfer(ledger.tables, numbers[len(rounds) :]).rounds
        pause_s = _PAUSE_FACTOR * (time.thread_time() - start_s)
        if (
            len(rounds) == len(numbers)
            or sum(map(len, rounds)) >= query.part_count * TRANSFER_SIZE_BYTES
        ):
            break
    return EncodedTransfer(rounds)


def decode_rounds(frames: Iterable[bytes], min_count: float = math.inf) -> list[StoredRound]:
    """Decode `frames` until there are `min_count` rounds. Return none if a frame is malformed."""
    rounds: list[StoredRound] = []
    try:
        for frame in frames:
            rounds += _DECODER.decode(frame).rounds
            if len(rounds) >= min_count:
                break
    except _DECODE_ERRORS:
        return []
    return rounds


def verify_later_rounds(
    frames: Sequence[bytes], beacon_key: bytes, stage_rows: RowStager | None
) -> StagedRange | bool:
    """Check what needs no ledger. The rounds are authentic if `verify_first_rounds` holds too.

    With `stage_rows`, rounds from version 2 on are also prepared for installation.
    """
    rounds = decode_rounds(frames)
    if not rounds or (entries := _decode_entries(rounds)) is None:
        return False
    count, signatures = SIGNATURE_LAG_ROUND_COUNT, [stored.signature for stored in rounds]
    # No later header covers the last signatures.
    pairs = [(stored.header.compute_hash(), stored.signature) for stored in rounds[-count:]]
    if not (
        _is_chain(rounds[1:], entries[1:], rounds[0].header)
        and all(map(history.has_authentic_changes, rounds[count:], signatures))
        and bls.verify_each_signature(beacon_key, pairs)
    ):
        return False
    if stage_rows is None or any(stored.header.rules_version == 1 for stored in rounds):
        return True
    try:
        round_range, rows = split_rounds(rounds, entries)
    except (struct.error, ValueError):
        return False  # The effects of the first rounds are not yet authenticated.
    return StagedRange(msgspec.msgpack.encode(round_range), stage_rows(rows))


def verify_first_rounds(frames: Sequence[bytes], tables: Tables, previous: Header) -> bool:
    """Check that the rounds follow `previous`, and cover the signatures through it."""
    rounds = decode_rounds(frames, SIGNATURE_LAG_ROUND_COUNT)[:SIGNATURE_LAG_ROUND_COUNT]
    signatures = [
        history.read_lagged_signature(tables, previous.round + 1 + offset)
        for offset in range(len(rounds))
    ]
    entries = _decode_entries(rounds[:1])
    return (
        entries is not None
        and _is_chain(rounds[:1], entries, previous)
        and all(map(history.has_authentic_changes, rounds, signatures))
    )


def _decode_entries(rounds: Sequence[StoredRound]) -> list[list[LoggedEntry]] | None:
    try:
        return [stored.decode_entries() for stored in rounds]
    except _DECODE_ERRORS:
        return None


def _is_chain(
    rounds: Sequence[StoredRound], entries: Sequence[Sequence[LoggedEntry]], previous: Header
) -> bool:
    for stored, logged_entries in zip(rounds, entries, strict=True):
        payloads = [entry.payload for entry in stored.entries]
        if not (
            history.has_authentic_entries(stored, logged_entries, previous)
            and all(map(is_authentic_payload, logged_entries, payloads))
        ):
            return False
        previous = stored.header
    return True
