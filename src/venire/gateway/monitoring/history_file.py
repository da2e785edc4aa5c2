"""Keeps the traffic samples across restarts. They are expendable, so no disk error is fatal."""

import logging
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec

from venire.files import write_file_atomically
from venire.gateway.monitoring.overview import HISTORY_SAMPLE_COUNT, Traffic

_FILE_NAME: Final = "traffic-v1.jsonl"

logger = logging.getLogger(__name__)


class HistoryFile:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / _FILE_NAME
        # At 0, the file is rewritten, which drops old samples and a line that a crash truncated.
        self._remaining_append_count = 0

    def read_samples(self) -> list[Traffic]:
        samples = []
        with suppress(OSError):
            for line in self._path.read_bytes().splitlines():
                with suppress(msgspec.DecodeError, UnicodeError):
                    samples.append(msgspec.json.decode(line, type=Traffic))
        return samples

    def store_last_sample(self, encoded_samples: Sequence[bytes]) -> None:
        try:
            if self._remaining_append_count:
                with self._path.open("ab") as file:
                    file.write(encoded_samples[-1] + b"\n")
            else:
                write_file_atomically(self._path, b"\n".join(encoded_samples) + b"\n")
        except OSError as error:
            logger.warning("cannot store the traffic history", extra={"error": str(error)})
            self._remaining_append_count = 0
        else:
            self._remaining_append_count = (self._remaining_append_count - 1) % HISTORY_SAMPLE_COUNT
