"""Verifies beacon signatures and entry verdicts in other processes while the replay continues."""

from collections import deque
from concurrent.futures import Executor, Future
from typing import Final, NamedTuple

from venire.analysis.audit.errors import AuditError
from venire.ledger.validation import SignatureCheck
from venire.protocol import bls
from venire.protocol.header import SignedHeader

# Beacon signatures share two pairings per job, and a job takes a few tenths of a second at most.
_ROUNDS_PER_JOB: Final = 64


class Verdict(NamedTuple):
    round_number: int
    position: int
    is_valid: bool
    checks: list[SignatureCheck]


def _find_first_failure(
    beacon_key: bytes, beacons: dict[int, tuple[bytes, bytes]], verdicts: list[Verdict]
) -> tuple[int, str] | None:
    if not bls.verify_each_signature(beacon_key, list(beacons.values())):
        for round_number, (message, signature) in beacons.items():
            if not bls.verify_signature(beacon_key, message, signature):
                return round_number, "the beacon signature does not match the header"
    for round_number, position, is_valid, checks in verdicts:
        if all(function(*arguments) for function, arguments in checks) != is_valid:
            return (
                round_number,
                f"the signatures of the entry at {position=} contradict {is_valid=}",
            )
    return None


class SignatureQueue:
    def __init__(self, executor: Executor, beacon_key: bytes, *, max_job_count: int) -> None:
        self._executor = executor
        self._beacon_key = beacon_key
        self._max_job_count = max_job_count
        self._jobs: deque[Future[tuple[int, str] | None]] = deque()
        self._beacons: dict[int, tuple[bytes, bytes]] = {}
        self._verdicts: list[Verdict] = []

    def add_round(self, signed: SignedHeader) -> None:
        """Raise AuditError if an earlier round has turned out to be invalid."""
        if len(self._beacons) == _ROUNDS_PER_JOB:
            self.flush_jobs(self._max_job_count)
        self._beacons[signed.header.round] = (signed.header.compute_hash(), signed.signature)

    def add_verdict(self, verdict: Verdict) -> None:
        """Add a verdict of the latest round."""
        self._verdicts.append(verdict)

    def flush_jobs(self, remaining_job_count: int = 0) -> None:
        if self._beacons:
            self._jobs.append(
                self._executor.submit(
                    _find_first_failure, self._beacon_key, self._beacons, self._verdicts
                )
            )
            self._beacons, self._verdicts = {}, []
        while len(self._jobs) > remaining_job_count:
            if failure := self._jobs.popleft().result():
                raise AuditError(*failure)
