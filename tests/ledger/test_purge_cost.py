from contextlib import closing

import pytest

from venire.ledger.rocks import RocksStore

PAYLOAD_SIZE_BYTES = 64 * 1024


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="each deletion rewrites a table file, so scattered ones miss the erasure deadline",
)
async def test_deletion_rewrites_at_most_a_mebibyte(tmp_path):
    """At that cost, 1,000 scattered deletions would fit into 60 s on a disk that writes 50 MB/s."""
    with closing(RocksStore(tmp_path)) as store:
        store.write({b"y" + index.to_bytes(8): bytes(PAYLOAD_SIZE_BYTES) for index in range(160)})
        await store.purge_in_thread()
        old_paths = set(tmp_path.glob("*.sst"))
        store.write({b"y" + (80).to_bytes(8): None})
        await store.purge_in_thread()
        new_paths = set(tmp_path.glob("*.sst")) - old_paths
        assert sum(path.stat().st_size for path in new_paths) <= 2**20


async def test_purges_leave_few_small_files(tmp_path):
    keys = [b"y" + index.to_bytes(8) for index in range(128)]
    with closing(RocksStore(tmp_path)) as store:
        for kept_key, erased_key in zip(keys[::2], keys[1::2], strict=True):
            store.write({kept_key: b"kept", erased_key: b"erased text"})
            store.write({erased_key: None})
            await store.purge_in_thread()
        assert list(store.scan(b"y", b"z")) == [(key, b"kept") for key in keys[::2]]
    contents = [path.read_bytes() for path in tmp_path.glob("*.sst")]
    assert sum(b"kept" in content for content in contents) <= 16
    assert not any(b"erased text" in content for content in contents)
