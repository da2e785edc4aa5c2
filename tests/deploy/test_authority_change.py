"""`venire deploy apply` with a new CA or public HTTPS. Mocks stand for the machines."""

from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from tests.deploy.test_moves import build_inventory, plan_rollout
from venire.deploy import changes, rollout
from venire.deploy.changes import Administrator
from venire.deploy.errors import DeploymentError


def omit_machines(inventory, *names):
    machines = {name: item for name, item in inventory.machines.items() if name not in names}
    return replace(inventory, machines=machines)


@pytest.mark.parametrize("trust_data", [False, True])
def test_restart_skips_the_confirmation_only_on_request(tmp_path, monkeypatch, trust_data):
    applied, options = build_inventory(), {"has_new_authority": True, "trust_data": trust_data}
    inventory = omit_machines(applied, "signer-3", "signer-4")
    plan = plan_rollout(tmp_path, monkeypatch, applied, inventory, **options)
    monkeypatch.setattr(plan, "_wait_for_file", MagicMock())
    if trust_data:
        plan._start_machines()
    else:
        with pytest.raises(DeploymentError, match="--trust-data"):
            plan._start_machines()
    start_files = {mailbox.sent.get("start") for mailbox in plan._mailboxes.values()}
    assert start_files == {b"signer" if trust_data else None}


@pytest.mark.parametrize("trust_data", [False, True])
def test_signers_can_skip_the_confirmation_beside_one_omitted(tmp_path, monkeypatch, trust_data):
    """One of the other four may have an empty store, which confirms nothing."""
    applied, options = build_inventory(), {"has_new_authority": True, "trust_data": trust_data}
    inventory = omit_machines(applied, "signer-4")
    plan = plan_rollout(tmp_path, monkeypatch, applied, inventory, **options)
    monkeypatch.setattr(plan, "_wait_for_file", MagicMock())
    plan._start_machines()
    start_files = {mailbox.sent["start"] for mailbox in plan._mailboxes.values()}
    assert start_files == {b"signer" if trust_data else b""}


def test_empty_signer_beside_an_omitted_one_fails_before_the_restart(tmp_path, monkeypatch):
    applied = build_inventory()
    inventory = omit_machines(applied, "signer-4")
    plan = plan_rollout(tmp_path, monkeypatch, applied, inventory, has_new_authority=True)
    monkeypatch.setattr(plan, "_wait_for_file", MagicMock())
    plan._mailboxes["signer-3"].received["lacks-store"] = b""
    with pytest.raises(DeploymentError, match="--trust-data"):
        plan._start_machines()


def test_later_command_reshares_for_a_signer_without_keys(tmp_path, monkeypatch):
    inventory = build_inventory()
    plan = plan_rollout(tmp_path, monkeypatch, inventory, inventory, has_new_authority=True)
    monkeypatch.setattr(rollout, "EnrollmentServer", MagicMock())
    for name in (
        "_send_assignments",
        "_wait_for_file",
        "_send_network_files",
        "_write_client_config",
        "_unlist_unknown_gateways",
    ):
        monkeypatch.setattr(plan, name, MagicMock())
    plan._mailboxes["signer-4"].received["lacks-keys"] = b""
    assert plan.run("127.0.0.1:1") == ["signer-4"]
    assert rollout.Rollout(inventory, plan._operator, print)._has_ceremony


def test_secret_is_rotated_only_after_every_lost_gateway_is_unlisted(tmp_path, monkeypatch):
    def change_policy(_, *, gateways):
        policy.gateways = gateways
        return policy

    applied = build_inventory()
    inventory = omit_machines(applied, "gateway-1", "gateway-2")
    plan, administrator = plan_rollout(tmp_path, monkeypatch, applied, inventory), MagicMock()
    policy = SimpleNamespace(gateways=applied.list_gateway_specs(), signers=(), rules_version=3)
    administrator.network.fetch_policy.return_value = policy
    administrator.network.fetch_statuses.return_value = [
        SimpleNamespace(
            name="gateway-0", is_ready=True, serving_node_count=4, roster_size=4, member_count=4
        )
    ]
    administrator.change_policy = change_policy
    administrator.retire_gateway = partial(Administrator.retire_gateway, administrator)
    monkeypatch.setattr(plan, "_create_administrator", lambda: administrator)
    # A rotation needs a certificate of the new CA for each listed gateway.
    recipient_counts = []
    monkeypatch.setattr(changes, "replace", MagicMock())
    monkeypatch.setattr(changes, "check_secret_rotation", MagicMock())
    monkeypatch.setattr(
        changes, "rotate_gateway_secret", lambda _: recipient_counts.append(len(policy.gateways))
    )
    plan._change_policy(MagicMock())
    assert set(recipient_counts) == {1}


def test_public_https_in_the_settings_of_each_machine_is_trusted(tmp_path, monkeypatch):
    inventory = build_inventory()
    settings = {"gateway": {"https": {"certificate_path": "public.pem", "key_path": "key.pem"}}}
    machines = {
        name: replace(machine, settings=settings) if machine.gateway else machine
        for name, machine in inventory.machines.items()
    }
    inventory = replace(inventory, machines=machines)
    plan = plan_rollout(tmp_path, monkeypatch, inventory, inventory)
    assert plan._get_https_ca_path() is None
    machines["gateway-0"] = replace(machines["gateway-0"], settings={})
    assert not replace(inventory, machines=machines).has_public_https()
