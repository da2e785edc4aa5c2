"""Commands whose directory holds a wrong secret, or is in use by another command."""

import fcntl
import os
import shutil

import pytest

from tests.support.waiting import wait_until
from tests.system.helpers import (
    certify_clause,
    fetch_reply,
    finish_command,
    run_command,
    start_command,
)
from venire.deploy.errors import DeploymentError
from venire.deploy.network import RemoteNetwork
from venire.deploy.operator import OperatorDirectory
from venire.protocol.authorization import sign_tenants
from venire.tenancy.keyring import Keyring
from venire.tenancy.secret_file import read_secrets
from venire.tenancy.tenants import TenantsError, encrypt_tenants


def flip_last_bit(path):
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def test_wrong_secret_encrypts_nothing_and_earlier_damage_is_repaired(start_cluster, tmp_path):
    def run_admin(command, directory=None, **options):
        directory = directory or cluster.layout.operator_directory
        location = f"--operator {directory} --config {cluster.config_path}"
        return run_command(f"admin {command} {location}", **options)

    def is_unreadable():
        try:
            cluster.tenants.list_tenants()
        except (DeploymentError, TenantsError) as error:
            return "key reencrypt" in str(error)
        return False

    cluster = start_cluster(4)
    reply, damaged = certify_clause(cluster.config_path), tmp_path / "damaged"
    for generation in range(2):
        shutil.copytree(cluster.layout.operator_directory, damaged, dirs_exist_ok=True)
        flip_last_bit(damaged / "gateway.secret")
        for command in ("key create acme", "rotate gateway-secret"):
            run_admin(command, damaged, expected_error=f"holds a wrong generation {generation}")
        if generation == 0:
            run_admin("rotate gateway-secret")
    assert fetch_reply(cluster.config_path, reply.request_id) == reply

    # An earlier release signed these tenants without checking the secret.
    tenants, operator = cluster.tenants.list_tenants(), OperatorDirectory(damaged)
    keyring = Keyring(bytes(32))
    keyring.add_secret(1, read_secrets(operator.gateway_secret_path)[1])
    keyring.activate_generation(1)
    network = RemoteNetwork(operator.read_genesis(), cluster.gateway_urls)
    network.submit_tenants(
        sign_tenants(
            encrypt_tenants(tenants, keyring),
            network.fetch_tenants(),
            network_id=network.network_id,
            operator_secret=operator.read_keys().operator_secret,
        )
    )
    wait_until(is_unreadable)
    run_admin(f"key reencrypt {operator.gateway_secret_path}")
    assert cluster.tenants.list_tenants() == tenants
    assert fetch_reply(cluster.config_path, reply.request_id) == reply


@pytest.mark.parametrize(
    "arguments",
    [
        "admin rotate ca",
        "admin rotate operator-key --url http://127.0.0.1:1",
        "admin rotate gateway-secret --url http://127.0.0.1:1",
        "admin policy retire-gateway gateway-0 --url http://127.0.0.1:1",
        "admin init",
    ],
)
def test_command_that_writes_the_directory_waits_for_another(tmp_path, arguments):
    """Without a genesis file, the commands that need a network fail before they connect."""
    OperatorDirectory(tmp_path).create_keys()
    keys_path, descriptor = tmp_path / "operator-keys.json", os.open(tmp_path, os.O_RDONLY)
    keys = keys_path.read_bytes()
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        command = start_command(f"{arguments} --operator {tmp_path}")
        assert "Waiting for another command" in command.stdout.readline()
        assert keys_path.read_bytes() == keys
    finally:
        os.close(descriptor)
    replaces_keys = arguments == "admin rotate ca"
    finish_command(command, 0 if replaces_keys else 1)
    assert (keys_path.read_bytes() != keys) == replaces_keys
