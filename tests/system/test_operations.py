import contextlib
import re
import shutil
import signal
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.waiting import wait_until
from tests.system.deployment import NODE_COUNT, Deployment
from tests.system.helpers import (
    certify_clause,
    export_verifier,
    fetch_reply,
    fetch_status,
    open_client,
)
from venire.client.errors import AuthenticationError, GatewayError, PrunedError
from venire.cluster.layout import ClusterError
from venire.deploy.operator import OperatorDirectory
from venire.model.weights import build_model, load_model, save_model
from venire.node.signals import STATUS_SIGNAL
from venire.node.status import read_status
from venire.protocol.requests import compute_request_key
from venire.tenancy.keyring import Keyring
from venire.transport.dialing import parse_address
from venire.transport.revocation import RevocationSet


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with contextlib.closing(Deployment(tmp_path_factory.mktemp("deployment"))) as deployment:
        deployment.start_network()
        yield deployment


def find_error_type(network, reply, **client_options):
    try:
        assert fetch_reply(network.config_path, reply.request_id, **client_options) == reply
    except GatewayError as error:
        return type(error)
    return None


def test_gateway_is_not_ready_while_a_frontend_is_paused(network):
    def fetch_error():
        return fetch_status(network.config_path, network.get_url(0)).readiness_error or ""

    frontend = network.find_child("gateway-0", "frontend")
    frontend.suspend()
    try:
        wait_until(lambda: "child process" in fetch_error())
        assert certify_clause(network.config_path).status == "certified"
    finally:
        frontend.resume()
    wait_until(lambda: not fetch_error())


def test_api_key_rotation_keeps_the_tenant_and_its_answers(network):
    def run_key_command(arguments):
        return network.run_admin(f"key {arguments}")

    def is_accepted(api_key):
        errors = {find_error_type(network, reply, api_key=api_key, url=url) for url in urls}
        return errors == {None}

    urls, reply = [network.get_url(0), network.get_url(1)], certify_clause(network.config_path)
    api_key = run_key_command("create acme")
    assert is_accepted(api_key)
    run_key_command("limit acme --requests-per-minute 6000")
    listing = run_key_command("list")
    assert "6000/min" in listing
    assert api_key not in listing
    run_key_command("limit acme --unlimited")
    run_key_command(f"revoke {listing.splitlines()[-1].split()[1]}")
    assert find_error_type(network, reply, api_key=api_key) is AuthenticationError
    assert find_error_type(network, reply) is None


def test_rotation_replaces_and_revokes_a_certificate_without_a_restart(network, tmp_path):
    tls_directory = network.directory / "gateway-0" / "tls"
    old_key = (tls_directory / "key.pem").read_text()
    old_directory = shutil.copytree(tls_directory, tmp_path / "tls")
    network.wait_for_access(old_directory, is_expected=True)
    network.renew_certificate("gateway-0")
    network.wait_for_access(old_directory, is_expected=False)
    assert (tls_directory / "key.pem").read_text() != old_key
    addresses = [
        parse_address(network.get_address(f"gateway-{kind}", 0)) for kind in ("api", "node")
    ]
    expected = {(tls_directory / "certificate.pem").read_text()}
    wait_until(lambda: set(map(ssl.get_server_certificate, addresses)) == expected)
    certify_clause(network.config_path, url=network.get_url(0))


def test_revoked_signer_returns_with_a_new_certificate(network):
    network.run_admin("certificate revoke --role log --name signer-0", expected_error="no cert")
    network.run_admin("certificate revoke --role signer --name signer-0")
    network.wait_for_access(network.directory / "signer-0/tls", is_expected=False)
    wait_until(lambda: "signer-0" not in fetch_status(network.config_path).live_peers)
    certify_clause(network.config_path)
    network.renew_certificate("signer-0")
    wait_until(lambda: "signer-0" in fetch_status(network.config_path).live_peers)


def list_connected_gateways(network):
    network.fleet.processes.send_signal("node-0", STATUS_SIGNAL)
    return read_status(network.fleet.layout.get_data_directory("node-0")).connected_gateways


