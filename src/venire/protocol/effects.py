"""What a round did to requests. A header covers it, so that catch-up can skip those rules."""

import struct
from collections.abc import Iterable, Iterator, Sequence
from itertools import starmap
from typing import Any, Final, NamedTuple

from venire.protocol.encoding import ZERO_HASH, hash_fields
from venire.protocol.limits import MAX_BATCH_SIZE
from venire.protocol.payloads import decode_mask, encode_mask

_COUNT: Final = struct.Struct(">I")
_RUN: Final = struct.Struct(">QBQBH")
_POSITION: Final = struct.Struct(">Q")
# The earlier format begins with a count, whose first byte is 0.
_VERSION_4_PREFIX: Final = b"\x04"
# The prefix, the size of `state_hash`, the numbers of runs and of bindings, and `tenants_hash`.
_VERSION_4_HEAD: Final = struct.Struct(">cBII32s")
_VERSION_4_RUN: Final = struct.Struct(">QBQHH")
_MASK_SIZE_BYTES: Final = MAX_BATCH_SIZE // 8
_BINDING: Final = struct.Struct(f">Q{_MASK_SIZE_BYTES}s{_MASK_SIZE_BYTES}s")


class OutcomeRun(NamedTuple):
    """Consecutive outcomes, of requests that are consecutive in one `Accept` and one `Settle`."""

    accept_position: int
    accept_index: int
    settle_position: int  # 0 for refusals.
    leaf_index: int  # 0 for refusals.
    request_count: int


class Binding(NamedTuple):
    """What a valid `Accept` did, as bit masks of its requests."""

    position: int
    bound_mask: int
    voided_mask: int  # The bound requests that a void has erased.


class RoundEffects(NamedTuple):
    outcome_runs: Sequence[OutcomeRun]  # In the order of `outcomes_root`, and as long as possible.
    # The log positions of valid `Accept` entries, in the order in which each was left without a
    # pending request.
    closed_accepts: Sequence[int]
    # The rest exists from version 4.
    bindings: Sequence[Binding] = ()  # In log order.
    state_hash: bytes = b""  # Empty unless the header commits to a checkpoint.
    tenants_hash: bytes = ZERO_HASH  # Of the latest change of the tenants, if there is one.


def encode_effects(effects: RoundEffects, rules_version: int) -> bytes:
    """`rules_version` is that of the round's own header."""
    runs, positions, bindings, state_hash, tenants_hash = effects
    if rules_version < 4:
        parts = [_COUNT.pack(len(runs)), *starmap(_RUN.pack, runs)]
    else:
        head = _VERSION_4_HEAD.pack(
            _VERSION_4_PREFIX, len(state_hash), len(runs), len(bindings), tenants_hash
        )
        parts = [head, state_hash, *starmap(_VERSION_4_RUN.pack, runs)]
        parts += (
            _BINDING.pack(position, encode_mask(bound_mask), encode_mask(voided_mask))
            for position, bound_mask, voided_mask in bindings
        )
    return b"".join([*parts, *map(_POSITION.pack, positions)])


def decode_effects(data: bytes) -> RoundEffects:
    """`data` must be covered by a signed header."""
    offset: int

    def read_items(item_format: struct.Struct, item_count: int) -> Iterator[tuple[Any, ...]]:
        nonlocal offset
        start, offset = offset, offset + item_format.size * item_count
        return item_format.iter_unpack(data[start:offset])

    if data.startswith(_VERSION_4_PREFIX):
        _, hash_size, run_count, binding_count, tenants_hash = _VERSION_4_HEAD.unpack_from(data)
        run_format, offset = _VERSION_4_RUN, _VERSION_4_HEAD.size
    else:
        (run_count,), hash_size, binding_count, tenants_hash = (
            _COUNT.unpack_from(data),
            0,
            0,
            ZERO_HASH,
        )
        run_format, offset = _RUN, _COUNT.size
    state_hash, offset = data[offset : offset + hash_size], offset + hash_size
    runs = list(starmap(OutcomeRun, read_items(run_format, run_count)))
    bindings = [
        Binding(position, decode_mask(bound), decode_mask(voided))
        for position, bound, voided in read_items(_BINDING, binding_count)
    ]
    positions = [position for (position,) in _POSITION.iter_unpack(data[offset:])]
    return RoundEffects(runs, positions, bindings, state_hash, tenants_hash)


def collect_certified_masks(runs: Iterable[OutcomeRun]) -> dict[int, int]:
    """Return, by the position of each `Settle`, the bit mask of the leaves that it certified."""
    masks: dict[int, int] = {}
    for _, _, position, leaf_index, request_count in runs:
        if position:
            masks[position] = masks.get(position, 0) | (1 << request_count) - 1 << leaf_index
    return masks


def compute_effects_hash(encoded_effects: bytes, lagged_signature: bytes) -> bytes:
    """Return the `changes_hash` of a header of version 2."""
    return hash_fields("effects", encoded_effects, lagged_signature)
