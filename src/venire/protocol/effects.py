"""What a round did to requests. A header covers it, so that catch-up can skip those rules."""

import struct
from collections.abc import Sequence
from itertools import starmap
from typing import Final, NamedTuple

from venire.protocol.encoding import hash_fields

_COUNT: Final = struct.Struct(">I")
_RUN: Final = struct.Struct(">QBQBH")
_POSITION: Final = struct.Struct(">Q")


class OutcomeRun(NamedTuple):
    """Consecutive outcomes, of requests that are consecutive in one `Accept` and one `Settle`."""

    accept_position: int
    accept_index: int
    settle_position: int  # 0 for refusals.
    leaf_index: int  # 0 for refusals.
    request_count: int


class RoundEffects(NamedTuple):
    outcome_runs: Sequence[OutcomeRun]  # In the order of `outcomes_root`, and as long as possible.
    # The log positions of valid `Accept` entries, in the order in which each was left without a
    # pending request.
    closed_accepts: Sequence[int]


def encode_effects(effects: RoundEffects) -> bytes:
    runs, positions = effects
    return b"".join(
        [_COUNT.pack(len(runs)), *starmap(_RUN.pack, runs), *map(_POSITION.pack, positions)]
    )


def decode_effects(data: bytes) -> RoundEffects:
    """`data` must be covered by a signed header."""
    stop = _COUNT.size + _RUN.size * _COUNT.unpack_from(data)[0]
    runs = list(starmap(OutcomeRun, _RUN.iter_unpack(data[_COUNT.size : stop])))
    return RoundEffects(runs, [position for (position,) in _POSITION.iter_unpack(data[stop:])])


def compute_effects_hash(encoded_effects: bytes, lagged_signature: bytes) -> bytes:
    """Return the `changes_hash` of a header of version 2."""
    return hash_fields("effects", encoded_effects, lagged_signature)
