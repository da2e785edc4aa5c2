import pytest

from tests.support.batches import PAYLOAD, ManualBatch
from tests.support.signed_log import create_log
from venire.log.messages import MAX_WRITE_RECORD_COUNT, Append, WriteId
from venire.protocol.entries import Sync, encode_record


def test_write_holds_fewer_settlements_than_cheap_entries():
    batch, write_id = ManualBatch(create_log()), WriteId(b"", 0)
    assert batch.commit()
    settlement = encode_record(batch.build_settle(), PAYLOAD)
    Append(0, write_id, [encode_record(Sync(bytes(32)))] * MAX_WRITE_RECORD_COUNT)
    Append(0, write_id, [settlement] * 13)
    with pytest.raises(ValueError, match="cost=104"):
        Append(0, write_id, [settlement] * 14)
