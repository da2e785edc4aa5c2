"""Everything that version 1 stored opens with the present code."""

import json

import pytest

from tests.compatibility.upgrade import GENESIS, check_upgrade
from tests.fixtures.archives import extract_version_1
from tests.system.helpers import (
    DEADLINE_MS,
    open_client,
    run_command,
)
from venire.client.errors import ConflictError, PrunedError
from venire.protocol.certificate import decode_reply


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return extract_version_1(tmp_path)


def test_answers_export_and_bundle_verify(directory):
    assert "43 certified, 1 refused" in run_command(f"verify answers.jsonl --log export {GENESIS}")
    assert "The audit passed: 68 rounds" in run_command(f"audit export {GENESIS}")
    run_command(f"verify review/contract.txt.bundle.json --document contract.txt {GENESIS}")


def test_model_file_gives_the_same_logits(directory):
    lines = run_command("model run --model periodic.model texts.jsonl").splitlines()
    expected_lines = (directory / "periodic-outputs.jsonl").read_text().splitlines()
    for line, expected_line in zip(lines, expected_lines, strict=True):
        assert json.loads(line).items() >= json.loads(expected_line).items()


def check_stored_requests(cluster, directory):
    for url in cluster.gateway_urls:
        with open_client(cluster.config_path, url=url) as client:
            for stored in map(
                decode_reply, (directory / "answers.jsonl").read_bytes().splitlines()
            ):
                reply = client.get_reply(stored.request_id)
                assert (reply.text, reply.certificate) == (stored.text, stored.certificate)
                assert client.infer(stored.text, request_id=stored.request_id) == reply
            with pytest.raises(ConflictError):
                client.infer("Another text.", request_id="single/0")
            with pytest.raises(PrunedError):
                client.get_reply("pruned/0")
            assert client.get_reply("pending/0", wait_ms=DEADLINE_MS).status == "refused"


def test_network_resumes_from_its_disks_and_backups_and_upgrades(directory, request):
    check_upgrade(directory, request, check_stored_requests, rules_version=1)
