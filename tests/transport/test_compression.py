from random import Random

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from venire.node.decompression import decode_rice, decompress_inputs
from venire.protocol.messages import MAX_TASK_SIZE_BYTES, Claim, Task
from venire.transport.compression import (
    compress_claim,
    compress_inputs,
    decode_claim_outputs,
    decode_task,
    encode_rice,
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


def generate_values(random, count, deviation):
    return bytes(round(random.gauss(0, deviation)) % 256 for _ in range(count))


def test_rice_code_has_the_documented_format():
    # The folded values are 0x00, 0x01, 0x28 and 0x1F, with the unary codes 1, 1, 001 and 01.
    values, code = bytes([0, 255, 20, 240]), bytes([0x80, 0xF1, 0b1010011])
    assert (encode_rice(values), decode_rice(code, 4)) == (code, values)


@pytest.mark.parametrize(("deviation", "is_rice_coded"), [(2, False), (11, True), (40, False)])
def test_activations_are_rice_coded_if_that_is_small(deviation, is_rice_coded):
    random = Random(0)
    inputs = [generate_values(random, 1536, deviation) for _ in range(3)]
    inputs[1] = bytes(range(256)) * is_rice_coded + inputs[1][256 * is_rice_coded :]
    task = compress_inputs(replace(TASK, input_segment_index=1, inputs=tuple(inputs)))
    assert task.is_rice_coded == is_rice_coded
    assert len(task.compressed_inputs) <= 1.1 * len(zstandard.compress(b"".join(inputs), 1))
    assert list(decompress_inputs(task)) == inputs


def test_rice_code_with_another_number_of_values_is_rejected():
    random = Random(0)
    for size_bytes in range(200, 260, 2):
        code = encode_rice(values := generate_values(random, size_bytes, 11))
        assert decode_rice(code, size_bytes) == values
        for data, count in (
            (code[:-1], size_bytes),
            (code + b"\x01", size_bytes),
            (code + b"\xff" * 10_000, size_bytes),
            (code[: size_bytes // 2 - 1], size_bytes),
            (code + b"\x01", size_bytes + 1),
            (code, 2**40),
        ):
            with pytest.raises(PeerError, match="not the Rice code"):
                decode_rice(data, count)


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
