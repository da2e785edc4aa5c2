"""Keeps a restarted signer from signing until the others show that it lacks no signed round.

A disk that was restored from a snapshot looks current, and the header guard is restored with it.
"""

import asyncio
import logging
import time
from pathlib import Path
from typing import Final, NamedTuple

from venire.files import write_file_atomically
from venire.protocol.threshold import compute_threshold
from venire.replica.messages import Status
from venire.replica.replica import Replica

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S: Final = 0.02
_WARNING_INTERVAL_S: Final = 10.0


class _LastRound(NamedTuple):
    number: int
    header_hash: bytes


class Admission:
    def __init__(self, replica: Replica, marker_path: Path, *, trust_data: bool) -> None:
        self._replica, self._trust_data = replica, trust_data
        self.is_waiting = True
        # An empty store catches up at once, and would look complete after another restart.
        self._marker_path = marker_path
        if replica.ledger.header.round == 0:
            write_file_atomically(self._marker_path, b"")
        self.has_new_store = self._marker_path.exists()

    async def wait_for_confirmations(self) -> None:
        """Return once the ledger holds the last rounds of a witness in every threshold of signers.

        This signer is a witness only with `trust_data`. A peer's last round may lack its beacon
        signature there, and have one at a gateway.
        """
        replica = self._replica
        # By the peer's name, and whether it was a witness when it reported the round.
        targets: dict[tuple[str, bool], _LastRound] = {}
        confirmed_names = {replica.name}
        witness_names = {replica.name} if self._trust_data else set()
        warning_s = time.monotonic() + _WARNING_INTERVAL_S
        while True:
            statuses = {name: item for name, (_, item) in replica.peers.get_live_peers().items()}
            names = {signer.name for signer in replica.get_signers_after(replica.signed_header)}
            required_count = len(names) - compute_threshold(len(names)) + 1
            is_new_network = required_count <= sum(
                status.signed_round == 0 for name, status in statuses.items() if name in names
            )
            for name, status in statuses.items():
                if status.last_round is None:  # A gateway, or a signer that is too old.
                    continue
                is_witness = is_new_network or self._is_witness(status)
                # Any report since this start suffices, and the lowest is reached first.
                key, target = (name, is_witness), _LastRound(*status.last_round)
                target = min(targets.pop(key, target), target, key=lambda item: item.number)
                if target.number > replica.ledger.header.round:
                    targets[key] = target
                elif _has_round(replica, target):
                    confirmed_names.add(name)
                    if is_witness:
                        witness_names.add(name)
            missing_count = required_count - len(names & witness_names)
            missing_names = sorted(names - confirmed_names)
            if missing_count <= 0 or not missing_names:
                break
            if time.monotonic() >= warning_s:
                warning_s = time.monotonic() + _WARNING_INTERVAL_S
                logger.warning(
                    "not signing until more signers confirm that this store is current; if they "
                    "are lost permanently, restart with --trust-data",
                    extra={
                        "missing_count": min(missing_count, len(missing_names)),
                        "signers": missing_names,
                        "older_than_0.4.0": [
                            name
                            for name in names & statuses.keys()
                            if not statuses[name].last_round
                        ],
                    },
                )
            await asyncio.sleep(_POLL_INTERVAL_S)
        if self.has_new_store:
            replica.store.sync()
            self._marker_path.unlink(missing_ok=True)
        self.is_waiting = self.has_new_store = False

    def _is_witness(self, status: Status) -> bool:
        """A new store lacks the rounds that its signer has signed.

        For the same reason, it cannot expose a restored peer, so it relies only on admitted ones.
        """
        is_unreliable = status.is_waiting if self.has_new_store else status.has_new_store
        return self._trust_data or not is_unreliable


def _has_round(replica: Replica, target: _LastRound) -> bool:
    """A replica that started from a checkpoint cannot compare an earlier round."""
    row = replica.ledger.tables.rounds.get(target.number)
    return row is not None and row.header.compute_hash() == target.header_hash
