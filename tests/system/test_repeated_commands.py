"""Commands that are interrupted after each entry that they submit, and are then repeated."""

import base64
from contextlib import suppress
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.support.waiting import wait_until
from tests.system.helpers import run_command
from venire.deploy.changes import Administrator
from venire.deploy.errors import DeploymentError
from venire.deploy.invites import issue_invites
from venire.deploy.network import RemoteNetwork
from venire.deploy.operator import OperatorDirectory
from venire.protocol import ed25519
from venire.protocol.invitation import decode_invitation, encode_invitation


class InterruptionError(Exception):
    pass


class Operator:
    def __init__(self, cluster, monkeypatch):
        self._cluster, self._monkeypatch = cluster, monkeypatch
        self.directory = OperatorDirectory(cluster.layout.operator_directory)
        self.network = RemoteNetwork(self.directory.read_genesis(), cluster.gateway_urls)
        self.entries = []

    def run_admin(self, command, **options):
        cluster = self._cluster
        location = f"--operator {cluster.layout.operator_directory} --config {cluster.config_path}"
        return run_command(f"admin {command} {location}", **options)

    def repeat_command(self, command):
        """Each run submits one entry more than the previous one. Return the last one's output."""

        def submit_and_interrupt(network, entry):
            submit_entry(network, entry)
            self.entries.append(entry)
            if len(self.entries) == last_count:
                raise InterruptionError

        submit_entry, self.entries = RemoteNetwork.submit_entry, []
        with self._monkeypatch.context() as monkeypatch:
            monkeypatch.setattr(RemoteNetwork, "submit_entry", submit_and_interrupt)
            run_count = 0
            while True:
                run_count += 1
                last_count = len(self.entries) + run_count
                with suppress(InterruptionError):
                    return self.run_admin(command)


@pytest.fixture
def operator(start_cluster, monkeypatch):
    return Operator(start_cluster(6), monkeypatch)


def test_repeated_commands_add_no_invite(operator):
    invites = operator.repeat_command("invite issue --count 2").split()
    assert len(invites) == len({key for item in operator.entries for key in item.invite_keys}) == 2
    command = f"invite reissue {' '.join(invites)}"
    invites = operator.repeat_command(command).split()
    assert len(invites) == len({key for item in operator.entries for key in item.invite_keys}) == 2
    operator.run_admin(command, expected_error="2 of the invites have already ended")
    assert operator.run_admin("invite issue --count 2").split() != invites


def test_invite_of_an_interrupted_command_is_not_issued_after_a_key_rotation(operator, monkeypatch):
    with monkeypatch.context() as patch, suppress(InterruptionError):
        patch.setattr(RemoteNetwork, "submit_entry", Mock(side_effect=InterruptionError))
        operator.run_admin("invite issue")
    [path] = operator.directory.pending_invites_directory.iterdir()
    leaked_invite = path.read_text()
    operator.run_admin("rotate operator-key")
    assert leaked_invite not in operator.run_admin("invite issue")


def test_repeated_commands_withdraw_the_old_keys(operator):
    network, directory = operator.network, operator.directory
    operator.repeat_command("policy retire-gateway gateway-2")
    policy = network.fetch_policy()
    assert not policy.has_gateway("gateway-2")
    assert policy.secret_generation > 0
    certificate = directory.read_latest_certificate(role="gateway", name="gateway-2")
    wait_until(
        lambda: certificate.serial_number in network.fetch_revoked_serial_numbers(directory.ca_path)
    )
    operator.run_admin("policy retire-gateway gateway-9", expected_error="is not one of")

    # A copy of the directory may hold the key of an interrupted rotation.
    directory.next_secret_path.write_bytes(leaked_secret := ed25519.generate_secret_key())
    operator.run_admin("rotate operator-key")
    secret = directory.read_keys().operator_secret
    assert secret != leaked_secret
    assert network.fetch_policy().operator_key == ed25519.derive_public_key(secret)


def test_revoked_invite_of_an_interrupted_command_is_not_printed(operator, monkeypatch):
    def submit_and_interrupt(network, entry):
        submit_entry(network, entry)
        raise InterruptionError

    submit_entry = RemoteNetwork.submit_entry
    with monkeypatch.context() as patch, suppress(InterruptionError):
        patch.setattr(RemoteNetwork, "submit_entry", submit_and_interrupt)
        operator.run_admin("invite issue --count 2")
    [path] = operator.directory.pending_invites_directory.iterdir()
    revoked_invite, valid_invite = path.read_text().split()
    key = base64.b64encode(decode_invitation(revoked_invite).invite.invite_key).decode()
    for _ in range(2):
        operator.run_admin(f"invite revoke {key}")
    administrator = Administrator(operator.directory, operator.network)
    with (
        pytest.raises(DeploymentError, match="1 of the interrupted command's 2 invites"),
        administrator.issue_invites(2, validity_s=7 * 86_400) as invites,
    ):
        printed_invites = list(invites)
    assert printed_invites == [valid_invite]
    assert len(set(operator.run_admin("invite issue --count 2").split()) - {valid_invite}) == 2


def test_revoking_an_altered_invite_fails(shared_cluster, monkeypatch):
    operator = Operator(shared_cluster, monkeypatch)
    policy = operator.network.genesis.policy
    [invite] = issue_invites(operator.directory, policy, count=1, validity_s=60)
    invitation = decode_invitation(invite)
    altered = replace(invitation, invite=replace(invitation.invite, invite_key=bytes(32)))
    operator.run_admin(f"invite revoke {encode_invitation(altered)}", expected_error="altered")


def test_revoking_a_key_of_no_invite_fails(shared_cluster, monkeypatch):
    key = base64.b64encode(bytes(range(32))).decode()
    Operator(shared_cluster, monkeypatch).run_admin(f"invite revoke {key}", expected_error="invite")


def test_refused_reissue_hides_no_invite_of_an_interrupted_command(operator):
    administrator = Administrator(operator.directory, operator.network)
    ended_invite = operator.run_admin("invite issue").strip()
    operator.run_admin(f"invite revoke {ended_invite}")
    with (
        suppress(InterruptionError),
        administrator.issue_invites(2, validity_s=7 * 86_400) as invites,
    ):
        valid_invites = list(invites)
        raise InterruptionError
    operator.run_admin(
        f"invite reissue {valid_invites[0]} {ended_invite}", expected_error="already ended"
    )
    assert operator.run_admin("invite issue --count 2").split() == valid_invites
