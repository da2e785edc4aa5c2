"""The committed vectors, which every implementation of the verifier must agree on."""

import json
from hashlib import sha256

import msgspec
import pytest

from tests.vectors.generate import VECTOR_DIRECTORY, render_files
from venire.protocol import bls
from venire.protocol.certificate import decode_reply
from venire.protocol.epochs import EpochRecord
from venire.protocol.errors import VerificationError
from venire.protocol.limits import SECURITY_BITS
from venire.protocol.policy import decode_genesis
from venire.protocol.quorum import QuorumRule
from venire.protocol.verifier import Verifier

# The error messages of each verification step in docs/protocol.md.
STEP_PATTERNS = {
    "format": "malformed reply|invalid genesis file|invalid epoch record",
    "certificate": "no certificate",
    "header": "beacon signature does not match|genesis file is for network|upgrade venire",
    "status": "needs status=",
    "commitment": "does not reach commitments_root",
    "epoch": "no roster for epoch|not the signed (roster|policy)|below a fifth"
    "|but its policy has|has an index beyond|two keys at one",
    "model": "does not list model_id",
    "quorum": "is no quorum|outside the roster|ends with a zero byte"
    "|the evidence (has segments|excludes)",
    "workers": "worker signature does not match",
    "votes": "aggregate signature does not match",
    "order": "does not follow the draw round",
    "input": "not the certified input|has no meaningful output",
    "output": "not the certified output|logits, expected|returns no span",
    "label": "the certified output implies",
    "outcome": "does not reach outcomes_root|has not certified leaf_index",
}


def read_vectors(file_name):
    return [json.loads(line) for line in (VECTOR_DIRECTORY / file_name).read_text().splitlines()]


def read_cases(prefix):
    cases = read_vectors(prefix + "cases.jsonl")
    for case in cases:
        # Its header states version 4, which is known, and its policy version 2.
        if (prefix, case["name"]) == ("v2/", "corrupt signers: unknown rules version"):
            case["failed_step"] = "epoch"
    return cases


def apply_merge_patch(target, patch):
    if not isinstance(patch, dict):
        return patch
    result = dict(target) if isinstance(target, dict) else {}
    for name, value in patch.items():
        if value is None:
            result.pop(name, None)
        else:
            result[name] = apply_merge_patch(result.get(name), value)
    return result


def verify_document(document):
    try:
        records = msgspec.json.decode(json.dumps(document["epochs"]), type=dict[int, EpochRecord])
    except msgspec.ValidationError as error:
        raise VerificationError(f"invalid epoch record: {error}") from error
    verifier = Verifier(decode_genesis(json.dumps(document["genesis"]).encode()), records.get)
    verifier.verify_reply(decode_reply(json.dumps(document["reply"])))


@pytest.mark.parametrize(
    ("prefix", "case"),
    [
        pytest.param(prefix, case, id=prefix + case["name"])
        for prefix in ("", "v2/", "v4/")
        for case in read_cases(prefix)
    ],
)
def test_verifier_gives_the_expected_verdict(prefix, case):
    document = apply_merge_patch(read_vectors(prefix + "base.json")[0], case["patch"])
    if case["failed_step"] is None:
        verify_document(document)
    else:
        with pytest.raises(VerificationError, match=STEP_PATTERNS[case["failed_step"]]):
            verify_document(document)


def test_every_step_has_a_failing_case():
    assert {case["failed_step"] for case in read_vectors("cases.jsonl")} == {None, *STEP_PATTERNS}


def test_generator_reproduces_the_committed_files():
    stale_names = [
        name
        for name, text in render_files().items()
        if (VECTOR_DIRECTORY / name).read_text() != text
    ]
    assert stale_names == []


@pytest.mark.parametrize("vector", read_vectors("drand.jsonl"), ids=lambda vector: vector["source"])
def test_drand_beacon_verifies_for_its_own_round_and_domain_only(vector):
    public_key, signature = bytes.fromhex(vector["public_key"]), bytes.fromhex(vector["signature"])
    message, next_message = (sha256((vector["round"] + n).to_bytes(8)).digest() for n in (0, 1))
    assert bls.verify_signature(public_key, message, signature, vector["dst"].encode())
    assert not bls.verify_signature(public_key, next_message, signature, vector["dst"].encode())
    assert not bls.verify_signature(public_key, message, signature)


@pytest.mark.parametrize(
    "vector", read_vectors("quorum.jsonl"), ids="{0[dishonest_count]}_of_{0[roster_size]}".format
)
def test_quorum_sizes_equal_the_reference_values(vector):
    rule = QuorumRule(roster_size=vector["roster_size"], dishonest_count=vector["dishonest_count"])
    expected = vector["quorum_by_skipped"]
    assert vector["security_bits"] == SECURITY_BITS
    assert [rule.compute_quorum_size(count) for count in range(len(expected))] == expected
