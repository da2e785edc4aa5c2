"""The browser verifier's rules for models and replacements agree with Python's."""

import msgspec
import pytest

from tests.review.bundles import SUBSTITUTION_STEPS, build_substituted_bundles, certify_document
from tests.review.test_redaction import DERIVATIONS, VERSION_4_DERIVATIONS
from tests.review.test_release_bundles import (
    RELEASE_DIRECTORY,
    RELEASE_FILE_NAMES,
    get_release_bundle_path,
    verify_release_bundle,
)
from tests.support.network import InMemoryNetwork
from tests.web.inputs import create_reports
from venire.review.bundle import verify_bundle
from venire.review.document import Document, DocumentIdentity
from venire.review.errors import BundleError
from venire.review.findings import list_findings, list_warnings
from venire.review.outputs import get_output_paths, write_reports


def verify_in_browser(genesis, bundles, directory):
    inputs = {
        key: {"genesis": msgspec.json.encode(genesis), "evidence": msgspec.json.encode(bundle)}
        for key, bundle in bundles.items()
    }
    return create_reports(inputs, directory)


def get_failed_steps(reports):
    return {key: report.get("failure", {}).get("step") for key, report in reports.items()}


def find_python_step(genesis, bundle):
    try:
        verify_bundle(bundle, genesis)
    except BundleError as error:
        return error.step
    return None


def test_answer_of_another_model_fails(tmp_path):
    reports = verify_in_browser(*build_substituted_bundles(), tmp_path)
    assert get_failed_steps(reports) == SUBSTITUTION_STEPS


@pytest.mark.parametrize(("version", "rules_version"), [(4, 3), (3, 2), (2, 3), (2, 2)])
def test_certified_replacement_cannot_remove_meaning(version, rules_version, tmp_path):
    network = InMemoryNetwork(node_count=5, rules_version=rules_version)
    document = Document(DocumentIdentity("contract.txt", bytes(32), "utf-8"), [])
    bundles = {
        name: certify_document(network, document, [redaction], version=version)
        for name, (redaction, _) in (DERIVATIONS | VERSION_4_DERIVATIONS).items()
    }
    reports = verify_in_browser(network.genesis, bundles, tmp_path)
    steps = get_failed_steps(reports)
    assert steps == {name: find_python_step(network.genesis, bundles[name]) for name in bundles}
    if (version, rules_version) == (2, 2):
        assert (steps["operative word"], steps["negation"]) == (None, "redaction")
    else:
        verdicts = {name: is_valid for name, (_, is_valid) in DERIVATIONS.items()}
        for name, (_, is_valid) in VERSION_4_DERIVATIONS.items():
            verdicts[name] = is_valid == (version == 4)
        assert steps == {name: None if verdicts[name] else "redaction" for name in verdicts}
    for name in (name for name, step in steps.items() if step is None):
        assert reports[name]["warnings"] == list_warnings(list_findings(bundles[name]))


def test_bundles_of_release_verify_with_the_warnings_of_python(tmp_path):
    genesis = (RELEASE_DIRECTORY / "genesis.json").read_bytes()
    inputs = {
        name: {"genesis": genesis, "evidence": get_release_bundle_path(name).read_bytes()}
        for name in RELEASE_FILE_NAMES
    }
    for name, report in create_reports(inputs, tmp_path).items():
        assert "failure" not in report
        assert report["warnings"] == list_warnings(list_findings(verify_release_bundle(name)))


def test_file_without_evidence_is_no_failed_verification(tmp_path, page_path):
    paths = get_output_paths(tmp_path / "plain.txt")
    write_reports(verify_release_bundle("plain.txt"), paths, min_confidence=None)
    contents = {
        "report": paths.report.read_bytes(),
        "long report": paths.report.read_bytes() * 200,
        "CSV": paths.spreadsheet.read_bytes(),
        "verifier": page_path.read_bytes(),
        "contract": "The fee is {fee}\n{term} applies.",
        "other JSON": '{"status": "ok", "format": 1, "output": "a"}',
        "requests": '{"request_id": "a", "text": "Pay."}\n' * 2,
        "empty": "",
    }
    genesis = (RELEASE_DIRECTORY / "genesis.json").read_bytes()
    inputs = {name: {"genesis": genesis, "evidence": item} for name, item in contents.items()}
    types = {name: report["type"] for name, report in create_reports(inputs, tmp_path).items()}
    assert types == dict.fromkeys(contents, "wrongFile")
