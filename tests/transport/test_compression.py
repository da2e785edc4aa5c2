import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from venire.protocol.messages import MAX_TASK_SIZE_BYTES, Claim, Task
from venire.transport.compression import (
    compress_claim,
    compress_inputs,
    decode_claim_outputs,
    decode_task,
    decompress_inputs,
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


ENCODED_TASK = msgspec.msgpack.encode(TASK)


@pytest.mark.parametrize("inputs", [TASK.inputs * 3, (b"", *TASK.inputs, b"text")])
def test_inputs_survive_compression(inputs):
    task = compress_inputs(replace(TASK, inputs=inputs))
    assert len(msgspec.msgpack.encode(task)) < len(TASK.inputs[0])
    assert tuple(decompress_inputs(task)) == inputs


def test_message_that_fits_one_packet_is_not_compressed():
    task, claim = replace(TASK, inputs=(bytes(500),)), Claim(1, bytes(500), bytes(48))
    assert (compress_inputs(task), compress_claim(claim)) == (task, claim)


def test_task_of_link_version_3_is_read():
    data = msgspec.msgpack.encode(msgspec.msgpack.decode(ENCODED_TASK)[:13])
    assert decode_task(zstandard.compress(data), is_compressed=True) == TASK


@pytest.mark.parametrize("sizes", [(1535,), (1537,), (1536, 1536)])
def test_inputs_whose_sizes_do_not_fit_are_rejected(sizes):
    with pytest.raises(PeerError, match="hold 1536 bytes"):
        decompress_inputs(replace(compress_inputs(TASK), input_sizes=sizes))


@pytest.mark.parametrize(
    ("data", "expected_error"),
    [
        pytest.param(b"", "malformed", id="empty"),
        pytest.param(zstandard.compress(ENCODED_TASK)[:-1], "malformed", id="truncated"),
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
        decode_task(data, is_compressed=True)
    with pytest.raises(PeerError):
        decompress_inputs(replace(TASK, input_sizes=(1536,), compressed_inputs=data))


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
