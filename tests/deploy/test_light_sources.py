"""A light gateway knows the present ledger gateways at its first start."""

from types import SimpleNamespace
from unittest.mock import MagicMock

from tests.deploy.test_moves import LIGHT_SETTINGS, build_inventory, change_settings, plan_rollout
from tests.deploy.test_start_order import create_client
from venire.deploy import joining
from venire.gateway.light.addresses import SourceAddresses


def test_join_stores_the_addresses_of_the_ledger_gateways(tmp_path, monkeypatch):
    inventory = change_settings(build_inventory(), "gateway-2", LIGHT_SETTINGS)
    plan = plan_rollout(tmp_path, monkeypatch, build_inventory(), inventory)
    plan._send_assignments(MagicMock(create_token=lambda mailbox: ""))
    plan._broadcast_file("secrets", b"")
    for name in ("decode_genesis", "unseal_secrets", "write_secrets"):
        monkeypatch.setattr(joining, name, MagicMock())
    monkeypatch.setattr(joining, "EnrollmentClient", create_client)
    (tmp_path / "machine/gateway").mkdir(parents=True)
    setup = joining.MachineSetup(plan._mailboxes["gateway-2"], tmp_path / "machine", print)
    setup._write_files(setup._assignment.processes[0], b"")

    genesis_epoch = SimpleNamespace(number=0, policy=SimpleNamespace(list_ledger_gateways=list))
    addresses = SourceAddresses(tmp_path / "machine/gateway/data").update_addresses(genesis_epoch)
    specs = inventory.list_gateway_specs()[:2]
    assert addresses == {spec.name: spec.peer_address for spec in specs}
