"""Lets an interrupted job continue without verifying and matching its output again.

A checkpoint states that the output's first bytes are this job's verified, certified replies to the
first records, in order. Its HMAC covers those bytes, the network and the requested model, so any
change makes the job verify the whole output. See journal/file-jobs.md.
"""

import hmac
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from venire.client.file_job.output import OutputFile
from venire.files import InvalidFileError, read_json

# Every version of the file has this size, so that one write replaces it.
_FILE_SIZE_BYTES: Final = 2048


class Checkpoint(NamedTuple):
    id_prefix: str
    input_digest: bytes
    reply_count: int
    too_long_count: int
    # At most two, because only a single one is pinned.
    model_ids: list[bytes]


class _Entry(NamedTuple):
    checkpoint: Checkpoint
    output_size_bytes: int
    tag: bytes


class CheckpointFile:
    """It is written before each append, and has the states before and after that append."""

    def __init__(
        self, output: OutputFile, compute_tag: Callable[[bytes], bytes], model: str | None
    ) -> None:
        self._output = output
        self._compute_tag = compute_tag
        self._model = model
        self._entries: list[_Entry] = []
        self.path: Path = output.get_sibling_path("checkpoint")

    def load_checkpoint(self) -> Checkpoint | None:
        """Return the checkpoint of the whole output, less the append that a kill has cut off."""
        entries: list[_Entry] = []
        with suppress(InvalidFileError):
            entries = read_json(self.path, list[_Entry])
        size_bytes = self._output.get_size_bytes()
        complete_entries = [item for item in entries if item.output_size_bytes <= size_bytes]
        if not complete_entries or size_bytes > entries[-1].output_size_bytes:
            return None
        checkpoint, intact_size_bytes, tag = complete_entries[-1]
        self._output.hash_content(intact_size_bytes)
        if not hmac.compare_digest(self._create_entry(checkpoint, b"").tag, tag):
            return None
        self._entries = complete_entries[-1:]
        self._output.accept_hashed_content(checkpoint.reply_count)
        return checkpoint

    def save_checkpoint(self, checkpoint: Checkpoint, next_block: bytes) -> None:
        """`checkpoint` holds once `next_block` is appended. A power failure may lose the file."""
        self._entries = [*self._entries[-1:], self._create_entry(checkpoint, next_block)]
        descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.write(descriptor, msgspec.json.encode(self._entries).ljust(_FILE_SIZE_BYTES))
        finally:
            os.close(descriptor)

    def _create_entry(self, checkpoint: Checkpoint, next_block: bytes) -> _Entry:
        size_bytes, digest = self._output.predict_digest(next_block)
        message = msgspec.json.encode(["file job", self._model, checkpoint, digest])
        return _Entry(checkpoint, size_bytes, self._compute_tag(message))
