"""`venire deploy apply` with a new CA or public HTTPS. Mocks stand for the machines."""

from contextlib import nullcontext, suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from tests.deploy.test_moves import LIGHT_SETTINGS, build_inventory, change_settings, plan_rollout
from venire.deploy import changes, joining, rollout
from venire.deploy.changes import Administrator
from venire.deploy.errors import DeploymentError


def omit_machines(inventory, *names):
    machines = {name: item for name, item in inventory.machines.items() if name not in names}
    return replace(inventory, machines=machines)


def change_host(inventory, name):
    machine = replace(inventory.machines[name], host="127.0.0.2")
    return replace(inventory, machines=inventory.machines | {name: machine})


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


def report_from_machine(plan, machine_name, directory, monkeypatch, *, is_ready):
    """Run the machine's `join` until it waits for its start. Its store's directory exists."""

    def receive_file(name):
        if name == "start":
            raise InterruptedError
        return mailbox.sent.get(name, b"")

    plan._send_assignments(MagicMock())
    mailbox = plan._mailboxes[machine_name]
    [process] = msgspec.json.decode(mailbox.sent["assignment"])["processes"]
    for name in (process["role"], "store"):
        (directory / name).mkdir(parents=True)
    (directory / process["role"] / "config.toml").write_text(process["config"])
    (directory / process["role"] / "keys.json").touch()
    config = MagicMock(data_directory=directory, get_new_store_path=lambda: directory / "absent")
    client = MagicMock(receive_file=receive_file, send_file=mailbox.received.setdefault)
    monkeypatch.setattr(joining, "EnrollmentClient", lambda _: client)
    monkeypatch.setattr(joining, "load_config", lambda *_: config)
    monkeypatch.setattr(joining, "decode_genesis", MagicMock())
    monkeypatch.setattr(joining, "is_process_ready", lambda *_: is_ready)
    for name in ("_install_certificate", "_write_files"):
        monkeypatch.setattr(joining.MachineSetup, name, MagicMock())
    with pytest.raises(InterruptedError):
        joining.MachineSetup("token", directory, print).run(print, uses_systemd=False)


@pytest.mark.parametrize("role", ["log", "signer"])
@pytest.mark.parametrize(("is_ready", "trust_data"), [(True, False), (False, False), (False, True)])
def test_stopped_voter_beside_an_omitted_one_needs_trust_data(
    tmp_path, monkeypatch, role, is_ready, trust_data
):
    """Only its start shows whether its disk is empty or corrupt."""
    applied = build_inventory(counts={"log": 5, "signer": 5, "gateway": 1})
    inventory = omit_machines(applied, f"{role}-4")
    inventory.machines["replacement"] = applied.machines[f"{role}-4"]
    options = {"has_new_authority": True, "trust_data": trust_data}
    plan = plan_rollout(tmp_path, monkeypatch, applied, inventory, **options)
    monkeypatch.setattr(plan, "_wait_for_file", MagicMock())
    report_from_machine(plan, f"{role}-3", tmp_path / "machine", monkeypatch, is_ready=is_ready)
    is_refused = not (is_ready or trust_data)
    with pytest.raises(DeploymentError, match="--trust-data") if is_refused else nullcontext():
        plan._start_machines()
    start_files = {mailbox.sent.get("start") for mailbox in plan._mailboxes.values()}
    assert start_files == {None if is_refused else role.encode() * trust_data}


@pytest.mark.parametrize("is_ready", [False, True])
def test_new_authority_is_refused_before_any_certificate_is_issued(tmp_path, monkeypatch, is_ready):
    def join_last_machine(_):
        report_from_machine(plan, "signer-3", tmp_path / "machine", monkeypatch, is_ready=is_ready)
        plan._mailboxes["signer-3"].received["request-signer"] = b"request"

    applied = build_inventory()
    inventory = omit_machines(applied, "signer-4")
    plan = plan_rollout(tmp_path, monkeypatch, applied, inventory, has_new_authority=True)
    for role, name, machine_name, _ in plan._processes:
        if name != "signer-3":
            plan._mailboxes[machine_name].received[f"request-{role}"] = b"request"
    monkeypatch.setattr(rollout, "EnrollmentServer", MagicMock())
    monkeypatch.setattr(rollout, "time", MagicMock(monotonic=lambda: 0, sleep=join_last_machine))
    monkeypatch.setattr(plan._operator, "issue_chain", MagicMock(side_effect=InterruptedError))
    with pytest.raises(InterruptedError if is_ready else DeploymentError):
        plan.run("127.0.0.1:1")
    assert "request-signer" in plan._mailboxes["signer-3"].received


