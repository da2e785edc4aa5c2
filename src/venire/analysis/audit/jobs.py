"""Checks hashes, signatures, quorums and outcomes in other processes while the replay continues."""

from collections import deque
from collections.abc import Sequence
from concurrent.futures import Executor, Future
from functools import cache
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from venire.analysis.audit.chain import check_hashes
from venire.analysis.audit.checker_state import load_attributes, save_attributes
from venire.analysis.audit.errors import AuditError
from venire.analysis.audit.outcomes import OutcomeChecker
from venire.ledger.rocks import RocksStore
from venire.ledger.schema import PendingRequest
from venire.ledger.store import WriteBuffer
from venire.ledger.validation import SignatureCheck
from venire.protocol import bls
from venire.protocol.entries import Certify, PublicRound, RedactedSettle, Settle
from venire.protocol.epochs import EpochHistory, EpochRecord
from venire.protocol.errors import VerificationError
from venire.protocol.evidence import resolve_statements
from venire.protocol.header import Header, SignedHeader

# Beacon signatures share two pairings per job, and a job takes a few tenths of a second at most.
_CHECKS_PER_JOB: Final = 128
_OUTCOME_STATE_NAME: Final = "outcomes.pickle"
_SETTLEMENT_DECODER: Final = msgspec.msgpack.Decoder(
    tuple[Settle | Certify | RedactedSettle, Header]
)
_ROUND_DECODER: Final = msgspec.msgpack.Decoder(PublicRound)


class _Failure(NamedTuple):
    round_number: int
    cause: str


class _Opening(NamedTuple):
    encoded_round: bytes
    request_keys: Sequence[bytes]
    leaves: Sequence[bytes]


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
        and bls.verify_statements(statements.committees)
    )


def _check_rounds(
    beacon_key: bytes, previous: Header, encoded_rounds: list[bytes], verdicts: list[Verdict]
) -> _Failure | None:
    rounds = list(map(_ROUND_DECODER.decode, encoded_rounds))
    beacons = [(item.header.compute_hash(), item.signature) for item in rounds]
    are_signed = bls.verify_each_signature(beacon_key, beacons)
    for public_round, beacon in zip(rounds, beacons, strict=True):
        try:
            if not (are_signed or bls.verify_signature(beacon_key, *beacon)):
                raise VerificationError("the beacon signature does not match the header")
            check_hashes(previous, public_round)
        except VerificationError as error:
            return _Failure(public_round.header.round, str(error))
        previous = public_round.header
    for round_number, position, is_valid, checks in verdicts:
        if all(function(*arguments) for function, arguments in checks) != is_valid:
            cause = f"the signatures of the entry at {position=} contradict {is_valid=}"
            return _Failure(round_number, cause)
    return None


@cache
def _open_outcome_checker(directory: Path) -> tuple[OutcomeChecker, WriteBuffer, RocksStore]:
    buffer = WriteBuffer(store := RocksStore(directory / "outcomes"))
    load_attributes(checker := OutcomeChecker(buffer), directory / _OUTCOME_STATE_NAME)
    return checker, buffer, store


def _close_outcome_checker(directory: Path) -> None:
    checker, _, store = _open_outcome_checker(directory)
    _open_outcome_checker.cache_clear()
    store.close()
    save_attributes(checker, directory / _OUTCOME_STATE_NAME)


def _adopt_outcome_state(
    directory: Path, pending: dict[bytes, PendingRequest], time_ms: int
) -> None:
    _open_outcome_checker(directory)[0].adopt_state(pending, time_ms)


def _check_outcomes(directory: Path, openings: list[_Opening]) -> _Failure | None:
    checker, buffer, _ = _open_outcome_checker(directory)
    for encoded_round, request_keys, leaves in openings:
        public_round = _ROUND_DECODER.decode(encoded_round)
        entries = [logged.entry for logged in public_round.entries if logged.is_valid]
        try:
            checker.check_round(
                public_round.header, entries, request_keys=request_keys, leaves=leaves
            )
        except VerificationError as error:
            return _Failure(public_round.header.round, str(error))
    buffer.flush()
    return None


class JobQueue:
    def __init__(
        self,
        beacon_key: bytes,
        *,
        parallel_executor: Executor,
        outcome_executor: Executor,
        directory: str,
        state_directory: Path,
        max_job_count: int,
    ) -> None:
        """`outcome_executor` has one process, which keeps state between its jobs."""
        self._beacon_key = beacon_key
        self._parallel_executor = parallel_executor
        self._outcome_executor = outcome_executor
        self._directory, self._state_directory = directory, state_directory
        self._max_job_count = max_job_count
        self._jobs: deque[Future[_Failure | None]] = deque()
        self._previous: Header | None = None
        self._rounds: list[bytes] = []
        self._verdicts: list[Verdict] = []
        self._openings: list[_Opening] = []

    def add_epoch(self, record: EpochRecord) -> None:
        Path(self._directory, str(record.epoch)).write_bytes(msgspec.msgpack.encode(record))

    def build_settlement_check(
        self, entry: Settle | RedactedSettle, draw_header: Header
    ) -> SignatureCheck:
        """`add_epoch` must have had the records of the draw's epoch."""
        data = msgspec.msgpack.encode((entry, draw_header))
        return SignatureCheck(_verify_settlement, (self._directory, data))

    def adopt_pending_requests(self, pending: dict[bytes, PendingRequest], time_ms: int) -> None:
        """Take those of the checkpoint that precedes the first round."""
        arguments = self._state_directory, pending, time_ms
        self._outcome_executor.submit(_adopt_outcome_state, *arguments).result()

    def add_round(self, previous: Header, public_round: PublicRound) -> None:
        """Raise AuditError if an earlier round has turned out to be invalid."""
        if len(self._rounds) + len(self._verdicts) >= _CHECKS_PER_JOB:
            self.flush_jobs(self._max_job_count)
        self._previous = self._previous or previous
        self._rounds.append(msgspec.msgpack.encode(public_round))

    def add_verdict(self, verdict: Verdict) -> None:
        """Add a verdict of the latest round."""
        self._verdicts.append(verdict)

    def add_outcomes(self, request_keys: Sequence[bytes], leaves: Sequence[bytes]) -> None:
        """Add the outcomes of the latest round."""
        self._openings.append(_Opening(self._rounds[-1], request_keys, leaves))

    def flush_jobs(self, remaining_job_count: int = 0) -> None:
        if self._previous:
            self._jobs += (
                self._parallel_executor.submit(
                    _check_rounds, self._beacon_key, self._previous, self._rounds, self._verdicts
                ),
                self._outcome_executor.submit(
                    _check_outcomes, self._state_directory, self._openings
                ),
            )
            self._previous, self._rounds, self._verdicts, self._openings = None, [], [], []
        while len(self._jobs) > remaining_job_count:
            if failure := self._jobs.popleft().result():
                raise AuditError(*failure)

    def finish_jobs(self) -> None:
        """Wait for every job, and save the state of the outcomes' checker."""
        self.flush_jobs()
        self._outcome_executor.submit(_close_outcome_checker, self._state_directory).result()
