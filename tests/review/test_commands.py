import asyncio
import json
import os
import re
import shutil
import socket

import docx
import pytest
from docx.oxml import OxmlElement
from msgspec.structs import replace

from tests.review.bundles import VECTOR_DIRECTORY
from tests.review.documents import CLAUSES, PARAGRAPHS, TEXT
from tests.support.commands import invoke_command
from venire.client import AsyncClient
from venire.client.errors import UnavailableError
from venire.protocol.output import Output
from venire.review.bundle import read_bundle
from venire.review.certification import certify_document
from venire.review.document import read_document
from venire.review.findings import list_findings
from venire.review.outputs import get_output_paths
from venire.review.redaction import redact_texts


@pytest.fixture
def config_path(shared_cluster):
    return shared_cluster.genesis_path.with_name("cluster.json")


@pytest.fixture
def contract_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    path = tmp_path / "contracts" / "services.txt"
    path.parent.mkdir()
    path.write_text(TEXT, encoding="utf-8")
    return path


def test_directory_review_verifies_and_survives_bad_file(
    shared_cluster, config_path, contract_path, tmp_path
):
    word_path = contract_path.parent / "signed" / "services.docx"
    word_path.parent.mkdir()
    document = docx.Document()
    for paragraph in PARAGRAPHS:
        document.add_paragraph(paragraph)
    document.add_paragraph()._p.append(OxmlElement("w:subDoc"))
    document.save(word_path)
    for name in ("damaged.pdf", "legacy.doc", "logo.png", "~$rvices.docx"):
        contract_path.with_name(name).write_text("x")
    os.mkfifo(contract_path.with_name("pipe.txt"))
    contract_path.with_name("linked").symlink_to(word_path.parent)
    # With their suffixes, this file's outputs would exceed the file system's limit on names.
    long_name = f"{'x' * 250}.txt"
    for name in (long_name, "resumed.txt", "unwritable.txt"):
        shutil.copy(contract_path, contract_path.with_name(name))
    (tmp_path / "review" / "unwritable.txt.html").mkdir(parents=True)
    (tmp_path / "review" / "resumed.txt.checkpoint.json").write_text("{")

    result = invoke_command("review", "contracts", "--config", config_path)

    assert result.exit_code == 1
    # The other lines show the progress.
    assert re.findall(r"^(?:[A-Z]{6,} [^:]+|Error)", result.stderr, re.MULTILINE) == [
        "WARNING review/signed/services.docx.html",
        "SKIPPED contracts/logo.png",
        "FAILED contracts/damaged.pdf",
        "FAILED contracts/legacy.doc",
        "FAILED contracts/linked",
        "FAILED contracts/pipe.txt",
        "FAILED contracts/resumed.txt",
        "FAILED contracts/unwritable.txt",
        "Error",
    ]
    word_notices = ["[Not reviewed: a linked document.]"]
    notices_by_name = {"services.txt": [], long_name: [], "signed/services.docx": word_notices}
    for name, notices in notices_by_name.items():
        paths = get_output_paths(tmp_path / "review" / name)
        assert read_bundle(paths.bundle).list_clauses() == CLAUSES + notices
        options = ("--document", f"contracts/{name}", "--write-report", "verified")
        result = invoke_command(
            "verify", paths.bundle, "--genesis", shared_cluster.genesis_path, *options
        )
        assert result.exit_code == 0
        assert result.stdout.count("not reviewed: a linked document") == len(notices)
        for path in (paths.report, paths.spreadsheet):
            assert (tmp_path / "verified" / path.name).read_bytes() == path.read_bytes()


def test_finished_review_is_reused_and_kept_after_edit(config_path, contract_path, tmp_path):
    bundle_path = tmp_path / "review" / "services.txt.bundle.json"

    def review_contract(*options):
        assert (
            invoke_command("review", contract_path, "--config", config_path, *options).exit_code
            == 0
        )
        return read_bundle(bundle_path)

    first_bundle = review_contract()
    assert review_contract() == first_bundle
    model_id = first_bundle.summarize_batches()[0].model_id
    assert review_contract("--model", model_id.hex()) == first_bundle
    result = invoke_command("review", contract_path, "--config", config_path, "--model", "absent")
    assert (result.exit_code, "absent" in result.stderr) == (1, True)
    contract_path.write_text("Fees are due monthly.")
    assert review_contract().list_clauses() == ["Fees are due monthly."]
    assert list(map(read_bundle, bundle_path.parent.glob("*.bundle.*.json"))) == [first_bundle]


@pytest.mark.parametrize(
    ("options", "expected_terms"),
    [
        ([], ["Delaware"]),
        (["--redact-name", "Delaware"], []),
        (["--no-redaction"], ["Müller", "Example Foods", "Main St", "1,250.50", "Delaware"]),
    ],
)
def test_network_gets_redacted_text_and_report_shows_original(
    options, expected_terms, config_path, contract_path, tmp_path
):
    assert invoke_command("review", contract_path, "--config", config_path, *options).exit_code == 0
    paths = get_output_paths(tmp_path / "review" / "services.txt")
    submitted_text = " ".join(reply.text for reply in read_bundle(paths.bundle).replies)
    terms = ["Müller", "Example Foods", "Main St", "1,250.50", "Delaware"]
    assert [term for term in terms if term in submitted_text] == expected_terms
    for path in (paths.report, paths.spreadsheet):
        assert [term for term in terms if term in path.read_text("utf-8")] == terms


