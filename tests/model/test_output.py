import math

import msgspec
import pytest

from venire.model.architecture import ACTIVATION_SIZE_BYTES, LAYERS_PER_SEGMENT, MACS_PER_LAYER
from venire.protocol.encoding import encode_fields
from venire.protocol.manifest import ModelManifest, ModelProfile, encode_logits
from venire.protocol.output import TARGET_LOGIT, Output, build_output, encode_output

MIXER = ModelManifest(1, "mixer", bytes(32), ("a", "b"))


def create_manifest(output_kind):
    profile = ModelProfile(
        output_kind=output_kind,
        output_count=2,
        min_confidence_percent=70,
        max_token_count=10,
        activation_bytes_per_token=34,
        segment_macs_per_token=1000,
        segment_macs_per_token_pair=1,
        weights_size_bytes=1,
        memory_size_bytes=1,
    )
    labels = () if output_kind == "embedding" else ("a", "b")
    return ModelManifest(1, "bert", bytes(32), labels, profile)


def test_manifest_without_profile_keeps_version_1_encodings():
    assert encode_fields(MIXER) == encode_fields((1, "mixer", bytes(32), ("a", "b")))
    assert "profile" not in msgspec.to_builtins(MIXER)


def test_manifest_states_cost_of_mixer(model):
    assert model.manifest.compute_max_segment_macs(9) == LAYERS_PER_SEGMENT * MACS_PER_LAYER
    assert model.manifest.compute_max_activation_size(9) == ACTIVATION_SIZE_BYTES


@pytest.mark.parametrize(
    ("text_size", "expected_sizes"), [(0, [68]), (1, [68, 102]), (9, [4, *range(68, 341, 34)])]
)
def test_valid_activation_sizes_follow_text_size(text_size, expected_sizes):
    is_valid = create_manifest("softmax").is_valid_output_size
    assert [size for size in range(999) if is_valid(0, size, text_size=text_size)] == expected_sizes


@pytest.mark.parametrize(
    ("logit", "text", "expected"),
    [
        (-5, "text", (0, None)),
        (419_430, "text", (0.7999, None)),
        (419_431, "text", (0.8, "b")),
        (2 * TARGET_LOGIT, "text", (1, "b")),
        (TARGET_LOGIT, "", (0, None)),
        (TARGET_LOGIT, "\ufeff \u00a0\r\n", (0, None)),
    ],
)
def test_category_requires_confidence_and_text(logit, text, expected):
    assert build_output(MIXER, encode_logits([-9, logit]), text) == Output(
        "b", (-9, logit), *expected
    )


@pytest.mark.parametrize("logits", [(0, 0), (1.5, -0.25), (-3, -1), (-32768, 32767)])
@pytest.mark.parametrize("output_kind", ["softmax", "sigmoid"])
def test_confidence_of_imported_classifier_is_probability(output_kind, logits):
    data = (3).to_bytes(4) + encode_logits([int(logit * 2**16) for logit in logits])
    margin = max(logits) - (min(logits) if output_kind == "softmax" else 0)
    output = build_output(create_manifest(output_kind), data, "text")
    assert output.confidence == pytest.approx(1 / (1 + math.exp(-margin)), abs=1e-4)


@pytest.mark.parametrize(
    ("data", "expected_json"),
    [
        ("0000000a 3a98 b1e0", b'{"embedding":[0.6,-0.8],"token_count":10}'),
        ("0000000b 0000 0000", b'{"token_count":11,"error":"text_too_long"}'),
    ],
)
def test_output_round_trips_through_json(data, expected_json):
    manifest, data = create_manifest("embedding"), bytes.fromhex(data)
    assert msgspec.json.encode(build_output(manifest, data, "text")) == expected_json
    assert encode_output(manifest, msgspec.json.decode(expected_json, type=Output)) == data