def test_nodes_and_clients_refuse_a_gateway_with_a_revoked_certificate(network):
    def count_refusals():
        return (network.fleet.directory / "logs/node-0.log").read_text().count("is revoked")

    network.run_admin("certificate revoke --role gateway --name gateway-0")
    wait_until(lambda: list_connected_gateways(network) == ["gateway-1"])
    wait_until(count_refusals)
    path = network.config_path.with_name("ca.pem")
    digest = RevocationSet(network.directory / "gateway-1/tls/ca.pem").digest
    wait_until(lambda: certify_clause(network.config_path) and RevocationSet(path).digest == digest)
    network.renew_certificate("gateway-0")
    wait_until(lambda: list_connected_gateways(network) == ["gateway-0", "gateway-1"])
    certify_clause(network.config_path, url=network.get_url(0))


def test_gateway_is_added_and_retired(network):
    reply, url = certify_clause(network.config_path), network.get_url(2)
    network.deploy_gateway(2)
    network.run_admin(f"policy add-gateway {network.format_gateway(2)}")
    wait_until(lambda: fetch_status(network.config_path, url).serving_node_count == NODE_COUNT)
    assert fetch_reply(network.config_path, reply.request_id, url=url) == reply
    reply = certify_clause(network.config_path, url=url)
    wait_until(lambda: "gateway-2" in list_connected_gateways(network))

    network.run_admin("policy retire-gateway gateway-2")
    wait_until(lambda: list_connected_gateways(network) == ["gateway-0", "gateway-1"])
    network.wait_for_access(network.directory / "gateway-2/tls", is_expected=False)
    network.stop_process("gateway-2")
    assert fetch_reply(network.config_path, reply.request_id) == reply


def test_gateway_secret_is_rotated_while_a_gateway_is_down(network):
    def read_secret_files():
        return {path.read_bytes() for path in network.directory.glob("gateway-[01]/gateway.secret")}

    old_reply, [old_content] = certify_clause(network.config_path), read_secret_files()
    network.stop_process("gateway-1")
    network.run_admin("rotate gateway-secret")
    new_reply = certify_clause(network.config_path)
    network.start_process("gateway-1")
    for reply in (old_reply, new_reply):
        with open_client(network.config_path, url=network.get_url(1)) as client:
            assert client.infer(reply.text, request_id=reply.request_id) == reply
    [new_content] = read_secret_files()
    assert new_content[:-32] == old_content
    for reply, content in ((old_reply, old_content), (new_reply, new_content)):
        request_key = compute_request_key(tenant_id=client.tenant_id, request_id=reply.request_id)
        salt = Keyring(content[-32:]).derive_salt(request_key=request_key, text=reply.text.encode())
        assert reply.certificate.salt == salt


def test_operator_key_is_rotated(network, tmp_path):
    old_directory = shutil.copytree(network.directory / "operator", tmp_path / "operator")
    network.run_admin("rotate operator-key")
    network.run_admin(
        f"policy set-planned-size 7 --operator {old_directory}", expected_error="not signed by"
    )
    # This state remains if the command is interrupted after the policy change.
    secret = OperatorDirectory(network.directory / "operator").read_keys().operator_secret
    OperatorDirectory(old_directory).next_secret_path.write_bytes(secret)
    network.run_admin(f"rotate operator-key --operator {old_directory}")
    # That key may have leaked with the directory, so the repetition replaces it too.
    network.run_admin("policy set-planned-size 7", expected_error="not signed by")
    assert OperatorDirectory(old_directory).read_keys().operator_secret != secret
    shutil.copy(old_directory / "operator-keys.json", network.directory / "operator")
    network.run_admin("rotate operator-key")
    # Nodes connect again with invites that the first key signed.
    network.stop_process("gateway-1")
    network.start_process("gateway-1")
    reply = certify_clause(network.config_path, url=network.get_url(1))
    export_verifier(network.config_path, tmp_path / "log").verify_reply(reply)


def test_signer_is_replaced_under_the_same_beacon_key(network, tmp_path):
    old_reply, genesis = certify_clause(network.config_path), f"--genesis {network.genesis_path}"
    network.run_ceremony("second", (1, 2), (1, 2, 3), f"plan-reshare {genesis}")
    deletion = f"delete-old-shares {genesis}"
    network.run_signer_step("second", 1, deletion, expected_error="policy in force")
    network.deploy_signer(3)
    network.run_admin(f"policy replace-signers --ceremony {network.directory}/second")
    for index in range(3):
        assert network.run_signer_step("second", index, deletion) == "Old shares deleted: 1"
    network.run_admin(
        f"policy replace-signers --ceremony {network.directory}/first",
        expected_error="does not reshare the shares that are in force",
    )
    network.wait_for_access(network.directory / "signer-0/tls", is_expected=False)
    network.stop_process("signer-0")
    # The threshold is 2 of 3, so the next answer needs the new signer.
    network.stop_process("signer-1")
    new_reply = certify_clause(network.config_path)
    network.start_process("signer-1")
    verifier = export_verifier(network.config_path, tmp_path)
    verifier.verify_reply(old_reply)
    verifier.verify_reply(new_reply)


