import pytest
import zstandard

from venire.protocol.messages import MAX_TASK_SIZE_BYTES, Claim, CompressedTask, Task
from venire.transport.compression import (
    compress_claim,
    compress_task,
    decode_claim_outputs,
    decompress_task,
)
from venire.transport.messaging import PeerError

TASK = Task(
    task_id=1,
    sent_ms=2.0,
    ttl_ms=3,
    model_id=bytes(32),
    segment_index=1,
    draw=None,
    keyed_salts=(bytes(64),),
    inputs=(bytes(range(48)) * 32,),
)


def test_task_survives_compression():
    message = compress_task(TASK)
    assert len(message.data) < len(TASK.inputs[0])
    assert decompress_task(message) == TASK


@pytest.mark.parametrize(
    ("data", "expected_error"),
    [
        pytest.param(b"", "malformed", id="empty"),
        pytest.param(compress_task(TASK).data[:-1], "malformed", id="truncated"),
        pytest.param(zstandard.compress(b"text"), "malformed", id="not_a_task"),
        pytest.param(zstandard.compress(bytes(MAX_TASK_SIZE_BYTES + 1)), "at most", id="large"),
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


@pytest.mark.parametrize("size_difference", [-1, 0, 1])
def test_compressed_claim_is_read_only_within_the_size_limit(size_difference):
    claim = compress_claim(Claim(1, TASK.inputs[0], bytes(48)))
    assert len(claim.outputs) < len(TASK.inputs[0])
    outputs = decode_claim_outputs(
        claim, request_count=1, max_size_bytes=len(TASK.inputs[0]) + size_difference
    )
    assert outputs == (None if size_difference < 0 else (TASK.inputs[0],))


@pytest.mark.parametrize("sizes", [(), (5,), (1, 3), (3, 3), (1, 1, 3)])
def test_claim_whose_sizes_do_not_fit_has_no_outputs(sizes):
    claim = Claim(1, b"abcde", bytes(48), output_sizes=sizes)
    assert decode_claim_outputs(claim, request_count=2, max_size_bytes=64) is None


@pytest.mark.parametrize("outputs", [b"", bytes(64), zstandard.compress(bytes(64))[:-1]])
def test_malformed_compressed_claim_has_no_outputs(outputs):
    claim = Claim(1, outputs, bytes(48), is_compressed=True)
    assert decode_claim_outputs(claim, request_count=1, max_size_bytes=64) is None
