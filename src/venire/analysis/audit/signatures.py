"""Verifies signatures and quorums in other processes while the replay continues."""

from collections import deque
from concurrent.futures import Executor, Future
from functools import cache
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from venire.analysis.audit.errors import AuditError
from venire.ledger.validation import SignatureCheck
from venire.protocol import bls
from venire.protocol.entries import RedactedSettle, Settle
from venire.protocol.epochs import EpochHistory, EpochRecord
from venire.protocol.errors import VerificationError
from venire.protocol.evidence import resolve_statements
from venire.protocol.header import Header, SignedHeader
from venire.protocol.roster_keys import aggregate_roster_keys

# Beacon signatures share two pairings per job, and a job takes a few tenths of a second at most.
_CHECKS_PER_JOB: Final = 128
_SETTLEMENT_DECODER: Final = msgspec.msgpack.Decoder(tuple[Settle | RedactedSettle, Header])


class Verdict(NamedTuple):
    round_number: int
    position: int
    is_valid: bool
    checks: list[SignatureCheck]


@cache
def _open_epochs(epoch_directory: str) -> EpochHistory:
    def load_record(number: int) -> EpochRecord:
        data = Path(epoch_directory, str(number)).read_bytes()
        return msgspec.msgpack.decode(data, type=EpochRecord)

    return EpochHistory(load_record)


def _verify_settlement(epoch_directory: str, data: bytes) -> bool:
    entry, header = _SETTLEMENT_DECODER.decode(data)
    epoch = _open_epochs(epoch_directory).get_epoch(header.epoch)
    try:
        statements = resolve_statements(
            entry.evidence, SignedHeader(header, entry.randomness), epoch
        )
    except VerificationError:
        return False
    return (
        (isinstance(entry, RedactedSettle) or entry.has_matching_root())
        and bls.verify_statements(statements.workers)
        and bls.verify_aggregated_statements(statements.committees, aggregate_roster_keys)
    )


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
    def __init__(
        self, executor: Executor, beacon_key: bytes, *, epoch_directory: str, max_job_count: int
    ) -> None:
        self._executor = executor
        self._beacon_key = beacon_key
        self._epoch_directory = epoch_directory
        self._max_job_count = max_job_count
        self._jobs: deque[Future[tuple[int, str] | None]] = deque()
        self._beacons: dict[int, tuple[bytes, bytes]] = {}
        self._verdicts: list[Verdict] = []

    def add_epoch(self, record: EpochRecord) -> None:
        Path(self._epoch_directory, str(record.epoch)).write_bytes(msgspec.msgpack.encode(record))

    def build_settlement_check(
        self, entry: Settle | RedactedSettle, draw_header: Header
    ) -> SignatureCheck:
        """`add_epoch` must have had the records of the draw's epoch."""
        data = msgspec.msgpack.encode((entry, draw_header))
        return SignatureCheck(_verify_settlement, (self._epoch_directory, data))

    def add_round(self, signed: SignedHeader) -> None:
        """Raise AuditError if an earlier round has turned out to be invalid."""
        if len(self._beacons) + len(self._verdicts) >= _CHECKS_PER_JOB:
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
