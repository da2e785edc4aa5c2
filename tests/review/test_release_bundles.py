"""Bundles that release 0.3.0 wrote."""

from pathlib import Path

import lxml.html
import pytest

from tests.review.bundles import build_redaction, certify_document
from tests.review.word_files import build_archive, build_paragraph, build_parts, build_run
from tests.support.commands import invoke_command
from tests.support.network import InMemoryNetwork
from venire.files import write_json
from venire.protocol.policy import decode_genesis
from venire.review.bundle import read_bundle, verify_bundle, verify_document
from venire.review.document import read_document
from venire.review.errors import BundleError
from venire.review.findings import list_findings, list_warnings

RELEASE_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "reviews"
RELEASE_FILE_NAMES = ["plain.txt", "conditions.txt", "amendments.pdf", "duties.docx"]


def get_release_bundle_path(name):
    return RELEASE_DIRECTORY / f"{name}.bundle.json"


def verify_release_bundle(name):
    genesis = decode_genesis((RELEASE_DIRECTORY / "genesis.json").read_bytes())
    return verify_bundle(read_bundle(get_release_bundle_path(name)), genesis)


@pytest.mark.parametrize("name", RELEASE_FILE_NAMES)
def test_bundle_verifies_and_warns_of_protected_words(name):
    warnings = list_warnings(list_findings(verify_release_bundle(name)))
    expected = ["1, 3."] if name == "conditions.txt" else []
    assert [warning.rpartition(": ")[2] for warning in warnings] == expected


def test_file_that_is_read_alike_matches():
    verify_document(verify_release_bundle("plain.txt"), RELEASE_DIRECTORY / "plain.txt")


def test_file_that_is_read_differently_lists_the_differences():
    with pytest.raises(BundleError, match="the clauses are not confirmed") as error:
        verify_document(
            verify_release_bundle("amendments.pdf"), RELEASE_DIRECTORY / "amendments.pdf"
        )
    for text in ("Amendment No. 2", "Amendment No. 3", "4 months", "5 months"):
        assert text in str(error.value)


@pytest.mark.parametrize("version", [1, 2, 3])
def test_claim_of_earlier_version_confirms_no_other_clauses(version):
    document = read_document(path := RELEASE_DIRECTORY / "plain.txt")
    forged_document = document._replace(clauses=document.clauses[:-1])
    bundle = certify_document(InMemoryNetwork(node_count=5), forged_document, version=version)
    with pytest.raises(BundleError, match="clause 3 of the file is only there"):
        verify_document(bundle, path)


def test_version_2_bundle_cannot_hide_operative_words(tmp_path):
    network = InMemoryNetwork(node_count=5, rules_version=2)
    text = "THIS AGREEMENT IS PROHIBITED FROM BEING GOVERNED BY THE LAWS OF OHIO."
    clauses = [build_redaction(text, ("PROHIBITED FROM", "name")), build_redaction("Fees apply.")]
    document = read_document(RELEASE_DIRECTORY / "plain.txt")
    write_json(tmp_path / "bundle.json", certify_document(network, document, clauses, version=2))
    write_json(tmp_path / "genesis.json", network.genesis)
    options = ("--genesis", tmp_path / "genesis.json", "--write-report", tmp_path)
    result = invoke_command("verify", tmp_path / "bundle.json", *options, "--min-confidence", 0)
    assert (result.exit_code, result.stderr) == (1, "Error: 1 of 2 clauses are not proven\n")
    assert "Verified" not in result.stdout
    rows = (tmp_path / "bundle.json.csv").read_text().splitlines()
    assert rows[1] == f'1,"","not proven","","","{text}",""'
    assert "not proven" not in rows[2]
    page = lxml.html.parse(tmp_path / "bundle.json.html")
    assert page.xpath("string(//*[@id='clause-1']/td[3])") == "Not proven"
    assert page.xpath("//a[@href='#clause-1' and not(ancestor::*[@id='redactions'])]") == []


@pytest.mark.parametrize(
    ("clauses", "rules_version", "is_valid"),
    [
        (["It is not liable.", "It pays.", "Tax too."], 2, True),
        (["It is not liable.", "It pays.", "Tax too."], 3, False),
        (["It is liable.", "It not pays.", "Tax too."], 2, False),
        (["It is not liable.", "It pays."], 2, False),
        (["It is not liable.", "It pays. Tax", "too."], 2, False),
    ],
)
def test_version_2_bundle_can_include_struck_text(clauses, rules_version, is_valid, tmp_path):
    runs = build_run("It is ") + build_run("not ", "<w:strike/>") + build_run("liable.")
    body = f"<w:p>{runs}</w:p>" + build_paragraph("It pays. Tax too.")
    (path := tmp_path / "supply.docx").write_bytes(build_archive(build_parts(body).items()))
    network = InMemoryNetwork(node_count=5, rules_version=rules_version)
    redactions = list(map(build_redaction, clauses))
    bundle = certify_document(network, read_document(path), redactions, version=2)
    write_json(tmp_path / "bundle.json", bundle)
    write_json(tmp_path / "genesis.json", network.genesis)
    options = ("--genesis", tmp_path / "genesis.json", "--document", path)
    result = invoke_command("verify", tmp_path / "bundle.json", *options)
    assert (result.exit_code == 0, "include its struck text" in result.stdout) == (is_valid,) * 2


@pytest.mark.xfail(strict=True, raises=BundleError, reason="only the current reading is compared")
def test_genuine_earlier_bundle_matches_its_file():
    verify_document(verify_release_bundle("amendments.pdf"), RELEASE_DIRECTORY / "amendments.pdf")