def test_model_is_rolled_out_while_a_request_for_the_old_one_is_pending(network, tmp_path):
    def signal_nodes(signal_number):
        for node in network.fleet.list_processes():
            network.fleet.processes.send_signal(node.name, signal_number)

    def count_downloads():
        statuses = [fetch_status(network.config_path, network.get_url(index)) for index in range(2)]
        return min(status.model_node_counts[new_id] for status in statuses)

    old_model, path = load_model(), tmp_path / "new.model"
    labels = [label.upper() for label in old_model.manifest.labels]
    save_model(build_model(old_model.weights, labels), path)
    old_id = old_model.model_id.hex()
    with open_client(network.config_path) as client:
        assert client.infer("A clause.", model="clauses").status == "certified"
    network.run_admin(f"model add {path}", expected_error="gateway-0 lacks model")
    for index in range(2):
        model_directory = network.directory / f"gateway-{index}" / "models"
        new_id = network.run_admin(f"model install {path} --model-directory {model_directory}")
    signal_nodes(signal.SIGSTOP)
    network.run_admin(f"model add {path}")
    network.run_admin(f"model set-default {new_id}", expected_error="0 of 6 nodes have the model")
    signal_nodes(signal.SIGCONT)
    network.run_admin(f"model retire {old_id}", expected_error="is the default")
    wait_until(lambda: count_downloads() == NODE_COUNT)

    signal_nodes(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        pending_reply = executor.submit(certify_clause, network.config_path)
        wait_until(lambda: fetch_status(network.config_path).pending_count)
        network.run_admin(f"model set-default {new_id}")
        network.run_admin(f"model retire {old_id}", expected_error="1 pending requests")
        signal_nodes(signal.SIGCONT)
    old_reply = pending_reply.result()
    network.run_admin(f"model retire {old_id}")
    assert old_reply.certificate.evidence.model_id == old_model.model_id
    assert certify_clause(network.config_path).output.label == old_reply.output.label.upper()
    export_verifier(network.config_path, tmp_path / "log").verify_reply(old_reply)


def test_pruning_deletes_old_answers_and_keeps_their_ids_bound(network):
    old_reply = certify_clause(network.config_path)
    assert "through round 0" in network.run_admin("policy prune --older-than 1h")
    network.run_admin("policy prune --older-than 0s")
    new_reply = certify_clause(network.config_path)
    wait_until(lambda: find_error_type(network, old_reply) is PrunedError)
    assert find_error_type(network, new_reply) is None
    with open_client(network.config_path) as client, pytest.raises(PrunedError):
        client.infer("Another clause.", request_id=old_reply.request_id)


def test_gateway_is_restored_from_a_backup(network, tmp_path):
    url, machine = network.get_url(1), network.directory / "gateway-1"
    arguments = f"gateway {tmp_path}/backup --config {machine}/config.toml"
    earlier_reply = certify_clause(network.config_path, url=url)
    network.run_admin(f"restore {arguments}", expected_error="is not a backup")
    network.run_admin(f"backup {arguments}")
    network.run_admin(f"restore {arguments}", expected_error="move it away first")
    later_reply = certify_clause(network.config_path, url=url)
    network.stop_process("gateway-1")
    (machine / "data").rename(machine / "lost")
    output = network.run_admin(f"restore {arguments}")
    restored_round = int(re.search(r"round (\d+)", output)[1])
    assert restored_round >= earlier_reply.certificate.outcome.header.round
    network.start_process("gateway-1")
    for reply in (earlier_reply, later_reply):
        assert fetch_reply(network.config_path, reply.request_id, url=url) == reply


def test_planned_size_sets_the_dishonest_count(network):
    network.run_admin("policy set-planned-size 13", expected_error="would stop all answers")
    network.run_admin("policy set-planned-size 1", expected_error="invalid policy")
    network.run_admin("policy set-planned-size 11")
    assert "planned size  11" in network.run_admin("policy show")
    assert certify_clause(network.config_path).certificate.draw.header.dishonest_count == 3


def test_fleet_cannot_outgrow_its_invites(network):
    with pytest.raises(ClusterError, match="0 unused invites"):
        network.fleet.add_nodes(1)
