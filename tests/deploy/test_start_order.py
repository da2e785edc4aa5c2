"""The order in which `apply` and `join` start processes. Threads stand for the machines."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from tests.deploy.test_moves import build_inventory, plan_rollout
from tests.support.waiting import wait_until
from venire.deploy import joining, rollout
from venire.deploy.enrollment import Assignment, Mailbox, ProcessAssignment
from venire.deploy.errors import DeploymentError
from venire.files import write_json
from venire.restart_approval import consume_restart_approval


def create_client(mailbox):
    def receive_file(name):
        wait_until(lambda: name in mailbox.sent)
        return mailbox.sent[name]

    def send_file(name):
        mailbox.received[name] = b""

    return MagicMock(session_id="session", receive_file=receive_file, send_file=send_file)


@pytest.mark.parametrize("role", ["log", "signer"])
def test_stopped_voter_beside_a_running_process_starts_before_any_restart(
    tmp_path, monkeypatch, role
):
    """The last machine runs a gateway, and also has the stopped process of `role`."""
    inventory, stopped_name = build_inventory(), f"{role}-2"
    machines = dict(inventory.machines)
    machines["zulu"] = replace(machines.pop(stopped_name), gateway="gateway-9")
    inventory = replace(inventory, machines=machines)
    plan = plan_rollout(tmp_path, monkeypatch, inventory, inventory, renewed_machines=machines)
    plan._send_assignments(MagicMock(create_token=lambda mailbox: ""))
    for file_name in ("genesis", "in-force"):
        plan._broadcast_file(file_name, b"")
    started_names = []

    def is_process_ready(_, path):
        name = msgspec.toml.decode(path.read_text())["name"]
        return name != stopped_name or name in started_names

    def start_processes(setup, roles, approved_roles, *, uses_systemd):
        names = {item.role: item.name for item in setup._assignment.processes}
        started_names.extend(names[item] for item in roles)

    for name in ("decode_genesis", "load_config", "consume_restart_approval"):
        monkeypatch.setattr(joining, name, MagicMock())
    monkeypatch.setattr(joining, "is_process_ready", is_process_ready)
    monkeypatch.setattr(joining, "is_share_missing", lambda _: False)
    monkeypatch.setattr(joining, "EnrollmentClient", create_client)
    monkeypatch.setattr(joining.MachineSetup, "_start_processes", start_processes)
    for name in ("_install_certificate", "_write_files"):
        monkeypatch.setattr(joining.MachineSetup, name, MagicMock())
    for process in inventory.iterate_processes():
        directory = tmp_path / process.machine_name / process.role
        directory.mkdir(parents=True)
        (directory / "config.toml").write_text(inventory.build_config(process))
    setups = [
        joining.MachineSetup(mailbox, tmp_path / name, print)
        for name, mailbox in plan._mailboxes.items()
    ]
    with ThreadPoolExecutor(len(setups)) as executor:
        futures = [executor.submit(setup.run, print, uses_systemd=False) for setup in setups]
        plan._start_machines()
    for future in futures:
        future.result()
    assert started_names[0] == stopped_name
    assert sorted(started_names) == sorted(item.name for item in inventory.iterate_processes())


def join_signer(directory, monkeypatch, *, is_pending, start_file=b"", defers_restart=False):
    """Run the `join` of a running signer. Return whether each restart had an approval."""
    process = ProcessAssignment("signer", "signer-0", "", "", False, defers_restart)
    assignment = Assignment(
        ca_pem="", processes=[process], has_ceremony=False, gateway_urls=[], has_public_https=False
    )
    mailbox = Mailbox()
    mailbox.sent = {"assignment": msgspec.json.encode(assignment), "start": start_file}
    mailbox.sent |= {"genesis": b"", "in-force": b""}
    (directory / "signer").mkdir(exist_ok=True)
    (directory / "signer/config.toml").write_text('name = "signer-0"')
    if is_pending:
        (directory / "signer/restart-pending").touch()
    approvals = []
    for name, value in {
        "decode_genesis": MagicMock(),
        "load_config": lambda *_: MagicMock(data_directory=directory),
        "is_process_ready": lambda *_: True,
        "is_share_missing": lambda _: False,
        "restart_unit": lambda _: approvals.append(consume_restart_approval(directory)),
        "EnrollmentClient": create_client,
    }.items():
        monkeypatch.setattr(joining, name, value)
    for name in ("_install_certificate", "_write_files"):
        monkeypatch.setattr(joining.MachineSetup, name, MagicMock())
    joining.MachineSetup(mailbox, directory, print).run(print, uses_systemd=True)
    return approvals


@pytest.mark.parametrize("is_pending", [False, True])
def test_approval_covers_only_the_restart_of_its_own_rollout(tmp_path, monkeypatch, is_pending):
    approvals = join_signer(tmp_path, monkeypatch, is_pending=is_pending, start_file=b"signer")
    assert approvals == [True] * is_pending
    assert not consume_restart_approval(tmp_path)


def test_deferred_restart_happens_in_the_next_rollout(tmp_path, monkeypatch):
    assert join_signer(tmp_path, monkeypatch, is_pending=True, defers_restart=True) == []
    assert join_signer(tmp_path, monkeypatch, is_pending=False) == [False]


@pytest.mark.parametrize("keeps_setting", [False, True])
def test_lost_signers_are_replaced_after_an_interrupted_change(
    tmp_path, monkeypatch, keeps_setting
):
    applied, lost_names = build_inventory(), ["signer-3", "signer-4"]
    attempted = replace(applied, settings={"signer": {"verifier_count": 2}})
    write_json(tmp_path / "incomplete-apply.json", {"version": 1, "inventories": [attempted]})
    machines = {
        name: replace(machine, signer=f"new-{name}") if name in lost_names else machine
        for name, machine in applied.machines.items()
    }
    inventory = replace(attempted if keeps_setting else applied, machines=machines)
    plan = plan_rollout(tmp_path, monkeypatch, applied, inventory, lost_names)
    assert plan.deferred_names == {"signer-0", "signer-1", "signer-2"}
    monkeypatch.setattr(rollout, "EnrollmentServer", MagicMock())
    for name in (
        "_wait_for_file",
        "_relay_ceremony",
        "_write_client_config",
        "_change_policy",
    ):
        monkeypatch.setattr(plan, name, MagicMock())
    plan.run("127.0.0.1:1")
    plan._policy.signers = [
        SimpleNamespace(name=name, peer_address=address)
        for name, address in inventory.get_addresses("signer").items()
    ]
    for status in plan._find_network().fetch_statuses():
        status.live_peers |= inventory.get_addresses("signer").keys()
    next_plan = rollout.Rollout(inventory, plan._operator, print)
    assert next_plan.list_machine_names() == plan.deferred_names
    assert not next_plan.deferred_names


@pytest.mark.parametrize(
    ("keyless_count", "has_new_setting", "is_refused"),
    [(1, True, False), (2, False, False), (2, True, True)],
)
def test_no_signer_restarts_if_it_would_wait_for_those_without_keys(
    tmp_path, monkeypatch, keyless_count, has_new_setting, is_refused
):
    applied, names = build_inventory(), [f"signer-{index}" for index in range(keyless_count)]
    settings = {"signer": {"verifier_count": 2}} if has_new_setting else {}
    inventory = replace(applied, settings=settings)
    plan = plan_rollout(tmp_path, monkeypatch, applied, inventory, names, renewed_machines=names)
    for name, mailbox in plan._mailboxes.items():
        mailbox.received["lacks-keys" if name in names else "running"] = b""
    monkeypatch.setattr(plan, "_wait_for_file", MagicMock())
    with pytest.raises(DeploymentError, match="--reshare") if is_refused else nullcontext():
        plan._start_machines()
    assert {"start" in mailbox.sent for mailbox in plan._mailboxes.values()} == {not is_refused}


def test_restarts_wait_until_a_stopped_signer_is_ready(tmp_path, monkeypatch):
    """A signer with an empty store confirms no other before it has been admitted itself."""
    is_process_ready = MagicMock(side_effect=[False, False, False, True])
    monkeypatch.setattr(joining, "is_process_ready", is_process_ready)
    setup = MagicMock(_directory=tmp_path, _running_roles={"gateway"})
    setup._wait_until_ready = partial(joining.MachineSetup._wait_until_ready, setup)
    joining.MachineSetup._start_stopped_voters(setup, ["signer", "gateway"], uses_systemd=False)
    assert is_process_ready.call_count == 4


@pytest.mark.parametrize("is_moved", [False, True])
def test_moved_log_member_is_revoked_before_its_replacement_starts(tmp_path, monkeypatch, is_moved):
    def submit_revocations(crl_pem):
        assert not any("start-stopped" in box.sent for box in plan._mailboxes.values())
        submitted_pems.append(crl_pem)
        return {"gateway-0"}

    inventories = build_inventory(), build_inventory(["log-2"] * is_moved)
    plan = plan_rollout(tmp_path, monkeypatch, *inventories, renewed_machines=["log-2"])
    crl_pem, submitted_pems = "-----BEGIN X509 CRL-----", []
    plan._mailboxes["log-2"].sent["chain-log"] = f"certificates\n{crl_pem}".encode()
    plan._find_network().submit_revocations = submit_revocations
    monkeypatch.setattr(plan, "_wait_for_file", MagicMock())
    monkeypatch.setattr(rollout, "time", MagicMock())
    plan._start_machines()
    assert submitted_pems == [crl_pem] * is_moved


def test_approval_lasts_until_a_manual_restart_has_used_it(tmp_path, monkeypatch):
    """The previous process fails its probe while the others restart, and then passes it again."""
    (tmp_path / "log").mkdir()
    (tmp_path / "log/restart-pending").touch()
    approvals = []
    setup = MagicMock(_directory=tmp_path, _get_approval_directory=lambda _: tmp_path)
    setup._approve_restart = partial(joining.MachineSetup._approve_restart, setup)
    monkeypatch.setattr(joining, "is_process_ready", MagicMock(side_effect=[True, False]))
    clock = MagicMock(sleep=lambda _: approvals.append(consume_restart_approval(tmp_path)))
    monkeypatch.setattr(joining, "time", clock)
    joining.MachineSetup._start_processes(setup, ["log"], ["log"], uses_systemd=False)
    assert approvals == [True]
