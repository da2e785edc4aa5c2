import asyncio

from tests.log.harness import LogCluster
from tests.support.batches import PAYLOAD, ManualBatch
from tests.support.signed_log import create_log
from venire.protocol.entries import Sync, encode_record


async def test_write_holds_fewer_settlements_than_cheap_entries(tmp_path, monkeypatch):
    async def record_write(write_id, records, deadline_s):
        record_counts.append(len(records))

    batch, record_counts = ManualBatch(create_log()), []
    assert batch.commit()
    settlement, sync = encode_record(batch.build_settle(), PAYLOAD), encode_record(Sync(bytes(32)))
    async with LogCluster(tmp_path, "embedded") as cluster:
        monkeypatch.setattr(cluster.log, "_send_write", record_write)
        for data, expected_count in ((b"", 64), (sync, 12), (settlement, 8)):
            record_counts.clear()
            await asyncio.gather(*map(cluster.log.append, [data] * 100))
            assert (max(record_counts), sum(record_counts)) == (expected_count, 100)
