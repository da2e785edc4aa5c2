"""Runs each round through the production ledger and through the independent checkers.

The replay exposes signers that departed from the ledger's rules. The checkers expose a defect of
the ledger itself, which a replay would only reproduce.
"""

import multiprocessing
import struct
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing, nullcontext
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from typing import NamedTuple

from msgspec.structs import asdict, replace

from venire.analysis.audit.chain import can_authenticate, check_order, is_redacted
from venire.analysis.audit.checker_state import load_attributes, save_attributes
from venire.analysis.audit.checkpoint import install_exported_checkpoint
from venire.analysis.audit.draws import DrawChecker
from venire.analysis.audit.errors import AuditError
from venire.analysis.audit.jobs import JobQueue, Verdict
from venire.analysis.audit.roster import RosterChecker
from venire.ledger.ledger import CompletedRound
from venire.ledger.public import PublicLedger
from venire.ledger.rocks import RocksStore
from venire.ledger.schema import Counters
from venire.ledger.store import DeferredStore, WriteBuffer
from venire.ledger.validation import (
    SignatureCheck,
    can_settle,
    find_open_draw,
    list_signature_checks,
)
from venire.protocol import bls, entries
from venire.protocol.effects import RoundEffects, decode_effects
from venire.protocol.entries import LoggedEntry, PublicEntry, PublicRound
from venire.protocol.epochs import EpochHistory, EpochRecord, list_required_epochs
from venire.protocol.errors import VerificationError
from venire.protocol.header import Header
from venire.protocol.policy import Genesis
from venire.protocol.quorum import compute_dishonest_count
from venire.replica.keys.local import LocalKeySet


class AuditReport(NamedTuple):
    last_header: Header
    counters: Counters
    pending_count: int
    # The request counts cover the rounds up to this one. The next has a redacted entry.
    last_complete_round: int
    # Rounds of version 1 whose `log_hash` covers entries that are redacted.
    unauthenticated_round_count: int


def audit_log(
    genesis: Genesis,
    rounds: Iterable[PublicRound],
    load_epoch_record: Callable[[int], EpochRecord | None],
    *,
    process_count: int,
    state_directory: Path | None = None,
    checkpoint_parts: Sequence[bytes] = (),
) -> AuditReport:
    """Raise AuditError unless `rounds` is a valid history from round 1 or from the checkpoint.

    A checkpoint lacks the keys that were bound before it, so the signers vouch for those.

    State that grows with the history is kept in `state_directory`, or else in a temporary one.
    If a call has returned, another can continue from that state with the next round.
    """
    # RocksDB starts threads, so this process cannot fork safely.
    context = multiprocessing.get_context("spawn")
    with (
        TemporaryDirectory(prefix="venire-audit-") as directory,
        nullcontext(state_directory or Path(directory)) as state_directory,
        closing(RocksStore(state_directory / "ledger")) as ledger_store,
        closing(RocksStore(state_directory / "checkers")) as checker_store,
        ProcessPoolExecutor(process_count, context) as parallel_executor,
        ProcessPoolExecutor(1, context) as outcome_executor,
        ExitStack() as stack,
    ):
        ledger = PublicLedger(genesis, deferred_store := DeferredStore(ledger_store))
        is_at_checkpoint = bool(checkpoint_parts and not ledger.header.round)
        has_requests = is_at_checkpoint and install_exported_checkpoint(ledger, checkpoint_parts)
        key_set = stack.enter_context(closing(LocalKeySet(ledger, state_directory / "keys")))
        jobs = JobQueue(
            genesis.beacon_key,
            parallel_executor=parallel_executor,
            outcome_executor=outcome_executor,
            directory=directory,
            state_directory=state_directory,
            max_job_count=4 * process_count,
        )
        auditor = _Auditor(ledger, key_set, jobs, WriteBuffer(checker_store), load_epoch_record)
        auditor.load_state(state_directory)
        if is_at_checkpoint:
            auditor.adopt_checkpoint(has_requests=has_requests)
        for public_round in rounds:
            try:
                auditor.check_round(public_round)
            except AuditError:
                raise
            except VerificationError as error:
                # A wrong signature or hash here or earlier is the cause, and means an altered file.
                jobs.flush_jobs()
                raise AuditError(public_round.header.round, str(error)) from error
        jobs.finish_jobs()
        if ledger.header.round == 0:
            raise AuditError(1, "the public log has no rounds")
        auditor.save_state(state_directory)
        deferred_store.flush()
        return AuditReport(
            ledger.header,
            ledger.counters,
            len(ledger.requests.pending),
            auditor.coverage.last_complete_round,
            auditor.coverage.unauthenticated_round_count,
        )


