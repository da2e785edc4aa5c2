"""An encoder's segments are mapped one at a time, and never computed on when corrupt."""

import errno
import mmap
import os
import tracemalloc
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.model.samples import generate_encoder
from venire.model.engine import Engine
from venire.model.kernels.backends import list_supported_backends
from venire.model.reference import ReferenceEngine
from venire.model.segments import CorruptSegmentError, SegmentCache
from venire.model.weights import InvalidModelError, build_encoder_model, load_model, save_model
from venire.protocol.limits import SEGMENT_COUNT

ACTIVATION = bytes(4 * 259)


@pytest.fixture(scope="module")
def encoder():
    return generate_encoder("typical", layer_count=12, channel_count=256, hidden_channel_count=1024)


def list_segments(engine):
    return engine._network._segments


def list_resident_indices(engine):
    """Ask the operating system which segments have pages in this process."""

    def has_present_page(segment):
        address = next(iter(segment.tensors.values())).ctypes.data
        with Path("/proc/self/pagemap").open("rb", buffering=0) as file:
            file.seek(address // mmap.PAGESIZE * 8)
            entries = memoryview(file.read(segment.size_bytes // mmap.PAGESIZE * 8)).cast("Q")
        return any(entry >> 63 for entry in entries)

    return [index for index, item in enumerate(list_segments(engine)) if has_present_page(item)]


def test_least_recently_used_segment_of_any_engine_is_released(encoder):
    cache = SegmentCache()
    engines = first, second = Engine(encoder, cache=cache), Engine(encoder, cache=cache)
    cache.capacity_bytes = first.footprint.task_bytes + list_segments(first)[1].size_bytes
    for engine, index, expected in [
        (first, 1, [[1], []]),
        (first, 2, [[1, 2], []]),
        (first, 1, [[1, 2], []]),
        (second, 3, [[1], [3]]),
        (first, 2, [[2], [3]]),
    ]:
        engine.run_segment(index, [ACTIVATION])
        assert list(map(list_resident_indices, engines)) == expected


@pytest.mark.parametrize("backend", list_supported_backends()[::2], ids=lambda item: item.name)
def test_footprint_bounds_the_segments_within_a_tenth(encoder, backend):
    engine = Engine(encoder, backend, cache=SegmentCache(0))
    sizes = [segment.size_bytes for segment in list_segments(engine)]
    assert sum(sizes) <= engine.footprint.disk_bytes < 1.1 * sum(sizes)
    assert max(sizes) < engine.footprint.task_bytes
    assert engine.compute_outputs(["a b"]) == ReferenceEngine(encoder).compute_outputs(["a b"])
    assert list_resident_indices(engine) == [SEGMENT_COUNT - 1]


@pytest.mark.parametrize("is_resident", [False, True])
@pytest.mark.parametrize(
    "corrupt_file",
    [lambda descriptor: os.pwrite(descriptor, b"data", 70_000), lambda item: os.ftruncate(item, 9)],
    ids=["overwritten", "truncated"],
)
def test_corrupt_segment_gives_no_output(encoder, corrupt_file, is_resident):
    engine = Engine(encoder)
    descriptor = list_segments(engine)[2].descriptor
    os.utime(descriptor, (0, 0))  # The clock of the file system may not tick before the change.
    engine.run_segment(2 if is_resident else 1, [ACTIVATION])
    corrupt_file(descriptor)
    for _ in range(2):
        with pytest.raises(CorruptSegmentError):
            engine.run_segment(2, [ACTIVATION])


def test_corrupt_word_embedding_gives_no_output(encoder):
    engine = Engine(encoder)
    os.pwrite(engine._network._weights.tensors["words"].descriptor, b"data", 3 * 256)
    assert engine.compute_outputs(["b"]) == ReferenceEngine(encoder).compute_outputs(["b"])
    with pytest.raises(CorruptSegmentError):
        engine.compute_outputs(["a"])


def test_disk_cannot_change_a_verified_segment(encoder):
    engine = Engine(encoder)
    descriptor = list_segments(engine)[2].descriptor
    os.utime(descriptor, (0, 0))
    expected = engine.run_segment(2, [ACTIVATION])
    # A faulty disk returns other bytes without a change of the file's metadata.
    os.pwrite(descriptor, bytes(os.fstat(descriptor).st_size), 0)
    os.utime(descriptor, (0, 0))
    assert engine.run_segment(2, [ACTIVATION]) == expected
    list_segments(engine)[2].release_pages()
    with pytest.raises(CorruptSegmentError):
        engine.run_segment(2, [ACTIVATION])


def test_unreadable_segment_gives_no_output(encoder, monkeypatch):
    def fail_read(*arguments):
        raise OSError(errno.EIO, "Input/output error")

    engine = Engine(encoder)
    monkeypatch.setattr(os, "preadv", fail_read)
    with pytest.raises(CorruptSegmentError, match="Input/output error"):
        engine.run_segment(2, [ACTIVATION])


def test_file_that_changes_after_its_validation_is_not_packed(encoder, tmp_path):
    save_model(encoder, path := tmp_path / "encoder.model")
    model = load_model(path)
    with path.open("r+b") as file:
        file.seek(1_000_000)
        file.write(b"data")
    with pytest.raises(InvalidModelError, match="has changed"):
        Engine(model)


def test_saving_loading_and_packing_take_about_the_memory_of_one_segment(encoder, tmp_path):
    Engine(encoder)  # Compiles the kernel.
    tracemalloc.start()
    save_model(encoder, tmp_path / "encoder.model")
    Engine(load_model(tmp_path / "encoder.model"))
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 1.5 * encoder.outline.file_size_bytes / SEGMENT_COUNT


def test_model_above_8_gib_is_refused_before_any_tensor_is_read(encoder):
    description = encoder.outline.description
    config = replace(
        description.config, layer_count=1000, channel_count=1024, hidden_channel_count=4096
    )
    with pytest.raises(InvalidModelError, match=r"\d+ bytes exceeds the limit of 8589934592"):
        build_encoder_model(
            replace(description, config=config),
            (),
            (),
            output_kind="embedding",
            min_confidence_percent=80,
        )
