import base64
import hashlib
import json
from contextlib import nullcontext

import jsonpatch
import pytest

from tests.review.bundles import (
    SUBSTITUTION_STEPS,
    V2_DIRECTORY,
    V3_DIRECTORY,
    V4_DIRECTORY,
    V5_DIRECTORY,
    VECTOR_DIRECTORY,
    build_redaction,
    build_substituted_bundles,
    certify_document,
)
from tests.support.network import InMemoryNetwork
from venire.protocol.policy import decode_genesis
from venire.review.bundle import read_bundle, verify_bundle, verify_document
from venire.review.document import read_document
from venire.review.errors import BundleError
from venire.review.findings import list_findings, list_warnings

BUNDLE_PATH = VECTOR_DIRECTORY / "bundle.json"
CONTRACT_PATH = VECTOR_DIRECTORY / "contract.txt"
VECTORS = json.loads((VECTOR_DIRECTORY / "cases.json").read_bytes())


def find_failed_step(bundle_path, genesis_name="genesis.json", **options):
    genesis = decode_genesis((VECTOR_DIRECTORY / genesis_name).read_bytes())
    try:
        verify_bundle(read_bundle(bundle_path), genesis, **options)
    except BundleError as error:
        return error.step
    return None


@pytest.mark.parametrize(
    ("directory", "case"),
    [
        pytest.param(directory, case, id=f"{directory.name}/{case['name']}")
        for directory in (VECTOR_DIRECTORY, V2_DIRECTORY, V3_DIRECTORY, V4_DIRECTORY, V5_DIRECTORY)
        for case in json.loads((directory / "cases.json").read_bytes())["cases"]
    ],
)
def test_vector_fails_at_expected_step(directory, case, tmp_path):
    bundle = json.loads((directory / "bundle.json").read_bytes())
    patched = jsonpatch.apply_patch(bundle, case["patch"])
    (tmp_path / "bundle.json").write_text(json.dumps(patched), encoding="utf-8-sig")
    step = find_failed_step(tmp_path / "bundle.json", directory / case["genesis"])
    assert step == case["failed_step"]


def test_pinned_model_must_match():
    model_id = read_bundle(BUNDLE_PATH).list_certificates()[0].evidence.model_id
    assert find_failed_step(BUNDLE_PATH, model=model_id.hex()) is None
    assert find_failed_step(BUNDLE_PATH, model="sentiment") == "reply"


def test_answer_of_another_model_fails():
    genesis, bundles = build_substituted_bundles()
    for key, bundle in bundles.items():
        error = pytest.raises(BundleError, match="is from model")
        with error if SUBSTITUTION_STEPS[key] else nullcontext():
            verify_bundle(bundle, genesis)


def test_replacement_of_earlier_release_verifies_with_warning():
    network, document = InMemoryNetwork(node_count=5, rules_version=2), read_document(CONTRACT_PATH)
    clauses = [build_redaction("LICENSEE IS FORBIDDEN TO SUBLICENSE.", ("FORBIDDEN", "name"))]
    bundle = verify_bundle(certify_document(network, document, clauses, version=2), network.genesis)
    (warning,) = list_warnings(list_findings(bundle))
    assert warning.endswith("Review the file again: 1.")


def test_review_id_follows_specification():
    bundle = json.loads(BUNDLE_PATH.read_bytes())
    fields = [
        b"venire/1/review",
        base64.b64decode(bundle["nonce"]),
        b"contract.txt",
        hashlib.sha256(CONTRACT_PATH.read_bytes()).digest(),
        b"utf-8",
        *(reply["text"].encode() for reply in bundle["replies"]),
    ]
    digest = hashlib.sha256(b"".join(len(field).to_bytes(4) + field for field in fields))
    assert digest.hexdigest() == VECTORS["review_id"]
    assert bundle["replies"][2]["request_id"] == f"review:{digest.hexdigest()}:2:"


def test_version_5_review_id_follows_specification():
    def encode_fields(values):
        return b"".join(len(item).to_bytes(4) + item for item in map(encode_value, values))

    def encode_value(value):
        if isinstance(value, dict | list):
            return encode_fields(value.values() if isinstance(value, dict) else value)
        if isinstance(value, int):
            return value.to_bytes(8)
        return value.encode() if isinstance(value, str) else value

    bundle = json.loads((V5_DIRECTORY / "bundle.json").read_bytes())
    name, file_hash, encoding = bundle["document"].values()
    nonce, model_id, file_hash = map(
        base64.b64decode, (bundle["nonce"], bundle["model_id"], file_hash)
    )
    fields = ["venire/1/review-5", nonce, model_id, name, file_hash, encoding, bundle["reading"]]
    digest = hashlib.sha256(encode_fields([*fields, *bundle["clauses"]]))
    assert bundle["replies"][0]["request_id"] == f"review:{digest.hexdigest()}:0:"
    verify_document(read_bundle(V5_DIRECTORY / "bundle.json"), V5_DIRECTORY / "contract.txt")


@pytest.mark.parametrize("content", [b"", b"\xff", b"[]", b'{"replies":' + b"[" * 100_000], ids=len)
def test_malformed_file_fails_format_step(content, tmp_path):
    (tmp_path / "bundle.json").write_bytes(content)
    assert find_failed_step(tmp_path / "bundle.json") == "format"


def test_pinned_tenant_must_match():
    assert find_failed_step(BUNDLE_PATH, tenant_id=bytes(16)) == "reply"


def test_document_check_accepts_renamed_file_and_rejects_changed_bytes(tmp_path):
    bundle, copy_path = read_bundle(BUNDLE_PATH), tmp_path / "copy.txt"
    copy_path.write_bytes(CONTRACT_PATH.read_bytes())
    verify_document(bundle, copy_path)
    copy_path.write_bytes(CONTRACT_PATH.read_bytes() + b"\n")
    with pytest.raises(BundleError, match="is not the reviewed file"):
        verify_document(bundle, copy_path)


def test_document_check_detects_new_review_that_omits_clause():
    network, document = InMemoryNetwork(), read_document(CONTRACT_PATH)
    bundle = certify_document(network, document._replace(clauses=document.clauses[:-1]))
    verify_bundle(bundle, network.genesis)
    with pytest.raises(BundleError, match="holds other clauses: clause 4"):
        verify_document(bundle, CONTRACT_PATH)
