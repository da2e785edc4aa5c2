"""Alters replies that the production executor, nodes and ledger issued."""

import base64
import copy
import json
import re
from functools import reduce
from operator import getitem
from random import Random

import msgspec
import pytest

from tests.support.network import TENANT_ID, InMemoryNetwork
from tests.vectors.generate import convert_to_json
from venire.protocol.certificate import decode_reply
from venire.protocol.errors import VerificationError

TEXTS = [f"This Agreement renews for {count} years unless terminated." for count in range(5)]
# The first pattern that matches the dotted path of a field gives the cause that must be named.
CAUSES = {
    r"^status": r"\$\.status",
    r"outcome.header.rules_version$": "but its outcome header has rules_version",
    r"\.version$": "certificate has version=2",
    r"type$": r"\$\.certificate\.type",
    r"^reason": "a refusal needs",
    r"network_id$": "the genesis file is for network",
    r"(draw|outcome)\.(header|signature)": "beacon signature does not match the header of round",
    r"^request_id|^text|tenant_id$|salt$": "tenant, request ID, text",
    r"leaf_index$|input_path": "input_path does not reach root 0",
    r"label$": "the label is",
    r"category$": "the category is",
    r"logits|output_path": "the logits are not the certified output",
    r"outcome\.(index|path)": "the outcome path",
    r"draw\.(index|path)|nonce|model_id|roots|worker_signatures": "has no commitment to",
    r"workers": r"does not match the worker for segment_indices=\[{index}\]",
    r"bitmaps": r"bitmap (of segment_index={index}|for segment_indices=\[{index}\])",
    r"aggregates": r"aggregate signature .* segment_indices=\[{index}\]",
}
# From rules version 4, the evidence has only sums of signatures, which name no segment.
VERSION_4_CAUSES = {
    r"outcome.header.rules_version$|\.version$": "version",
    r"certified$": "certified|the outcome path",
    r"workers": "worker",
    r"bitmaps": "bitmap|aggregate signature",
    r"aggregates": "aggregate signature",
}
SEGMENT_FIELDS = ("roots", "workers", "worker_signatures", "bitmaps", "aggregates")
UNEXPECTED_VALUES = (None, True, -1, 2**53, 2**64, 0.5, "", "\ud800", "AA==", [], [[]], {})


@pytest.fixture(scope="module", params=[3, 4], ids="rules_{}".format)
def network(request):
    return InMemoryNetwork(rules_version=request.param)


@pytest.fixture(scope="module")
def replies(network):
    return {"answer": network.infer_many(TEXTS)[2], "refusal": network.refuse(TEXTS[0])}


@pytest.fixture(scope="module")
def verify_document(network, replies):
    """The verifier has cached the genuine replies, which must not help an altered one."""
    verifier = network.create_verifier()
    for reply in replies.values():
        verifier.verify_reply(reply, tenant_id=TENANT_ID)
    return lambda document: verifier.verify_reply(decode_reply(json.dumps(document)))


def iterate_fields(value, path=()):
    if isinstance(value, dict | list):
        for key, member in value.items() if isinstance(value, dict) else enumerate(value):
            yield (*path, key), member
            yield from iterate_fields(member, (*path, key))


def replace_field(document, path, value):
    document = copy.deepcopy(document)
    reduce(getitem, path[:-1], document)[path[-1]] = value
    return document


def alter_value(path, value):
    if isinstance(value, int):
        return value ^ 1
    if path[0] != "certificate" or path[-1] == "type":
        return value + "x"
    data = base64.b64decode(value)
    return base64.b64encode(data[:-1] + bytes([data[-1] ^ 1])).decode()


@pytest.mark.parametrize(("kind", "min_field_count"), [("answer", 100), ("refusal", 23)])
def test_each_altered_field_is_rejected_with_its_cause(
    replies, verify_document, kind, min_field_count
):
    document = convert_to_json(replies[kind])
    fields = [item for item in iterate_fields(document) if isinstance(item[1], int | str)]
    has_sums = kind == "answer" and replies[kind].certificate.version >= 4
    assert len(fields) + 10 * has_sums >= min_field_count  # Two sums replace twelve signatures.
    causes = [*VERSION_4_CAUSES.items()] * (replies[kind].certificate.version >= 4)
    causes += CAUSES.items()
    for path, value in fields:
        name = ".".join(map(str, path))
        cause = next(cause for pattern, cause in causes if re.search(pattern, name))
        with pytest.raises(VerificationError, match=cause.format(index=path[-1])):
            verify_document(replace_field(document, path, alter_value(path, value)))


