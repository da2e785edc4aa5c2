import pytest

from venire.log.buffer import LogContinuityError, RecordBuffer
from venire.log.interface import LogRecord


@pytest.mark.parametrize("position", [4, 5, 7])
async def test_repeated_reordered_or_skipped_record_is_not_delivered(position):
    buffer = RecordBuffer(after_position=4)
    buffer.add_record(LogRecord(5, b"first"), previous_position=4)
    with pytest.raises(LogContinuityError):
        buffer.add_record(LogRecord(position, b"invalid"), previous_position=position - 1)
    buffer.add_record(LogRecord(6, b"second"), previous_position=5)
    assert await buffer.take_records() == [LogRecord(5, b"first"), LogRecord(6, b"second")]
