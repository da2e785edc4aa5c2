"""The child processes that verify signatures for a signer, an archive or a gateway."""

import asyncio
from collections.abc import Callable
from typing import Final

from venire.protocol import bls
from venire.replica.config import ReplicaConfig
from venire.replica.processes import ProcessPool
from venire.runtime import split_chunks

# Small jobs, so that preloading delays a verification by about a millisecond at most.
_PRELOAD_KEY_COUNT: Final = 16


class VerifierPools:
    """Every request waits for the beacon twice, so the beacon never queues behind other work."""

    def __init__(self, config: ReplicaConfig) -> None:
        self.beacon = ProcessPool(1)
        self.general = ProcessPool(config.verifier_count)


async def preload_roster_keys(
    pool: ProcessPool, get_roster: Callable[[], tuple[bytes, ...]]
) -> None:
    """Decompressing the keys of one batch on demand would add 18 ms to its settlement."""
    loaded_roster: tuple[bytes, ...] = ()
    while True:
        await asyncio.sleep(1.0)
        roster = get_roster()
        if roster is not loaded_roster:
            new_keys = list(set(roster).difference(loaded_roster))
            for chunk in split_chunks(new_keys, _PRELOAD_KEY_COUNT):
                pool.broadcast(bls.preload_keys, chunk)
            loaded_roster = roster