@pytest.mark.parametrize(
    ("combine", "cause"),
    [
        pytest.param(lambda own, _: own[1:], r"length >= 7 .*evidence\.roots", id="dropped"),
        pytest.param(lambda own, _: own[::-1], "no commitment to .* segment roots", id="reordered"),
        pytest.param(
            lambda own, other: own[:3] + other[3:],
            "no commitment to .* segment roots",
            id="spliced",
        ),
    ],
)
def test_rearranged_segments_are_rejected(network, replies, verify_document, combine, cause):
    document = convert_to_json(replies["answer"])
    other = convert_to_json(network.infer(TEXTS[2]).certificate.evidence)
    evidence = document["certificate"]["evidence"]
    evidence.update({name: combine(evidence[name], other[name]) for name in SEGMENT_FIELDS})
    with pytest.raises(VerificationError, match=cause):
        verify_document(document)


@pytest.mark.parametrize("network", [4], indirect=True)
def test_exchanged_signatures_are_rejected(replies, verify_document):
    """Before version 4, two aggregates could be exchanged, because only their sum is checked."""
    document = convert_to_json(replies["answer"])
    evidence = document["certificate"]["evidence"]
    [worker_sum], [vote_sum] = evidence["worker_signatures"], evidence["aggregates"]
    infinity = base64.b64encode(b"\xc0" + bytes(47)).decode()
    for fields in (
        {"worker_signatures": [vote_sum], "aggregates": [worker_sum]},
        {"aggregates": [vote_sum, *[infinity] * 5]},
        {"aggregates": [*[infinity] * 5, vote_sum]},
    ):
        with pytest.raises(VerificationError):
            verify_document(replace_field(document, ("certificate", "evidence"), evidence | fields))


def test_output_of_another_request_in_the_batch_is_rejected(network, verify_document):
    own, other = map(convert_to_json, network.infer_many(TEXTS[:2]))
    assert own["certificate"]["evidence"] == other["certificate"]["evidence"]
    own["output"] = other["output"]
    own["certificate"]["output_path"] = other["certificate"]["output_path"]
    with pytest.raises(VerificationError, match="the logits are not the certified output"):
        verify_document(own)


@pytest.mark.parametrize("kind", ["answer", "refusal"])
def test_another_genesis_or_tenant_is_rejected(network, replies, kind):
    with pytest.raises(VerificationError, match="the genesis file is for network"):
        InMemoryNetwork(seed=1).create_verifier().verify_reply(replies[kind])
    with pytest.raises(VerificationError, match="the certificate is for tenant"):
        network.create_verifier().verify_reply(replies[kind], tenant_id=bytes(16))


@pytest.mark.parametrize("kind", ["answer", "refusal"])
def test_unexpected_value_in_any_field_is_a_verification_error(replies, verify_document, kind):
    document = convert_to_json(replies[kind])
    for path, original in iterate_fields(document):
        for value in UNEXPECTED_VALUES:
            if json.dumps(value) != json.dumps(original):
                with pytest.raises(VerificationError):
                    verify_document(replace_field(document, path, value))


@pytest.mark.parametrize("kind", ["answer", "refusal"])
def test_mutated_bytes_are_rejected_or_decode_to_the_same_reply(network, replies, kind):
    verifier, random, original = (
        network.create_verifier(),
        Random(0),
        msgspec.json.encode(replies[kind]),
    )
    for _ in range(1500):
        start, source = random.randrange(len(original)), random.randrange(len(original))
        size = random.choice([1, 1, 4, 47])
        insertion = random.choice([b"", random.randbytes(size), original[source : source + size]])
        data = original[:start] + insertion + original[start + random.choice([0, size]) :]
        try:
            verifier.verify_reply(reply := decode_reply(data))
        except VerificationError:
            continue
        assert reply == replies[kind]


def test_deep_nesting_is_a_verification_error():
    with pytest.raises(VerificationError, match="malformed reply"):
        decode_reply(b'{"certificate": {"draw": ' + b"[" * 1_000_000)
