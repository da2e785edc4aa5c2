"""`venire deploy apply` with changed addresses. A mock stands for the running network."""

from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from venire.client.errors import UnavailableError
from venire.deploy import rollout
from venire.deploy.errors import DeploymentError
from venire.deploy.inventory import Inventory, Machine
from venire.deploy.operator import OperatorDirectory
from venire.files import write_json

COUNTS = {"log": 3, "signer": 5, "gateway": 3}
LIGHT_SETTINGS = {"gateway": {"has_ledger": False}}


def build_inventory(moved_names=(), counts=COUNTS):
    names = [(role, f"{role}-{index}") for role in counts for index in range(counts[role])]
    machines = {
        name: Machine(
            host="127.0.0.1",
            first_port=(3_000 if name in moved_names else 2_000) + 10 * index,
            https_port=4_000 + index,
            **{role: name},
        )
        for index, (role, name) in enumerate(names)
    }
    return Inventory(enrollment_address="127.0.0.1:1", planned_size=4, machines=machines)


def change_settings(inventory, machine_name, settings):
    machine = replace(inventory.machines[machine_name], settings=settings)
    return replace(inventory, machines=inventory.machines | {machine_name: machine})


def plan_rollout(
    directory, monkeypatch, applied, inventory, stopped_names=(), *, signer_errors=None, **options
):
    gateways, signers = applied.list_gateway_specs(), applied.iterate_processes("signer")
    policy = SimpleNamespace(
        signers=[
            SimpleNamespace(name=item.name, peer_address=item.machine.get_address("signer"))
            for item in signers
        ],
        gateways=gateways,
        list_ledger_gateways=lambda: gateways,
    )
    live_names = applied.machines.keys() - set(stopped_names)
    log_errors = {
        name: None if name in live_names else "no response" for name in applied.get_addresses("log")
    }
    network = MagicMock()
    network.fetch_policy.return_value = policy
    network.fetch_statuses.return_value = [
        SimpleNamespace(
            name=spec.name,
            round=1,
            live_peers=live_names,
            serving_node_count=4,
            roster_size=4,
            roles={
                "log_members": SimpleNamespace(errors=log_errors),
                "signers": SimpleNamespace(errors=signer_errors or {}),
            },
        )
        for spec in gateways
        if spec.name in live_names
    ]
    operator = OperatorDirectory(directory)
    operator.create_keys()
    operator.genesis_path.touch()
    write_json(directory / "applied-inventory.json", applied)
    monkeypatch.setattr(operator, "read_genesis", MagicMock())
    if not live_names:
        network.fetch_policy.side_effect = UnavailableError("cannot reach the log")
    # The gateways serve HTTPS as `applied` configures it.
    untrusted, ca_path = MagicMock(), None if applied.has_public_https() else operator.ca_path
    untrusted.fetch_policy.side_effect = UnavailableError("certificate verify failed")
    untrusted.fetch_statuses.side_effect = DeploymentError("certificate verify failed")
    monkeypatch.setattr(
        rollout, "RemoteNetwork", lambda _, urls, path: network if path == ca_path else untrusted
    )
    monkeypatch.setattr(rollout, "load_checked_keyring", MagicMock())
    return rollout.Rollout(inventory, operator, print, **options)


@pytest.mark.parametrize(
    ("moved_names", "stopped_names", "expected_error"),
    [
        ("signer-0 signer-1", "signer-0", None),
        ("signer-0 signer-1 signer-2", "", "only 2 running signers would keep"),
        ("signer-0 signer-1", "signer-4", "only 2 running signers would keep"),
        ("gateway-0 gateway-1", "", None),
        ("gateway-0 gateway-1 gateway-2", "", "must keep its addresses"),
        ("gateway-0 gateway-1", "gateway-2", "must keep its addresses"),
        ("log-0", "", None),
        ("log-0 log-1", "", "log-0, log-1 would move together"),
    ],
)
def test_move_is_refused_unless_the_other_processes_can_serve(
    tmp_path, monkeypatch, moved_names, stopped_names, expected_error
):
    inventories = build_inventory(), build_inventory(moved_names.split())
    with pytest.raises(DeploymentError, match=expected_error) if expected_error else nullcontext():
        plan_rollout(tmp_path, monkeypatch, *inventories, stopped_names.split())


def test_signers_restart_during_a_move_only_if_enough_others_stay(tmp_path, monkeypatch):
    def plan_move(moved_names):
        settings = {"signer": {"verifier_count": 2}}
        inventory = replace(build_inventory(moved_names), settings=settings)
        plan_rollout(tmp_path / str(len(moved_names)), monkeypatch, build_inventory(), inventory)

    plan_move(["signer-0"])
    with pytest.raises(DeploymentError, match="signer-2, signer-3, signer-4 would restart"):
        plan_move(["signer-0", "signer-1"])


@pytest.mark.parametrize("moved_names", [[], ["log-2"]])
def test_lost_signers_are_replaced_before_a_log_member_moves(tmp_path, monkeypatch, moved_names):
    inventory, lost_names = build_inventory(moved_names), ["signer-3", "signer-4"]
    machines = {
        name: replace(machine, signer=f"new-{name}") if name in lost_names else machine
        for name, machine in inventory.machines.items()
    }
    inventory, error = replace(inventory, machines=machines), "wait for signer-3, signer-4"
    with pytest.raises(DeploymentError, match=error) if moved_names else nullcontext():
        plan_rollout(tmp_path, monkeypatch, build_inventory(), inventory, lost_names)


