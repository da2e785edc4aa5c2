"""The work that the limit's measurement times."""

import pytest

from tests.model.samples import generate_encoder
from venire.cluster.bench import unit_costs
from venire.model.weights import save_model
from venire.protocol import bls


def test_encoder_costs_follow_the_real_token_count(tmp_path):
    save_model(model := generate_encoder("typical"), tmp_path / "model")
    (tmp_path / "texts.jsonl").write_text('{"text": "a b a b a b a b a b"}')
    sample = unit_costs._prepare_sample(tmp_path / "model", tmp_path / "texts.jsonl", 6)
    # Ten words, three tokens of the request ID, and two control tokens.
    profile, token_count = model.manifest.profile, 15
    assert sample.segment_macs == token_count * (
        profile.segment_macs_per_token + token_count * profile.segment_macs_per_token_pair
    )


@pytest.mark.parametrize("committee_count", [1, 6])
def test_timed_statements_are_valid(committee_count):
    statements = unit_costs._build_statements(committee_count)
    assert [len(keys) for keys, _, _ in statements] == [1] * 6 + [33] * committee_count
    assert bls.verify_statements(statements)
