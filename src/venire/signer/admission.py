"""Keeps a restarted signer from signing until the others show that it lacks no signed round.

A disk that was restored from a snapshot looks current, and the header guard is restored with it.
"""

import asyncio
import logging
import time
from typing import Final, NamedTuple

from venire.protocol.threshold import compute_threshold
from venire.replica.messages import Status
from venire.replica.replica import Replica

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S: Final = 0.02
_WARNING_INTERVAL_S: Final = 10.0


class _LastRound(NamedTuple):
    number: int
    # None from a signer of 0.3.0 or earlier, which reports only its signed round.
    header_hash: bytes | None


async def wait_for_admission(replica: Replica, *, trust_data: bool) -> None:
    """Return once the ledger holds the last rounds of a member of every threshold of signers.

    This signer counts as such a member only with `trust_data`. A peer's last round may lack its
    beacon signature there, and have one at a gateway.
    """
    targets: dict[str, _LastRound] = {}
    confirmed_names = {replica.name} if trust_data else set()
    warning_s = time.monotonic() + _WARNING_INTERVAL_S
    while True:
        for name, (_, status) in replica.peers.get_live_peers().items():
            # Any report since this start suffices, and the lowest is reached first.
            target = _get_last_round(status)
            target = min(targets.pop(name, target), target, key=lambda item: item.number)
            if target.number > replica.ledger.header.round:
                targets[name] = target
            elif _has_round(replica, target):
                confirmed_names.add(name)
        names = {signer.name for signer in replica.get_signers_after(replica.signed_header)}
        required_count = len(names) - compute_threshold(len(names)) + 1
        missing_count = required_count - len(names & confirmed_names)
        missing_names = sorted(names - confirmed_names - {replica.name})
        if missing_count <= 0 or not missing_names:
            return
        if time.monotonic() >= warning_s:
            warning_s = time.monotonic() + _WARNING_INTERVAL_S
            logger.warning(
                "not signing until more signers confirm that this store is current; if they are "
                "lost permanently, restart with --trust-data",
                extra={"missing_count": missing_count, "signers": missing_names},
            )
        await asyncio.sleep(_POLL_INTERVAL_S)


def _get_last_round(status: Status) -> _LastRound:
    return _LastRound(*(status.last_round or (status.signed_round, None)))


def _has_round(replica: Replica, target: _LastRound) -> bool:
    if target.header_hash is None:
        return target.number <= replica.signed_header.round
    return replica.ledger.tables.rounds[target.number].header.compute_hash() == target.header_hash
