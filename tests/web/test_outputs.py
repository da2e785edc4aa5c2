"""Both implementations derive the same confidence, category and embedding, bit for bit."""

import json
import struct
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from tests.vectors.issuer import MANIFEST
from venire.protocol.manifest import ModelProfile
from venire.protocol.output import EMBEDDING_SCALE, build_output
from web.build import run_node_command

MAX_TOKEN_COUNT = 512


def build_manifest(output_kind):
    if output_kind is None:
        return MANIFEST
    fields = dict.fromkeys(ModelProfile.__struct_fields__, MAX_TOKEN_COUNT)
    fields |= {"output_kind": output_kind, "output_count": 3, "min_confidence_percent": 57}
    del fields["input_format"]
    labels = () if output_kind == "embedding" else MANIFEST.labels
    return replace(MANIFEST, labels=labels, profile=ModelProfile(**fields))


def generate_output_data(manifest, random):
    if manifest.profile and random.random() < 0.05:
        return (MAX_TOKEN_COUNT + 1).to_bytes(4).ljust(manifest.output_size_bytes, b"\0")
    limit = EMBEDDING_SCALE if manifest.is_embedding else 2 ** random.choice([1, 17, 19, 20, 31])
    values = [random.randrange(-limit, limit) for _ in range(3)]
    data = struct.pack(">3h" if manifest.is_embedding else ">3i", *values)
    return MAX_TOKEN_COUNT.to_bytes(4) + data if manifest.profile else data


@pytest.mark.parametrize("output_kind", [None, "softmax", "sigmoid", "embedding"])
def test_javascript_accepts_exactly_the_output_of_python(output_kind):
    manifest, random = build_manifest(output_kind), Random(0)
    samples = [
        (generate_output_data(manifest, random), random.choice(["Pay.", "Pay.", " \u200b"]))
        for _ in range(500)
    ]
    cases = [
        {
            "manifest": manifest,
            "text": text,
            "output": msgspec.json.encode(build_output(manifest, data, text)).decode(),
        }
        for data, text in samples
    ]
    output = run_node_command(
        "node", "tests/build-outputs.js", input_text=msgspec.json.encode(cases).decode()
    )
    assert json.loads(output) == [
        [manifest.compute_model_id().hex(), data.hex()] for data, _ in samples
    ]


def test_javascript_accepts_an_omitted_null_category():
    data = bytes(MANIFEST.output_size_bytes)
    output = msgspec.to_builtins(build_output(MANIFEST, data, "Pay."))
    assert output.pop("category") is None
    cases = [{"manifest": MANIFEST, "text": "Pay.", "output": json.dumps(output)}]
    result = run_node_command(
        "node", "tests/build-outputs.js", input_text=msgspec.json.encode(cases).decode()
    )
    assert json.loads(result) == [[MANIFEST.compute_model_id().hex(), data.hex()]]