def start_without_applied_inventory(directory, monkeypatch, *, genesis_signer_count, **options):
    """Two of five signers are omitted. Return the roles that each machine may start unconfirmed."""
    applied = build_inventory()
    operator = plan_rollout(directory, monkeypatch, applied, applied)._operator
    (directory / "applied-inventory.json").unlink()
    operator.read_genesis().policy.signers = [MagicMock()] * genesis_signer_count
    inventory = omit_machines(applied, "signer-3", "signer-4")
    plan = rollout.Rollout(inventory, operator, print, has_new_authority=True, **options)
    monkeypatch.setattr(plan, "_wait_for_file", MagicMock())
    with suppress(DeploymentError):
        plan._check_machines()
        plan._start_machines()
    return {mailbox.sent.get("start") for mailbox in plan._mailboxes.values()}


@pytest.mark.parametrize(
    ("signer_count", "trust_data", "expected"),
    [(5, False, None), (5, True, b"signer"), (3, True, b"signer")],
)
def test_omitted_signers_need_trust_data_without_an_applied_inventory(
    tmp_path, monkeypatch, signer_count, trust_data, expected
):
    options = {"genesis_signer_count": signer_count, "trust_data": trust_data}
    assert start_without_applied_inventory(tmp_path, monkeypatch, **options) == {expected}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the present policy is unknown")
def test_omitted_signers_of_a_grown_network_are_noticed_without_an_applied_inventory(
    tmp_path, monkeypatch
):
    assert start_without_applied_inventory(tmp_path, monkeypatch, genesis_signer_count=3) == {None}


def test_machine_with_a_new_host_is_not_restarted_at_its_previous_one(tmp_path, monkeypatch):
    applied = build_inventory()
    inventory = change_host(applied, "log-2")
    plan = plan_rollout(tmp_path, monkeypatch, applied, inventory, has_new_authority=True)
    assert plan.list_machine_names() == applied.machines.keys() - {"log-2"}


def test_new_authority_needs_a_gateway_with_a_ledger(tmp_path, monkeypatch):
    applied = change_settings(build_inventory(), "gateway-2", LIGHT_SETTINGS)
    inventory = omit_machines(applied, "gateway-0", "gateway-1")
    with pytest.raises(DeploymentError, match="apply the new CA first"):
        plan_rollout(tmp_path, monkeypatch, applied, inventory, has_new_authority=True)


def test_later_command_renews_an_omitted_machine_that_returns(tmp_path, monkeypatch):
    applied = build_inventory()
    inventory = omit_machines(applied, "signer-4")
    plan = plan_rollout(tmp_path, monkeypatch, applied, inventory, has_new_authority=True)
    monkeypatch.setattr(rollout, "EnrollmentServer", MagicMock())
    for name in (
        "_wait_for_file",
        "_send_network_files",
        "_write_client_config",
        "_unlist_unknown_gateways",
    ):
        monkeypatch.setattr(plan, name, MagicMock())
    plan.run("127.0.0.1:1")
    next_plan = rollout.Rollout(applied, plan._operator, print)
    assert list(map(next_plan._renews_certificate, next_plan._processes)) == [True]
    assert next_plan.list_machine_names() == {"signer-4"}


def complete_authority_change(directory, monkeypatch, applied, inventory):
    plan = plan_rollout(directory, monkeypatch, applied, inventory, has_new_authority=True)
    monkeypatch.setattr(rollout, "EnrollmentServer", MagicMock())
    monkeypatch.setattr(plan, "_trust_data", True)
    for name in (
        "_wait_for_file",
        "_send_network_files",
        "_write_client_config",
        "_unlist_unknown_gateways",
    ):
        monkeypatch.setattr(plan, name, MagicMock())
    plan.run("127.0.0.1:1")
    return plan._operator


def test_signer_replacement_does_not_wait_for_an_omitted_log_member(tmp_path, monkeypatch):
    """The inventory must list the lost log member's machine until the signer is replaced."""
    applied = build_inventory()
    inventory = omit_machines(applied, "signer-4")
    inventory.machines["signer-5"] = replace(applied.machines["signer-4"], signer="signer-5")
    first_inventory = change_host(inventory, "log-2")
    operator = complete_authority_change(tmp_path, monkeypatch, applied, first_inventory)
    machine_names = rollout.Rollout(inventory, operator, print).list_machine_names()
    assert "signer-5" in machine_names and "log-2" not in machine_names


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its omission is not recorded")
def test_later_command_renews_an_omitted_log_member_that_returns(tmp_path, monkeypatch):
    applied = build_inventory()
    inventory = change_host(applied, "log-2")
    operator = complete_authority_change(tmp_path, monkeypatch, applied, inventory)
    assert rollout.Rollout(applied, operator, print).list_machine_names() == {"log-2"}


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
    administrator.fetch_upgraded_policy.return_value = policy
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
    monkeypatch.setattr(changes, "load_checked_keyring", MagicMock())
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
