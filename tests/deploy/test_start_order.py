"""The order in which `apply` and `join` start processes. Threads stand for the machines."""

from concurrent.futures import ThreadPoolExecutor
from unittest.mock import MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from tests.deploy.test_moves import build_inventory, plan_rollout
from tests.support.waiting import wait_until
from venire.deploy import joining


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

    def start_processes(setup, roles, *, uses_systemd):
        names = {item.role: item.name for item in setup._assignment.processes}
        started_names.extend(names[item] for item in roles)

    for name in ("decode_genesis", "load_config"):
        monkeypatch.setattr(joining, name, MagicMock())
    monkeypatch.setattr(joining, "is_process_ready", is_process_ready)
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
