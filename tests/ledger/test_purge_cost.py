from contextlib import closing
from itertools import islice
from unittest.mock import patch

from tests.support.disks import read_written_size_bytes
from venire.ledger.rocks import RocksStore

PAYLOAD_SIZE_BYTES = 64 * 1024


async def test_deletion_rewrites_at_most_a_mebibyte(tmp_path):
    """At that cost, 1,000 scattered deletions would fit into 60 s on a disk that writes 50 MB/s."""
    with closing(RocksStore(tmp_path)) as store:
        store.write({b"y" + index.to_bytes(8): bytes(PAYLOAD_SIZE_BYTES) for index in range(160)})
        await store.purge_in_thread()
        start_size_bytes = read_written_size_bytes()
        store.write({b"y" + (80).to_bytes(8): None})
        await store.purge_in_thread()
        assert read_written_size_bytes() - start_size_bytes <= 2**20


async def test_purges_leave_few_small_files(tmp_path):
    keys = [b"y" + index.to_bytes(8) for index in range(128)]
    with closing(RocksStore(tmp_path)) as store:
        for kept_key, erased_key in zip(keys[::2], keys[1::2], strict=True):
            store.write({kept_key: b"kept", erased_key: b"erased text"})
            store.write({erased_key: None})
            await store.purge_in_thread()
        assert list(store.scan(b"y", b"z")) == [(key, b"kept") for key in keys[::2]]
    contents = [path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()]
    assert sum(b"kept" in content for content in contents) == 1
    assert len(list(tmp_path.glob("*.sst"))) <= 16
    assert not any(b"erased text" in content for content in contents)


async def test_purge_lists_no_files(tmp_path):
    """rocksdict holds the GIL for that, which takes a second per 500,000 files."""
    with closing(RocksStore(tmp_path)) as store:
        store.write({b"y1": b"text"})
        with patch.object(store, "_database", wraps=store._database) as database:
            await store.purge_in_thread()
            assert database.flush_wal.called and not database.live_files.called


def test_checksum_scan_resumes_after_a_restart(tmp_path):
    """Each row fills a step."""
    with closing(RocksStore(tmp_path)) as store:
        store.write({bytes([code, index]): bytes(2**20) for code in b"eoyz" for index in range(5)})
        step_count = len(list(store.verify_checksums()))
        assert len(list(islice(store.verify_checksums(), 17))) == 17
    with closing(RocksStore(tmp_path)) as store:
        step_counts = [len(list(store.verify_checksums())) for _ in range(2)]
    assert step_counts == [step_count - 16, step_count] == [4, 20]
