"""Audits an export in parts, and keeps the state after the latest part that has passed.

Each part works on a copy of that state, which replaces it only once every check has ended. The
state counts only while the export holds the same records, so the verdict is that of a whole audit.
"""

import shutil
import time
from collections.abc import Callable, Iterator
from importlib.metadata import version
from pathlib import Path
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from venire.analysis.audit.page_digests import PageDigest, confirm_digests, extend_digests
from venire.analysis.audit.replay import AuditReport, audit_log
from venire.client import public_log
from venire.client.public_log import EPOCHS, ROUNDS
from venire.errors import VenireError
from venire.files import read_json, sync_directory, write_json
from venire.ledger.rocks import link_store, lock_directory
from venire.ledger.store_errors import CorruptStoreError
from venire.protocol.encoding import hash_fields
from venire.protocol.entries import PublicRound
from venire.protocol.errors import VerificationError
from venire.protocol.policy import Genesis

# Starting a part's processes and ending its jobs take about 2 s.
_PART_DURATION_S: Final = 60.0
_PROGRESS_NAME: Final = "audit-progress.json"
_PART_PREFIX: Final = "audit-part-"


class AuditStateError(VenireError):
    """The directory of an audit's state cannot be used."""


class _Progress(Struct, frozen=True):
    release: str
    network_id: bytes
    checkpoint_hash: bytes = b""
    part_number: int = 0
    round_digests: list[PageDigest] = []
    epoch_digests: list[PageDigest] = []

    def get_last_round(self) -> int:
        return self.round_digests[-1].last_number if self.round_digests else 0


def audit_export(
    log_directory: Path,
    genesis: Genesis,
    state_directory: Path,
    *,
    process_count: int,
    report_round: Callable[[int], None],
) -> tuple[AuditReport, int]:
    """Return the report, and the number of rounds that an earlier audit has checked."""
    if state_directory.resolve().is_relative_to(log_directory.resolve()):
        raise AuditStateError(f"{state_directory} must lie outside the export, which is untrusted")
    manifest = public_log.read_manifest(log_directory)
    last_round, checkpoint_parts = manifest.round, public_log.read_checkpoint(log_directory)

    def iterate_part(first_round: int) -> Iterator[PublicRound]:
        end_time_s = time.monotonic() + _PART_DURATION_S
        for public_round in public_log.iterate_rounds(log_directory, first_round=first_round):
            yield public_round
            report_round(public_round.header.round)
            if time.monotonic() >= end_time_s:
                return

    with lock_directory(state_directory):
        progress = _read_progress(state_directory, log_directory, genesis, last_round)
        earlier_round_count = progress.get_last_round()
        while True:
            directory = _copy_state(state_directory, progress)
            try:
                report = audit_log(
                    genesis,
                    iterate_part(progress.get_last_round() + 1),
                    public_log.create_epoch_loader(log_directory),
                    process_count=process_count,
                    state_directory=directory,
                    checkpoint_parts=checkpoint_parts,
                )
                header = report.last_header
                next_progress = replace(
                    progress,
                    part_number=progress.part_number + 1,
                    round_digests=extend_digests(
                        progress.round_digests,
                        log_directory,
                        ROUNDS,
                        header.round,
                        first_number=manifest.checkpoint_round + 1,
                    ),
                    epoch_digests=extend_digests(
                        progress.epoch_digests, log_directory, EPOCHS, header.epoch
                    ),
                )
                sync_directory(directory)
                write_json(state_directory / _PROGRESS_NAME, next_progress)
                progress = next_progress
            except CorruptStoreError as error:
                raise AuditStateError(f"delete {state_directory} to start over: {error}") from error
            except VerificationError:
                _delete_other_parts(state_directory, progress)
                raise
            _delete_other_parts(state_directory, progress)
            if header.round >= last_round:
                return report, earlier_round_count


def _read_progress(
    state_directory: Path, log_directory: Path, genesis: Genesis, last_round: int
) -> _Progress:
    """Start over if the state is from another release or network, or from other records."""
    parts = public_log.read_checkpoint(log_directory)
    checkpoint_hash = hash_fields("audit-checkpoint", tuple(parts))
    initial = _Progress(version("venire"), genesis.compute_network_id(), checkpoint_hash)
    if not (path := state_directory / _PROGRESS_NAME).exists():
        return initial
    saved = read_json(path, _Progress)
    if (
        (saved.release, saved.network_id) == (initial.release, initial.network_id)
        and saved.checkpoint_hash == checkpoint_hash
        and saved.get_last_round() <= last_round
        and (round_digests := confirm_digests(saved.round_digests, log_directory, ROUNDS))
        and (epoch_digests := confirm_digests(saved.epoch_digests, log_directory, EPOCHS))
    ):
        return replace(saved, round_digests=round_digests, epoch_digests=epoch_digests)
    # The saved part remains until a new one has passed.
    return replace(initial, part_number=saved.part_number)


def _copy_state(state_directory: Path, progress: _Progress) -> Path:
    _delete_other_parts(state_directory, progress)
    directory = state_directory / f"{_PART_PREFIX}{progress.part_number + 1}"
    if progress.get_last_round():
        link_store(state_directory / f"{_PART_PREFIX}{progress.part_number}", directory)
    return directory


def _delete_other_parts(state_directory: Path, progress: _Progress) -> None:
    for path in state_directory.glob(f"{_PART_PREFIX}*"):
        if path.name != f"{_PART_PREFIX}{progress.part_number}":
            shutil.rmtree(path)
