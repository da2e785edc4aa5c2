"""Everything that version 1 stored opens with the present code."""

import json
import shutil

import pytest

from tests.fixtures.archives import extract_version_1
from tests.system.helpers import (
    DEADLINE_MS,
    certify_clause,
    finish_command,
    open_client,
    run_command,
    start_command,
    wait_for_node_status,
)
from venire.client.errors import ConflictError, PrunedError
from venire.cluster.launcher import LocalCluster
from venire.protocol.certificate import decode_reply

CONFIG = "--config cluster/cluster.json"
GENESIS = "--genesis cluster/genesis.json"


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
    cluster = LocalCluster(directory / "cluster")
    request.addfinalizer(cluster.down)
    for role in ("gateway", "signer"):
        shutil.rmtree(cluster.layout.get_data_directory(f"{role}-0"))
        run_command(f"admin restore {role} {role}-backup --config cluster/{role}-0.toml")
    cluster.up()
    check_stored_requests(cluster, directory)
    assert certify_clause(cluster.config_path).certificate.version == 1

    run_command(f"admin policy upgrade --issued-invites 1 {CONFIG} --operator cluster/operator")
    assert certify_clause(cluster.config_path).certificate.version == 3

    # An empty disk must catch up across the change of rules.
    cluster.stop("gateway-1", "signer-1")
    for name in ("gateway-1", "signer-1"):
        shutil.rmtree(cluster.layout.get_data_directory(name))
    cluster.up()
    check_stored_requests(cluster, directory)

    nodes = {
        name: start_command(
            f"node --invite {(directory / f'{name}.invite').read_text()} --dir {name}"
        )
        for name in ("unused", "revoked")
    }
    request.addfinalizer(nodes["unused"].kill)
    assert "revoked" in finish_command(nodes["revoked"], expected_exit_code=1)
    wait_for_node_status(directory / "unused/data", "active")

    run_command(f"export --output export {CONFIG}")
    assert "The audit passed" in run_command(f"audit export {GENESIS}")
    run_command(f"verify pruned-answers.jsonl --log export {GENESIS}")