def test_unread_clause_is_marked_and_fails_the_command(
    config_path, contract_path, tmp_path, monkeypatch
):
    def list_findings_with_unread_clause(bundle, *arguments, **options):
        reply = replace(bundle.replies[1], output=Output(token_count=600, error="text_too_long"))
        replies = (bundle.replies[0], reply, *bundle.replies[2:])
        return list_findings(replace(bundle, replies=replies), *arguments, **options)

    # The shipped model reads texts of any length.
    monkeypatch.setattr("venire.review.outputs.list_findings", list_findings_with_unread_clause)
    result = invoke_command("review", contract_path, "--config", config_path)
    assert (result.exit_code, "could not read 1 of the clauses" in result.stderr) == (1, True)
    rows = (tmp_path / "review" / "services.txt.csv").read_text().splitlines()
    assert rows[2] == f'2,"","unread","","","{CLAUSES[1]}",""'


def test_dry_run_prints_what_a_review_sends(config_path, contract_path, tmp_path):
    contract_path.write_text(f"{TEXT}\nThe goods are zorbix, as ZORBIX labels them.", "utf-8")
    arguments = ("review", contract_path, "--redact-name", "zorbix")
    result = invoke_command(*arguments, "--dry-run")
    assert (result.exit_code, (tmp_path / "review").exists()) == (0, False)
    assert result.stdout.endswith("The goods are [NAME], as [NAME] labels them.\n")
    assert invoke_command(*arguments).exit_code == 2
    assert invoke_command(*arguments, "--config", config_path).exit_code == 0
    bundle = read_bundle(tmp_path / "review" / "services.txt.bundle.json")
    assert [reply.text for reply in bundle.replies] == result.stdout.splitlines()


def test_name_must_occur_in_some_file(config_path, contract_path, tmp_path):
    contract_path.with_name("other.txt").write_text("Fees apply.")
    arguments = ("review", "contracts", "--config", config_path, "--redact-name")
    result = invoke_command(*arguments, "Exmaple Foods")
    assert (result.exit_code, (tmp_path / "review").exists()) == (1, False)
    assert "'Exmaple Foods' occurs in no clause" in result.stderr
    assert invoke_command(*arguments, "example foods").exit_code == 0


async def test_interrupted_review_resumes_with_same_certificates(config_path, contract_path):
    document = read_document(contract_path)
    clauses, paths = redact_texts(document.clauses), get_output_paths(contract_path)
    first_replies = []

    class InterruptedClient(AsyncClient):
        async def fetch_epoch_records(self, replies):
            first_replies.extend(replies)
            raise asyncio.CancelledError

    progress = []
    options = {"deadline_ms": 60_000, "advance_progress": progress.append}
    async with InterruptedClient.from_config(config_path) as client:
        with pytest.raises(asyncio.CancelledError):
            await certify_document(client, document, clauses, paths, **options)
    assert not paths.bundle.exists()
    progress.clear()
    async with AsyncClient.from_config(config_path) as client:
        bundle = await certify_document(client, document, clauses, paths, **options)
    assert list(bundle.replies) == first_replies
    assert sum(progress) == len(CLAUSES)
    assert not paths.checkpoint.exists()


async def test_unreachable_gateway_is_logged_before_timeout(shared_cluster, caplog):
    caplog.set_level("INFO", "venire.client.bulk")
    api_key = json.loads(shared_cluster.genesis_path.with_name("cluster.json").read_text())[
        "api_key"
    ]
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_socket.getsockname()[1]}"
        async with AsyncClient(
            [url], api_key, shared_cluster.genesis_path, retry_timeout_s=1.5
        ) as client:
            with pytest.raises(UnavailableError):
                await client.infer_many(CLAUSES, deadline_ms=1)
    (message,) = caplog.messages
    assert f"Last error: {url}" in message


def test_verify_rejects_other_document(tmp_path):
    shutil.copytree(VECTOR_DIRECTORY, tmp_path, dirs_exist_ok=True)
    arguments = ("verify", tmp_path / "bundle.json", "--genesis", tmp_path / "genesis.json")
    result = invoke_command(*arguments)
    assert (result.exit_code, "not compared" in result.stdout) == (0, True)
    assert read_bundle(tmp_path / "bundle.json").document.sha256.hex() not in result.stdout
    (tmp_path / "contract.txt").write_text("Fees are waived.")
    result = invoke_command(*arguments, "--document", tmp_path / "contract.txt")
    assert (result.exit_code, result.stdout) == (1, "")
    assert "is not the reviewed file" in result.stderr
