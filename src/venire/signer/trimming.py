"""Votes to trim the log behind what the replicas hold durably."""

import asyncio
import random
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from typing import Final

from venire.log.interface import LogUnavailableError
from venire.protocol.policy import Policy
from venire.protocol.threshold import compute_threshold
from venire.replica.replica import Replica

# The delay lets a replica that paused briefly continue from the log.
_TRIM_INTERVAL_S: Final = 20.0
# A record waits for this many intervals, about 5 minutes, for one signer more than a majority.
# Waiting for good would fill the log and keep erased texts in it while a minority is down.
SPARE_SIGNER_INTERVAL_COUNT: Final = 15


def compute_trim_position(
    policy: Policy, durable_positions: Mapping[str, int], *, spare_signer_count: int = 1
) -> int:
    """Return the position held by a majority of each role, and by `spare_signer_count` more.

    The two majorities together outlast a minority crash in each role and one lost disk. With a
    spare, the signers alone do.
    """
    signers = sorted(durable_positions.get(spec.name, 0) for spec in policy.signers)
    gateways = sorted(durable_positions.get(spec.name, 0) for spec in policy.list_ledger_gateways())
    signer_count = min(compute_threshold(len(signers)) + spare_signer_count, len(signers))
    return min(signers[-signer_count], gateways[-compute_threshold(len(gateways))])


async def vote_for_trims(replica: Replica) -> None:
    majority_positions = deque([0] * (SPARE_SIGNER_INTERVAL_COUNT - 1))
    trim_position = 0
    while True:
        statuses = {name: status for name, (_, status) in replica.peers.get_live_peers().items()}
        statuses[replica.name] = replica.get_status()
        positions = {name: status.durable_position for name, status in statuses.items()}
        policy = replica.ledger.membership.epoch.policy
        majority_positions.append(compute_trim_position(policy, positions, spare_signer_count=0))
        trim_position = max(
            trim_position, majority_positions.popleft(), compute_trim_position(policy, positions)
        )
        await asyncio.sleep(_TRIM_INTERVAL_S * random.uniform(0.75, 1.25))
        if trim_position > 1:
            with suppress(LogUnavailableError):
                await replica.log.trim(trim_position - 1)
