"""`venire deploy`, with one directory per machine."""

import base64
import re
import shutil
import socket
import ssl
from contextlib import suppress

import pytest

from tests.support.waiting import wait_until
from tests.system.helpers import (
    certify_clause,
    export_verifier,
    fetch_reply,
    run_command,
)
from tests.system.site import open_site
from venire.client.config import load_client_config
from venire.cluster.launcher import LocalCluster
from venire.config import load_config
from venire.deploy.enrollment import create_unverified_context
from venire.deploy.operator import OperatorDirectory
from venire.deploy.services import CONFIG_TYPES
from venire.files import read_json
from venire.node.config import Identity
from venire.protocol.invitation import decode_invitation
from venire.signer.config import load_signer_keys
from venire.tenancy.secret_file import read_secrets
from venire.transport.authority import issue_tls_files
from venire.transport.dialing import parse_address


@pytest.fixture
def site(tmp_path):
    with open_site(tmp_path) as site:
        yield site


def test_network_is_deployed_and_changed_from_its_inventory(site, tmp_path):
    def read_shares(index):
        return load_signer_keys(tmp_path / f"machine-{index}/signer/keys.json").shares

    config_path = site.config_path
    outputs = site.apply_inventory()
    assert len(outputs) == 3
    assert len({re.search(r"Plan hash: (\w+)", output)[1] for output in outputs.values()}) == 1
    site.start_nodes()
    old_reply, old_shares = certify_clause(config_path), read_shares(1)
    assert site.apply_inventory() == {}

    # machine-3 replaces the signer and the gateway of machine-0.
    site.set_machine(0, "log")
    site.set_machine(3, "signer", "gateway")
    outputs = site.apply_inventory()
    assert {name: output.count("Start or restart") for name, output in outputs.items()} == {
        "machine-1": 0,
        "machine-2": 0,
        "machine-3": 2,
    }
    assert len(read_shares(1)) == 1
    assert read_shares(1) != old_shares
    secret_paths = [tmp_path / f"machine-{index}/gateway/gateway.secret" for index in (0, 1, 3)]
    assert [len(read_secrets(path)) for path in secret_paths] == [1, 2, 2]
    site.stop_service("machine-0", "signer")
    site.stop_service("machine-0", "gateway")

    key_path = tmp_path / "machine-2/log/tls/key.pem"
    old_key = key_path.read_text()
    assert list(site.apply_inventory("--renew machine-2")) == ["machine-2"]
    assert key_path.read_text() != old_key

    # The threshold is 2 of 3, so the next answer needs both processes of machine-3.
    site.stop_service("machine-1", "signer")
    site.stop_service("machine-1", "gateway")
    new_reply = certify_clause(config_path)
    assert fetch_reply(config_path, old_reply.request_id) == old_reply
    verifier = export_verifier(config_path, tmp_path / "export")
    for reply in (old_reply, new_reply):
        assert reply.status == "certified"
        verifier.verify_reply(reply)


def test_copy_of_the_operator_directory_is_useless_after_the_recovery(site, tmp_path):
    def run_admin(command, directory, **options):
        location = f"--operator {directory} --config {directory}/client.json"
        return run_command(f"admin {command} {location}", **options)

    def list_node_authorities():
        paths = (tmp_path / "fleet").glob("keys/node-*/*.json")
        return [read_json(path, Identity).ca_pem for path in paths]

    site.apply_inventory()
    site.start_nodes()
    old_reply, operator = certify_clause(site.config_path), tmp_path / "operator"
    leaked = shutil.copytree(operator, tmp_path / "leaked")
    run_admin("policy add-gateway other 127.0.0.1:1 127.0.0.1:1", leaked)
    invite = decode_invitation(run_admin("invite issue", leaked)).invite
    run_admin("rotate operator-key", operator)
    # The copy still disconnects a gateway, and the recovery must undo that.
    run_admin("certificate revoke --role gateway --name gateway-0", leaked)
    fleet = LocalCluster(tmp_path / "fleet")
    fleet.stop("node-0")

    run_command(f"admin rotate ca --operator {operator}")
    assert len(site.apply_inventory()) == 3
    run_admin("rotate gateway-secret", operator)
    run_admin(f"invite revoke {base64.b64encode(invite.invite_key).decode()}", operator)
    assert "other" not in run_admin("policy show", operator)
    fleet.start("node-0")
    wait_until(lambda: list_node_authorities() == [(operator / "ca.pem").read_text()] * 4)

    for name in ("gateway-0", "gateway-1"):
        command = f"certificate revoke --role gateway --name {name}"
        run_admin(command, leaked, expected_error="no other gateway stored the revocation")
    run_admin("policy set-planned-size 5", leaked, expected_error="not signed by")
    authority = OperatorDirectory(leaked).read_keys().authority
    for path in tmp_path.glob("machine-*/*/config.toml"):
        role = path.parent.name
        config = load_config(CONFIG_TYPES[role], path)
        forged_role = "log" if role == "log" else "gateway"
        files = issue_tls_files(authority, tmp_path / "forged", role=forged_role, name="gateway-0")
        context = create_unverified_context()
        context.load_cert_chain(files.certificate_path, files.key_path)
        if role == "log":
            assert is_rejected(context, config.get_etcd_listen_address())
        address = config.listen_address if role == "log" else config.peer_listen_address
        assert is_rejected(context, address)
    # A client that has not replaced its `ca.pem` is still served.
    for config_path in (site.config_path, leaked / "client.json"):
        for url in load_client_config(config_path).gateway_urls:
            assert certify_clause(config_path, url=url).status == "certified"
    assert fetch_reply(site.config_path, old_reply.request_id) == old_reply
    assert site.apply_inventory() == {}


def is_rejected(context, address):
    """A server that accepts the certificate waits for a request, and the read times out."""
    with context.wrap_socket(socket.create_connection(parse_address(address), 5)) as connection:
        with suppress(ssl.SSLError, ConnectionResetError):
            return connection.recv(1) == b""
        return True
