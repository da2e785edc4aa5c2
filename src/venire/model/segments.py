"""Segments that are read from disk, and the choice of which ones stay in memory."""

import math
import mmap
import os
import tempfile
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from xxhash import xxh3_64, xxh3_64_intdigest

from venire.errors import VenireError
from venire.model.tensors import Tensor, retain_descriptor

# A cache line.
ALIGNMENT_BYTES: Final = 64


class CorruptSegmentError(VenireError):
    """A segment's file no longer holds what was written to it."""


class Footprint(NamedTuple):
    """Upper bounds on what an engine needs."""

    # The memory that it occupies between tasks.
    fixed_bytes: int = 0
    # The largest mapped segment with its scratch memory, or 0 if the engine maps none.
    task_bytes: int = 0
    # The files of its mapped segments.
    disk_bytes: int = 0


class MappedSegment:
    """Tensors in the kernel's layout, in a file of their own.

    The layout depends on the CPU and the release, so the file has no name and ends with the
    process. It is read into an anonymous mapping, because the operating system may evict a page of
    a mapped file and read it again unverified. That mapping is permanent, so the tensors'
    addresses are too.
    """

    def __init__(self, tensors: Iterable[tuple[str, Tensor]], directory: Path | None) -> None:
        checksum, layouts = xxh3_64(), {}
        with tempfile.TemporaryFile(dir=directory) as file:
            for name, tensor in tensors:
                layouts[name] = file.tell(), tensor.dtype, tensor.shape
                for data in (tensor.data, bytes(-tensor.nbytes % ALIGNMENT_BYTES)):
                    file.write(data)
                    checksum.update(data)
            # An empty file cannot be mapped.
            checksum.update(padding := bytes(ALIGNMENT_BYTES))
            file.write(padding)
            file.flush()
            self.size_bytes = file.tell()
            self.descriptor = retain_descriptor(self, file)
        self._checksum = checksum.intdigest()
        # A further page without the advice keeps a huge page from spanning two segments.
        self._memory = mmap.mmap(-1, self.size_bytes + mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
        # The advice exists only on Linux kernels that are built with transparent huge pages.
        with suppress(AttributeError, OSError):
            self._memory.madvise(mmap.MADV_HUGEPAGE, 0, self.size_bytes)
        self.tensors: dict[str, Tensor] = {
            name: np.ndarray(shape, dtype, self._memory, offset)
            for name, (offset, dtype, shape) in layouts.items()
        }
        # The file's version when the resident pages were verified, or None if there are none.
        self._verified_version: tuple[int, int] | None = None

    def verify_pages(self) -> None:
        """Read the segment into memory and check it, unless that has been done."""
        status = os.fstat(self.descriptor)
        version = status.st_size, status.st_mtime_ns
        if version == self._verified_version:
            return
        try:
            self._read_file()
        except CorruptSegmentError:
            self.release_pages()
            raise
        self._verified_version = version

    def _read_file(self) -> None:
        memory, offset = memoryview(self._memory)[: self.size_bytes], 0
        try:
            # One call reads at most 2 GiB.
            while read_bytes := os.preadv(self.descriptor, [memory[offset:]], offset):
                offset += read_bytes
        except OSError as error:
            raise CorruptSegmentError(f"cannot read a segment: {error.strerror}") from error
        if offset != self.size_bytes or xxh3_64_intdigest(memory) != self._checksum:
            raise CorruptSegmentError(f"a segment of {self.size_bytes} bytes is corrupt on disk")

    def release_pages(self) -> None:
        self._verified_version = None
        self._memory.madvise(mmap.MADV_DONTNEED)


class StoredTable:
    """A table in a file without a name. A text needs few of its rows, so it is never mapped."""

    def __init__(self, table: Tensor, directory: Path | None) -> None:
        self._dtype, self._row_size_bytes = table.dtype, table[0].nbytes
        self._checksums = np.array([xxh3_64_intdigest(row.data) for row in table], np.uint64)
        with tempfile.TemporaryFile(dir=directory) as file:
            file.write(table.data)
            self.descriptor = retain_descriptor(self, file)

    def __getitem__(self, indices: Tensor) -> Tensor:
        read_row = partial(os.pread, self.descriptor, self._row_size_bytes)
        try:
            rows = list(map(read_row, (indices * self._row_size_bytes).tolist()))
        except OSError as error:
            raise CorruptSegmentError(f"cannot read a row of a table: {error.strerror}") from error
        if list(map(xxh3_64_intdigest, rows)) != self._checksums[indices].tolist():
            raise CorruptSegmentError("a row of a table is corrupt on disk")
        return np.frombuffer(b"".join(rows), self._dtype).reshape(len(rows), -1)


class SegmentCache:
    """Keeps the most recently used segments of any engines resident. One runs at a time."""

    def __init__(self, capacity_bytes: float = math.inf) -> None:
        """A segment that exceeds `capacity_bytes` still runs, as the only resident one."""
        self.capacity_bytes = capacity_bytes
        self._lock = threading.Lock()
        # The size of each resident segment, starting with the least recently used.
        self._sizes: WeakKeyDictionary[MappedSegment, int] = WeakKeyDictionary()

    @contextmanager
    def load_segment(self, segment: MappedSegment, scratch_bytes: int) -> Iterator[None]:
        """Raise CorruptSegmentError unless the body will see the right weights."""
        with self._lock:
            self._sizes.pop(segment, None)
            self._trim_segments(self.capacity_bytes - segment.size_bytes - scratch_bytes)
            segment.verify_pages()
            self._sizes[segment] = segment.size_bytes
            yield

    def release_segments(self) -> None:
        with self._lock:
            self._trim_segments(0)

    def _trim_segments(self, max_size_bytes: float) -> None:
        while max_size_bytes < math.inf and sum(self._sizes.values()) > max(max_size_bytes, 0):
            if (segment := next(iter(self._sizes), None)) is None:
                break
            del self._sizes[segment]
            segment.release_pages()
