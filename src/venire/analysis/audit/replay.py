"""Runs each round through the production ledger and through the independent checkers.

The replay exposes signers that departed from the ledger's rules. The checkers expose a defect of
the ledger itself, which a replay would only reproduce.
"""

import multiprocessing
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from msgspec.structs import asdict

from venire.analysis.audit.chain import check_chain
from venire.analysis.audit.draws import DrawChecker
from venire.analysis.audit.errors import AuditError
from venire.analysis.audit.outcomes import OutcomeChecker
from venire.analysis.audit.roster import RosterChecker
from venire.analysis.audit.signatures import SignatureQueue, Verdict
from venire.ledger.ledger import CompletedRound, Ledger
from venire.ledger.rocks import RocksStore
from venire.ledger.schema import Counters
from venire.ledger.store import WriteBuffer
from venire.ledger.validation import list_signature_checks
from venire.protocol.entries import PublicRound
from venire.protocol.epochs import EpochHistory, EpochRecord
from venire.protocol.errors import VerificationError
from venire.protocol.header import Header
from venire.protocol.policy import Genesis


class AuditReport(NamedTuple):
    last_header: Header
    counters: Counters
    pending_count: int


def audit_log(
    genesis: Genesis,
    rounds: Iterable[PublicRound],
    load_epoch_record: Callable[[int], EpochRecord | None],
    *,
    process_count: int,
) -> AuditReport:
    """Raise AuditError unless `rounds` is a valid history from round 1.

    State that grows with the history is kept in a temporary directory.
    """
    with (
        TemporaryDirectory(prefix="venire-audit-") as directory,
        closing(RocksStore(Path(directory, "ledger"))) as ledger_store,
        closing(RocksStore(Path(directory, "checkers"))) as checker_store,
        # RocksDB has started threads, so this process cannot fork safely.
        ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor,
    ):
        ledger = Ledger(genesis, ledger_store)
        signatures = SignatureQueue(executor, genesis.beacon_key, max_job_count=2 * process_count)
        auditor = _Auditor(ledger, signatures, WriteBuffer(checker_store), load_epoch_record)
        for public_round in rounds:
            signatures.add_round(public_round)
            try:
                auditor.check_round(public_round)
            except VerificationError as error:
                # A wrong signature here or earlier is the cause, and means an altered file.
                signatures.flush_jobs()
                raise AuditError(public_round.header.round, str(error)) from error
        signatures.flush_jobs()
        if ledger.header.round == 0:
            raise AuditError(1, "the public log has no rounds")
        return AuditReport(ledger.header, ledger.counters, len(ledger.requests.pending))


class _Auditor:
    def __init__(
        self,
        ledger: Ledger,
        signatures: SignatureQueue,
        checker_buffer: WriteBuffer,
        load_epoch_record: Callable[[int], EpochRecord | None],
    ) -> None:
        self._ledger = ledger
        self._signatures = signatures
        self._checker_buffer = checker_buffer
        self._published_epochs = EpochHistory(load_epoch_record)
        self._roster = RosterChecker(ledger.genesis.policy, checker_buffer)
        self._draws = DrawChecker(ledger.header, ledger.genesis.policy)
        self._outcomes = OutcomeChecker(checker_buffer)

    def check_round(self, public_round: PublicRound) -> None:
        header, tables = public_round.header, self._ledger.tables
        check_chain(self._ledger.header, public_round)
        epoch = self._published_epochs.get_pinned_epoch(header)
        valid_entries = [logged.entry for logged in public_round.entries if logged.is_valid]
        self._roster.check_round(header, valid_entries, epoch)
        self._draws.check_round(header, valid_entries, epoch.policy)
        completed = self._replay_round(public_round)
        leaves = self._ledger.get_outcome_tree(header.round).leaves
        self._outcomes.check_round(
            header, valid_entries, request_keys=completed.finished_keys, leaves=leaves
        )
        tables.write_signature(header.round, public_round.signature, with_round=True)
        if self._checker_buffer.changes:
            self._checker_buffer.flush()

    def _replay_round(self, public_round: PublicRound) -> CompletedRound:
        header, completed = public_round.header, None
        for logged in public_round.entries:
            position, is_valid = logged.position, logged.is_valid
            checks = list_signature_checks(self._ledger, logged.entry)
            if checks:
                self._signatures.add_verdict(Verdict(header.round, position, is_valid, checks))
            elif is_valid != (checks is not None):
                raise VerificationError(
                    f"the ledger's rules contradict {is_valid=} "
                    f"for the {type(logged.entry).__name__} entry at {position=}"
                )
            if completed := self._ledger.apply_entry(logged, b""):
                break
        if completed is None:
            raise VerificationError("the entries do not complete a round")
        if completed.header != header:
            names = sorted(
                name for name, _ in asdict(header).items() - asdict(completed.header).items()
            )
            raise VerificationError(f"the replay gives another {', '.join(names)}")
        return completed