@pytest.mark.parametrize(
    ("log_count", "stopped_names", "renewed_machines", "expected_error"),
    [
        (1, "", "", None),
        (3, "", "", None),
        (3, "log-2", "", "log-0 would restart and wait for log-2"),
        (3, "log-2", "log-2", None),
        (3, "log-0", "", None),
        (5, "log-4", "", None),
        (5, "log-3 log-4", "", "log-0 would restart and wait for log-3, log-4"),
    ],
)
def test_log_member_restarts_only_if_enough_others_can_confirm_it(
    tmp_path, monkeypatch, log_count, stopped_names, renewed_machines, expected_error
):
    applied = build_inventory(counts=COUNTS | {"log": log_count})
    inventory = change_settings(applied, "log-0", {"log": {"erasure_interval_s": 60}})
    arguments = tmp_path, monkeypatch, applied, inventory, stopped_names.split()
    with pytest.raises(DeploymentError, match=expected_error) if expected_error else nullcontext():
        plan_rollout(*arguments, renewed_machines=renewed_machines.split())


@pytest.mark.parametrize(
    ("stopped_names", "renewed_machines", "expected_error"),
    [
        ("signer-4", "", None),
        ("signer-3 signer-4", "", "signer-0 would restart and wait for signer-3, signer-4"),
        ("signer-3 signer-4", "signer-3", None),
        ("signer-0 signer-4", "", None),
    ],
)
def test_signer_restarts_only_if_enough_others_can_confirm_it(
    tmp_path, monkeypatch, stopped_names, renewed_machines, expected_error
):
    applied = build_inventory()
    inventory = change_settings(applied, "signer-0", {"signer": {"verifier_count": 2}})
    arguments = tmp_path, monkeypatch, applied, inventory, stopped_names.split()
    with pytest.raises(DeploymentError, match=expected_error) if expected_error else nullcontext():
        plan_rollout(*arguments, renewed_machines=renewed_machines.split())


def test_only_log_member_cannot_move(tmp_path, monkeypatch):
    inventories = [build_inventory(names, COUNTS | {"log": 1}) for names in ([], ["log-0"])]
    with pytest.raises(DeploymentError, match="the only log member cannot move"):
        plan_rollout(tmp_path, monkeypatch, *inventories)


@pytest.mark.parametrize("step", [1, -1])
def test_gateways_switch_between_private_and_public_https(tmp_path, monkeypatch, step):
    settings = {"gateway": {"https": {"certificate_path": "a.pem", "key_path": "b.pem"}}}
    inventories = [build_inventory(), replace(build_inventory(), settings=settings)][::step]
    names = plan_rollout(tmp_path, monkeypatch, *inventories).list_machine_names()
    assert names == {"gateway-0", "gateway-1", "gateway-2"}


def test_stopped_network_permits_only_a_renewal(tmp_path, monkeypatch):
    inventory, options = build_inventory(), {"renewed_machines": ["log-0"]}
    arguments = inventory, inventory, inventory.machines
    plan = plan_rollout(tmp_path / "first", monkeypatch, *arguments, **options)
    assert plan.list_machine_names() == {"log-0"}
    with pytest.raises(UnavailableError):
        plan_rollout(tmp_path / "second", monkeypatch, *arguments, **options, reshares_key=True)


def test_change_of_a_stopped_network_names_the_remedy(tmp_path, monkeypatch, capsys):
    inventory = build_inventory()
    with pytest.raises(UnavailableError):
        plan_rollout(
            tmp_path, monkeypatch, inventory, inventory, inventory.machines, reshares_key=True
        )
    assert "--trust-data" in capsys.readouterr().out


@pytest.mark.parametrize("failed_name", ["signer-0", "signer-4"])
def test_signer_that_runs_but_cannot_sign_does_not_count_in_a_move(
    tmp_path, monkeypatch, failed_name
):
    inventories = build_inventory(), build_inventory(["signer-3", "signer-4"])
    expectation = pytest.raises(DeploymentError, match="only 2 running signers")
    with expectation if failed_name == "signer-0" else nullcontext():
        plan_rollout(tmp_path, monkeypatch, *inventories, signer_errors={failed_name: "no share"})


@pytest.mark.parametrize("moved_count", [2, 3])
def test_minority_of_lost_log_members_moves_together(tmp_path, monkeypatch, moved_count):
    names, counts = [f"log-{index}" for index in range(moved_count)], COUNTS | {"log": 5}
    inventories = build_inventory(counts=counts), build_inventory(names, counts)
    expectation = pytest.raises(DeploymentError, match="would move together")
    with expectation if moved_count == 3 else nullcontext():
        plan_rollout(tmp_path, monkeypatch, *inventories, names)


@pytest.mark.parametrize(
    ("light_count", "stopped_names", "is_refused"),
    [(2, [], False), (3, [], True), (2, ["gateway-2"], True)],
)
def test_one_running_gateway_keeps_its_ledger(
    tmp_path, monkeypatch, light_count, stopped_names, is_refused
):
    inventory = build_inventory(counts=COUNTS | {"gateway": 4})
    for index in range(light_count):
        inventory = change_settings(inventory, f"gateway-{index}", LIGHT_SETTINGS)
    with pytest.raises(DeploymentError, match="keep its ledger") if is_refused else nullcontext():
        plan_rollout(tmp_path, monkeypatch, build_inventory(), inventory, stopped_names)


def test_inventory_needs_a_gateway_with_a_ledger():
    with pytest.raises(DeploymentError, match="has_ledger"):
        rollout.check_configs(replace(build_inventory(), settings=LIGHT_SETTINGS))
