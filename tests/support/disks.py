"""Damages and inspects the files of running processes."""

from contextlib import suppress

import psutil


def flip_byte(path):
    with path.open("r+b") as file:
        offset = file.seek(path.stat().st_size // 4)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


def read_all_files(directory):
    while True:
        with suppress(FileNotFoundError):  # A compaction has replaced a file.
            return b"".join(
                [path.read_bytes() for path in directory.rglob("*") if not path.is_dir()]
            )


def read_written_size_bytes():
    """Return what this process has passed to write calls so far."""
    return psutil.Process().io_counters().write_chars


async def move_all_payloads(store):
    while await store.move_payloads():
        pass
    await store.purge_in_thread()
