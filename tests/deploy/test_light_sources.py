"""At its first start, a light gateway knows the present ledger gateways, and they accept it."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from tests.deploy.test_moves import (
    COUNTS,
    LIGHT_SETTINGS,
    build_inventory,
    change_settings,
    plan_rollout,
)
from tests.deploy.test_start_order import create_client
from venire.deploy import joining, rollout
from venire.gateway.source.addresses import SourceAddresses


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


@pytest.mark.parametrize("name", ["gateway-2", "gateway-3"])
def test_new_or_switched_light_gateway_is_listed_before_it_starts(tmp_path, monkeypatch, name):
    def add_gateway(spec):
        assert not any("start" in mailbox.sent for mailbox in plan._mailboxes.values())
        listed_specs.append(spec)

    inventory, listed_specs = build_inventory(counts=COUNTS | {"gateway": 4}), []
    inventory = change_settings(inventory, name, LIGHT_SETTINGS)
    plan = plan_rollout(tmp_path, monkeypatch, build_inventory(), inventory)
    monkeypatch.setattr(plan, "_wait_for_file", MagicMock())
    monkeypatch.setattr(rollout, "Administrator", lambda *_: MagicMock(add_gateway=add_gateway))
    plan._start_machines()
    assert [(spec.name, spec.has_ledger) for spec in listed_specs] == [(name, False)]
