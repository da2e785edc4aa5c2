"""Everything that release 0.4.0 stored opens, and its records get the same verdicts and headers."""

import json
from urllib.request import Request, urlopen

import pytest

from tests.compatibility.test_version_2 import check_released_logs
from tests.compatibility.upgrade import GENESIS, check_upgrade
from tests.fixtures.archives import extract_version_3
from tests.system.helpers import CLAUSE, DEADLINE_MS, open_client, run_command
from venire.client.errors import AuthenticationError, ConflictError, PrunedError
from venire.protocol.certificate import decode_reply
from venire.protocol.entries import ChangeTenants


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return extract_version_3(tmp_path)


def test_records_get_the_verdicts_and_headers_of_the_release(directory):
    assert ChangeTenants in check_released_logs(directory / "logs.msgpack")


def test_answers_export_and_bundle_verify(directory):
    assert "16 certified, 1 refused" in run_command(f"verify answers.jsonl --log export {GENESIS}")
    assert "The audit passed: 445 rounds" in run_command(f"audit export {GENESIS}")
    run_command(f"verify review/contract.txt.bundle.json --document contract.txt {GENESIS}")


@pytest.mark.parametrize("option", ["", "--reference"])
@pytest.mark.parametrize("name", ["classifier", "embedder"])
def test_imported_model_gives_the_same_outputs(directory, name, option):
    lines = run_command(f"model run {option} --model {name}.model texts.jsonl").splitlines()
    expected_lines = (directory / f"{name}-outputs.jsonl").read_text().splitlines()
    assert list(map(json.loads, lines)) == list(map(json.loads, expected_lines))


def check_usage(directory, url):
    def index_rows(body):
        return {(row["tenant"], row["month"]): row for row in json.loads(body)["usage"]}

    headers = {"Authorization": f"Bearer {(directory / 'auditor.key').read_text()}"}
    with urlopen(Request(f"{url}/v1/usage", headers=headers)) as response:
        rows = index_rows(response.read())
    for key, stored in index_rows((directory / "usage.json").read_bytes()).items():
        for field in ("request_count", "text_size_bytes"):
            # The test adds requests of the tenant `local` alone.
            excess = rows[key][field] - stored[field]
            assert excess >= 0 if stored["tenant"] == "local" else excess == 0


def check_stored_data(cluster, directory):
    def open_tenant_client(tenant):
        api_key = None if tenant == "local" else (directory / f"{tenant}.key").read_text()
        return open_client(cluster.config_path, url=url, api_key=api_key)

    for url in cluster.gateway_urls:
        for tenant, name in (("local", "answers.jsonl"), ("acme", "acme-answers.jsonl")):
            with open_tenant_client(tenant) as client:
                for stored in map(decode_reply, (directory / name).read_bytes().splitlines()):
                    assert client.get_reply(stored.request_id) == stored
                    assert client.infer(stored.text, request_id=stored.request_id) == stored
                with pytest.raises(ConflictError):
                    client.infer("Another text.", request_id=stored.request_id)
        with open_tenant_client("local") as client:
            for request_id in ("pruned/0", "batch/11", "tombstone"):
                with pytest.raises(PrunedError):
                    client.get_reply(request_id)
            assert client.get_reply("pending/0", wait_ms=DEADLINE_MS).status == "refused"
        with open_tenant_client("former") as client, pytest.raises(PrunedError):
            client.get_reply("former/0")
        with open_tenant_client("revoked") as client, pytest.raises(AuthenticationError):
            client.infer(CLAUSE)
        check_usage(directory, url)


def test_network_resumes_from_its_disks_and_backups(directory, request):
    check_upgrade(directory, request, check_stored_data, rules_version=3)
