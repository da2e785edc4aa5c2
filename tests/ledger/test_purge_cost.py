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
