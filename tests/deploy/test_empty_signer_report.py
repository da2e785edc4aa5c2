"""`venire deploy join` tells `apply` of a signer whose store confirms no other signer's disk."""

from unittest.mock import MagicMock

import msgspec
import pytest

from tests.deploy.test_moves import build_inventory
from tests.deploy.test_start_order import create_client
from venire.config import load_config
from venire.deploy import joining
from venire.deploy.enrollment import Assignment, Mailbox, ProcessAssignment
from venire.replica.config import STORE_DIRECTORY_NAME
from venire.signer.config import SignerConfig


@pytest.mark.parametrize("store_state", ["missing", "new", "admitted"])
def test_join_reports_a_signer_without_an_admitted_store(tmp_path, monkeypatch, store_state):
    def is_process_ready(*_):
        """A signer without a store is stopped until `join` starts it."""
        return store_state != "missing" or "configured" in mailbox.received

    inventory, config_path = build_inventory(), tmp_path / "signer/config.toml"
    [process] = [item for item in inventory.iterate_processes() if item.name == "signer-0"]
    config_path.parent.mkdir()
    config_path.write_text(inventory.build_config(process))
    config = load_config(SignerConfig, config_path)
    config.keys_path.touch()
    config.data_directory.mkdir()
    if store_state != "missing":
        (config.data_directory / STORE_DIRECTORY_NAME).mkdir()
    if store_state == "new":
        config.get_new_store_path().touch()

    assignment = Assignment(
        ca_pem="",
        processes=[ProcessAssignment("signer", "signer-0", config_path.read_text(), "", False)],
        has_ceremony=False,
        gateway_urls=[],
        has_public_https=False,
    )
    mailbox = Mailbox()
    mailbox.sent = dict.fromkeys(("genesis", "start", "in-force"), b"")
    mailbox.sent["assignment"] = msgspec.json.encode(assignment)
    monkeypatch.setattr(joining, "EnrollmentClient", create_client)
    monkeypatch.setattr(joining, "decode_genesis", MagicMock())
    monkeypatch.setattr(joining, "is_process_ready", is_process_ready)
    monkeypatch.setattr(joining, "is_share_missing", lambda _: False)
    for name in ("_install_certificate", "_write_files", "_start_processes"):
        monkeypatch.setattr(joining.MachineSetup, name, MagicMock())
    joining.MachineSetup(mailbox, tmp_path, print).run(print, uses_systemd=False)

    # `apply` counts the stores once every machine has sent "configured".
    file_names = list(mailbox.received)
    is_reported = "lacks-store" in file_names[: file_names.index("configured")]
    assert is_reported == (store_state != "admitted")