class _Auditor:
    def __init__(
        self,
        ledger: PublicLedger,
        key_set: LocalKeySet,
        jobs: JobQueue,
        checker_buffer: WriteBuffer,
        load_epoch_record: Callable[[int], EpochRecord | None],
    ) -> None:
        self._ledger = ledger
        self._key_set = key_set
        self._jobs = jobs
        self._checker_buffer = checker_buffer
        self._published_epochs = EpochHistory(load_epoch_record)
        self._roster = RosterChecker(ledger.genesis.policy, checker_buffer)
        self._draws = DrawChecker(ledger.header, ledger.genesis.policy)
        self.coverage = SimpleNamespace(last_complete_round=0, unauthenticated_round_count=0)
        self._saved_objects = {
            "roster.pickle": self._roster,
            "draws.pickle": self._draws,
            "coverage.pickle": self.coverage,
        }
        # A settlement needs the epoch of its draw.
        draw_rounds = [location.round for location in ledger.tables.open_commits.rows.values()]
        first_epoch = ledger.get_header(min(draw_rounds, default=ledger.header.round)).epoch
        for number in range(list_required_epochs(first_epoch).start, ledger.header.epoch + 1):
            jobs.add_epoch(ledger.tables.epochs[number])

    def load_state(self, directory: Path) -> None:
        for name, item in self._saved_objects.items():
            load_attributes(item, directory / name)

    def adopt_checkpoint(self, *, has_requests: bool) -> None:
        self._roster.adopt_state(self._ledger)
        self._draws.adopt_state(self._ledger)
        if has_requests:
            header, pending = self._ledger.header, dict(self._ledger.requests.pending)
            self._jobs.adopt_pending_requests(pending, header.time_ms)
            self.coverage.last_complete_round = header.round

    def save_state(self, directory: Path) -> None:
        for name, item in self._saved_objects.items():
            save_attributes(item, directory / name)
        # A redacted round does not write them.
        self._ledger.tables.counters[0] = self._ledger.counters
        self._ledger.tables.buffer.flush()
        if self.coverage.last_complete_round == self._ledger.header.round:
            self._key_set.save()

    def check_round(self, public_round: PublicRound) -> None:
        header, previous, tables = public_round.header, self._ledger.header, self._ledger.tables
        check_order(previous, public_round)
        self._jobs.add_round(previous, public_round)
        self.coverage.unauthenticated_round_count += not can_authenticate(previous, public_round)
        epoch = self._published_epochs.get_pinned_epoch(header)
        valid_entries = [logged.entry for logged in public_round.entries if logged.is_valid]
        self._roster.check_round(header, valid_entries, epoch)
        self._draws.check_round(header, valid_entries, epoch.policy)
        if self.coverage.last_complete_round < previous.round or is_redacted(public_round):
            self._replay_public_round(public_round)
        else:
            completed = self._replay_complete_round(public_round)
            leaves = completed.finished_keys and self._ledger.get_outcome_tree(header.round).leaves
            self._jobs.add_outcomes(completed.finished_keys, leaves)
            self.coverage.last_complete_round = header.round
        for number in range(previous.epoch + 1, header.epoch + 1):
            self._jobs.add_epoch(tables.epochs[number])
        tables.write_signature(header.round, public_round.signature, with_round=True)
        if self._checker_buffer.changes:
            self._checker_buffer.flush()

    def _replay_complete_round(self, public_round: PublicRound) -> CompletedRound:
        if self._ledger.history_start.round:
            self._key_set.adopt_effects(_decode_claimed_effects(public_round))
        for logged in public_round.entries:
            assert not isinstance(logged.entry, entries.RedactedEntry)
            self._check_verdict(logged)
            complete = LoggedEntry(
                logged.position, logged.entry, logged.is_valid, logged.is_deferred
            )
            if completed := self._key_set.apply_entry(complete, b""):
                _compare_headers(public_round.header, completed.header)
                effects = self._ledger.tables.state_changes[completed.header.round]
                if public_round.effects not in (b"", effects):
                    raise VerificationError("the replay gives other effects")
                return completed
        raise VerificationError("the entries do not complete a round")

    def _replay_public_round(self, public_round: PublicRound) -> None:
        header, ledger = public_round.header, self._ledger
        for logged in map(entries.redact_entry, public_round.entries):
            # Hidden requests can be why a settlement or a policy is invalid.
            if logged.is_valid or not isinstance(
                logged.entry, entries.RedactedEntry | entries.ChangePolicy
            ):
                self._check_verdict(logged)
            ledger.apply_public_entry(logged)
        ledger.end_public_round(header)
        epoch = ledger.membership.epoch
        expected = replace(
            header,
            time_ms=ledger.time_ms,
            epoch=epoch.number,
            roster_root=epoch.roster_root,
            policy_hash=epoch.policy_hash,
            dishonest_count=compute_dishonest_count(ledger.counters.reference_size),
        )
        _compare_headers(header, expected)

    def _check_verdict(self, logged: PublicEntry) -> None:
        position, is_valid = logged.position, logged.is_valid
        checks = self._list_checks(logged.entry)
        if checks:
            round_number = self._ledger.header.round + 1
            self._jobs.add_verdict(Verdict(round_number, position, is_valid, checks))
        elif is_valid != (checks is not None):
            raise VerificationError(
                f"the ledger's rules contradict {is_valid=} "
                f"for the {type(logged.entry).__name__} entry at {position=}"
            )

    def _list_checks(
        self, entry: entries.Entry | entries.RedactedEntry
    ) -> list[SignatureCheck] | None:
        if isinstance(entry, entries.RedactedAccept | entries.Redacted):
            return []
        if not isinstance(entry, entries.Settle | entries.RedactedSettle):
            return list_signature_checks(self._ledger, entry)
        draw = find_open_draw(self._ledger, entry.evidence)
        if (
            draw is None
            or not self._is_beacon_signature(draw, entry.randomness)
            or not can_settle(self._ledger, entry, draw)
        ):
            return None
        return [self._jobs.build_settlement_check(entry, draw)]

    def _is_beacon_signature(self, header: Header, signature: bytes) -> bool:
        if stored := self._ledger.tables.signatures.get(header.round):
            return stored == signature
        # A checkpoint has the header of each open commit, but only the latest signatures.
        beacon_key = self._ledger.genesis.beacon_key
        return bls.verify_signature(beacon_key, header.compute_hash(), signature)


def _decode_claimed_effects(public_round: PublicRound) -> RoundEffects:
    try:
        return decode_effects(data) if (data := public_round.effects) else RoundEffects((), ())
    except struct.error as error:
        raise VerificationError(f"the effects are malformed: {error}") from error


def _compare_headers(signed: Header, replayed: Header) -> None:
    if signed != replayed:
        names = sorted(name for name, _ in asdict(signed).items() - asdict(replayed).items())
        raise VerificationError(f"the replay gives another {', '.join(names)}")
