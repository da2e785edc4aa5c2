"""Trims the log behind what the replicas hold durably."""

import asyncio
import random
from collections.abc import Mapping
from contextlib import suppress
from typing import Final

from venire.log.interface import LogUnavailableError
from venire.protocol.policy import Policy
from venire.replica.replica import Replica

_TRIM_INTERVAL_S: Final = 20.0


def compute_trim_position(policy: Policy, durable_positions: Mapping[str, int]) -> int:
    """Return the position held by a majority of gateways and by a majority of signers plus one.

    Those signers outlast a minority crash and one lost disk. The gateways cover signers that
    overstate their position.
    """
    signers = sorted(durable_positions.get(spec.name, 0) for spec in policy.signers)
    gateways = sorted(durable_positions.get(spec.name, 0) for spec in policy.gateways)
    return min(signers[max((len(signers) - 3) // 2, 0)], gateways[(len(gateways) - 1) // 2])


async def trim_log(replica: Replica) -> None:
    while True:
        statuses = {name: status for name, (_, status) in replica.peers.get_live_peers().items()}
        statuses[replica.name] = replica.get_status()
        position = compute_trim_position(
            replica.ledger.membership.epoch.policy,
            {name: status.durable_position for name, status in statuses.items()},
        )
        # The delay lets a replica that paused briefly continue from the log.
        await asyncio.sleep(_TRIM_INTERVAL_S * random.uniform(0.75, 1.25))
        if position > 1:
            with suppress(LogUnavailableError):
                await replica.log.trim(position - 1)
