import pytest
import zstandard

from venire.protocol.messages import MAX_MESSAGE_SIZE_BYTES, CompressedTask, Task
from venire.transport.compression import compress_task, decompress_task
from venire.transport.messaging import PeerError

TASK = Task(
    task_id=1,
    sent_ms=2.0,
    ttl_ms=3,
    model_id=bytes(32),
    segment_index=1,
    draw=None,
    keyed_salts=(bytes(64),),
    inputs=bytes(range(48)) * 32,
)


def test_task_survives_compression():
    message = compress_task(TASK)
    assert len(message.data) < len(TASK.inputs)
    assert decompress_task(message) == TASK


@pytest.mark.parametrize(
    ("data", "expected_error"),
    [
        pytest.param(b"", "malformed", id="empty"),
        pytest.param(compress_task(TASK).data[:-1], "malformed", id="truncated"),
        pytest.param(zstandard.compress(b"text"), "malformed", id="not_a_task"),
        pytest.param(zstandard.compress(bytes(MAX_MESSAGE_SIZE_BYTES + 1)), "at most", id="large"),
        pytest.param(
            zstandard.ZstdCompressor(write_content_size=False).compress(b"text"),
            "at most",
            id="undeclared_size",
        ),
    ],
)
def test_invalid_compressed_task_is_rejected(data, expected_error):
    with pytest.raises(PeerError, match=expected_error):
        decompress_task(CompressedTask(data))
