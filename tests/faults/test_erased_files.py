"""Erased ciphertexts leave the files of real replicas, including those that version 1 wrote."""

import shutil
from contextlib import closing

import pytest

from tests.api.harness import Caller
from tests.fixtures.archives import extract_version_1
from tests.support.disks import read_all_files
from tests.support.waiting import wait_until
from tests.system.helpers import fetch_reply, run_command
from venire.cluster.launcher import LocalCluster
from venire.ledger.outcomes import OutcomeIndex
from venire.ledger.rocks import RocksStore
from venire.ledger.schema import Tables
from venire.protocol.api import parse_tenant_id
from venire.protocol.certificate import decode_reply
from venire.protocol.payloads import decode_itemized_payload
from venire.protocol.requests import compute_request_key
from venire.replica.maintenance import ERASURE_DEADLINE_S

GATEWAY = "--config cluster/gateway-0.toml"
OPERATOR = "--config cluster/cluster.json --operator cluster/operator"


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster = LocalCluster(extract_version_1(tmp_path) / "cluster")
    try:
        cluster.up()
        yield cluster
    finally:
        cluster.down()


def take_backup(cluster):
    directory = cluster.directory.with_name("backup")
    shutil.rmtree(directory, ignore_errors=True)
    run_command(f"admin backup gateway {directory} {GATEWAY}")
    return directory


def read_ciphertexts(cluster, api_key, request_id):
    """Return the authentication tags of the request's text and output."""
    with closing(RocksStore(take_backup(cluster) / "store")) as store:
        tables, tags = Tables(store), []
        state = OutcomeIndex(tables).get_state(
            compute_request_key(parse_tenant_id(api_key), request_id)
        )
        for position, index in (
            (state.accept_position, state.accept_index),
            (state.settle_position, state.leaf_index),
        ):
            itemized = decode_itemized_payload(payload := tables.payloads[position])
            tags.append((itemized.items[index] if itemized else payload)[-16:])
    assert len(list_holders(cluster, tags)) >= 4
    return tags


def list_holders(cluster, tags):
    return [
        status.name
        for status in cluster.list_processes("gateway") + cluster.list_processes("signer")
        if any(map(read_all_files(status.data_directory).__contains__, tags))
    ]


def wait_until_erased(cluster, tags):
    wait_until(lambda: not list_holders(cluster, tags), timeout_s=ERASURE_DEADLINE_S)
    assert not any(map(read_all_files(take_backup(cluster)).__contains__, tags))


def test_erased_bytes_leave_every_file_and_do_not_return(cluster, tmp_path):
    replies = list(map(decode_reply, (tmp_path / "answers.jsonl").read_bytes().splitlines()))
    erased = next(item for item in replies if item.output and item.certificate.leaf_index)
    replies.remove(erased)
    callers = [Caller(url, cluster.api_key) for url in cluster.gateway_urls]
    path = "/v1/requests/?request_id=" + erased.request_id.replace("/", "%2F")
    assert callers[0].send_request("DELETE", path).status == 409
    run_command(f"admin policy upgrade --issued-invites 1 {OPERATOR}")

    other_key = cluster.tenants.create_api_key("other")
    other_caller = Caller(cluster.gateway_urls[0], other_key)
    wait_until(lambda: other_caller.submit_text("new").status == 200)
    assert callers[0].submit_text("new").status == 200
    tags = read_ciphertexts(cluster, cluster.api_key, erased.request_id)
    tags += read_ciphertexts(cluster, other_key, "new")
    shutil.move(take_backup(cluster), "old-backup")

    assert callers[2].send_request("DELETE", path).status == 204
    run_command(f"admin erase other {OPERATOR}", expected_error="record no tenant")
    run_command(f"admin key retention other 90d {OPERATOR}", expected_error="record no tenant")
    assert other_caller.read_reply("new").status == 410
    wait_until_erased(cluster, tags)

    names = ("gateway-0", "gateway-1", "signer-0")
    cluster.stop(*names)
    for name in names:
        shutil.rmtree(cluster.layout.get_data_directory(name))
    run_command(f"admin restore gateway old-backup {GATEWAY}")
    run_command("admin restore signer signer-backup --config cluster/signer-0.toml")
    cluster.up()
    for caller, url in zip(callers, cluster.gateway_urls, strict=True):
        assert caller.read_reply(erased.request_id).status == 410
        assert caller.submit_text(erased.request_id, "Another text.").status == 410
        assert caller.read_reply("new").status == 200
        for reply in replies:
            stored = fetch_reply(cluster.config_path, reply.request_id, url=url)
            assert (stored.text, stored.certificate) == (reply.text, reply.certificate)
    wait_until_erased(cluster, tags)

    tags = read_ciphertexts(cluster, cluster.api_key, "single/0")
    tags += read_ciphertexts(cluster, cluster.api_key, "new")
    run_command(f"admin policy prune --older-than 1s {OPERATOR}")
    wait_until_erased(cluster, tags)
    run_command(f"admin erase other {OPERATOR}")
    run_command(f"admin erase unknown {OPERATOR}", expected_error="no tenant named")
