"""The directory format of an exported public log. Its content is untrusted.

manifest.json         the version, the network, and the last round and epoch
rounds/<N>.jsonl      rounds from N, one per line
checkpoint.jsonl      the state before the first round, if the earlier ones were pruned
epochs/<N>.jsonl      epoch records from the checkpoint N, one per line
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Final, Generic, Literal, TypeVar

import msgspec

from venire.protocol.api import MAX_LOG_PAGE_SIZE, CheckpointPart
from venire.protocol.encoding import Hash, Record, Uint
from venire.protocol.entries import PublicRound
from venire.protocol.epochs import CHECKPOINT_INTERVAL, EpochRecord
from venire.protocol.errors import VerificationError
from venire.protocol.policy import decode_genesis
from venire.protocol.strict_json import decode_strict_json
from venire.protocol.verifier import Verifier

Value = TypeVar("Value")

MANIFEST_NAME: Final = "manifest.json"
CHECKPOINT_NAME: Final = "checkpoint.jsonl"


class PublicLogError(VerificationError):
    """An exported log is missing, malformed or from another network."""


class LogManifest(Record, frozen=True, kw_only=True, omit_defaults=True):
    version: Literal[1]
    network_id: Hash
    round: Uint  # 0 if no round has been exported.
    epoch: Uint  # `venire export --for` adds records beyond it.
    # Whether the export covered every reply that any gateway had given when it started.
    is_current: bool
    # Whether an auditor's key was used.
    has_request_keys: bool = False
    # The gateways had pruned the rounds through this one.
    checkpoint_round: Uint = 0


def format_page_name(page_start: int) -> str:
    return f"{page_start:012d}.jsonl"


@dataclass(frozen=True)
class Series(Generic[Value]):
    """Consecutively numbered records, stored in files of `page_size` lines."""

    name: str
    record_type: type[Value]
    get_number: Callable[[Value], int]
    first_number: int
    page_size: int

    def iterate_pages(self, last_number: int, *, from_number: int = 0) -> Iterator[range]:
        """Begin with the page that holds `from_number`."""
        skipped_count = max(from_number - self.first_number, 0) // self.page_size * self.page_size
        for start in range(self.first_number + skipped_count, last_number + 1, self.page_size):
            yield range(start, min(start + self.page_size, last_number + 1))

    def get_page_path(self, log_directory: Path, page_start: int) -> Path:
        return log_directory / self.name / format_page_name(page_start)

    def decode_record(self, line: bytes, number: int, source: object) -> Value:
        """Decode the record that must have `number`. `source` names its origin in errors."""
        record = _decode_json(line, self.record_type, source)
        if (found := self.get_number(record)) != number:
            raise PublicLogError(f"{source} has record {found} of {self.name}, expected {number}")
        return record


ROUNDS: Final = Series("rounds", PublicRound, lambda row: row.header.round, 1, MAX_LOG_PAGE_SIZE)
EPOCHS: Final = Series("epochs", EpochRecord, lambda row: row.epoch, 0, CHECKPOINT_INTERVAL)


def read_page(page_path: Path) -> list[bytes]:
    """Return the lines of a page, or none if its file does not exist."""
    lines = page_path.read_bytes().split(b"\n") if page_path.exists() else []
    return [line for line in lines if line and not line.isspace()]


def read_manifest(log_directory: Path) -> LogManifest:
    path = log_directory / MANIFEST_NAME
    if not path.is_file():
        raise PublicLogError(f"{log_directory} has no {MANIFEST_NAME}; run `venire export`")
    return _decode_json(path.read_bytes(), LogManifest, path)


def iterate_rounds(log_directory: Path, *, first_round: int = 1) -> Iterator[PublicRound]:
    """Yield every round through the manifest's, without verifying signatures or hashes."""
    manifest = read_manifest(log_directory)
    last_round, first_round = manifest.round, max(first_round, manifest.checkpoint_round + 1)
    for numbers in ROUNDS.iterate_pages(last_round, from_number=first_round):
        path = ROUNDS.get_page_path(log_directory, numbers.start)
        lines = read_page(path)
        if len(lines) < len(numbers):
            raise PublicLogError(f"{path} is truncated; delete it and export the log again")
        for number, line in zip(numbers, lines, strict=False):
            if number >= first_round:
                yield ROUNDS.decode_record(line, number, path)


def read_checkpoint(log_directory: Path) -> list[bytes]:
    """Return the data of each part, or none if the export starts at round 1."""
    if not read_manifest(log_directory).checkpoint_round:
        return []
    if not (lines := read_page(path := log_directory / CHECKPOINT_NAME)):
        raise PublicLogError(f"{path} is missing; export the log into a new directory")
    return [_decode_json(line, CheckpointPart, path).data for line in lines]


def create_epoch_loader(log_directory: Path) -> Callable[[int], EpochRecord | None]:
    """Return a function that reads one epoch record, opening only the file that holds it."""
    read_cached_page = lru_cache(maxsize=4)(read_page)

    def load_record(epoch: int) -> EpochRecord | None:
        index = epoch % EPOCHS.page_size
        path = EPOCHS.get_page_path(log_directory, epoch - index)
        lines = read_cached_page(path)
        return EPOCHS.decode_record(lines[index], epoch, path) if index < len(lines) else None

    return load_record


def load_verifier(log_directory: Path, genesis_path: Path) -> Verifier:
    genesis = decode_genesis(genesis_path.read_bytes())
    network_id, expected_id = read_manifest(log_directory).network_id, genesis.compute_network_id()
    if network_id != expected_id:
        raise PublicLogError(
            f"the log in {log_directory} is from network {network_id.hex()}, "
            f"but the genesis file is for network {expected_id.hex()}"
        )
    return Verifier(genesis, create_epoch_loader(log_directory))


def load_model_names(verifier: Verifier, log_directory: Path) -> None:
    """Add the names of the export's last round. An export without that round has none."""
    last_round = read_manifest(log_directory).round
    index = (last_round - ROUNDS.first_number) % ROUNDS.page_size
    path = ROUNDS.get_page_path(log_directory, last_round - index)
    for line in read_page(path)[index : index + 1]:
        latest = ROUNDS.decode_record(line, last_round, path)
        verifier.add_model_names(latest.header, latest.signature)


def _decode_json(data: bytes, value_type: type[Value], source: object) -> Value:
    try:
        text = data.decode("utf-8-sig")
        if value_type is PublicRound:  # Most of an export's bytes, and no input of a verifier.
            return msgspec.json.decode(text, type=value_type)
        return decode_strict_json(text, type=value_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise PublicLogError(f"malformed {value_type.__name__} in {source}: {error}") from error
