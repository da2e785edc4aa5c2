"""`venire deploy`, with one directory per machine."""

import re

import pytest

from tests.system.helpers import (
    certify_clause,
    export_verifier,
    fetch_reply,
)
from tests.system.site import open_site
from venire.gateway.secret_file import read_secrets
from venire.signer.config import load_signer_keys


@pytest.fixture
def site(tmp_path):
    with open_site(tmp_path) as site:
        yield site


def test_network_is_deployed_and_changed_from_its_inventory(site, tmp_path):
    def read_shares(index):
        return load_signer_keys(tmp_path / f"machine-{index}/signer/keys.json").shares

    config_path = site.config_path
    outputs = site.apply_inventory()
    assert len(outputs) == 3
    assert len({re.search(r"Plan hash: (\w+)", output)[1] for output in outputs.values()}) == 1
    site.start_nodes()
    old_reply, old_shares = certify_clause(config_path), read_shares(1)
    assert site.apply_inventory() == {}

    # machine-3 replaces the signer and the gateway of machine-0.
    site.set_machine(0, "log")
    site.set_machine(3, "signer", "gateway")
    outputs = site.apply_inventory()
    assert {name: output.count("Start or restart") for name, output in outputs.items()} == {
        "machine-1": 0,
        "machine-2": 0,
        "machine-3": 2,
    }
    assert len(read_shares(1)) == 1
    assert read_shares(1) != old_shares
    secret_paths = [tmp_path / f"machine-{index}/gateway/gateway.secret" for index in (0, 1, 3)]
    assert [len(read_secrets(path)) for path in secret_paths] == [1, 2, 2]
    site.stop_service("machine-0", "signer")
    site.stop_service("machine-0", "gateway")

    key_path = tmp_path / "machine-2/log/tls/key.pem"
    old_key = key_path.read_text()
    assert list(site.apply_inventory("--renew machine-2")) == ["machine-2"]
    assert key_path.read_text() != old_key

    # The threshold is 2 of 3, so the next answer needs both processes of machine-3.
    site.stop_service("machine-1", "signer")
    site.stop_service("machine-1", "gateway")
    new_reply = certify_clause(config_path)
    assert fetch_reply(config_path, old_reply.request_id) == old_reply
    verifier = export_verifier(config_path, tmp_path / "export")
    for reply in (old_reply, new_reply):
        assert reply.status == "certified"
        verifier.verify_reply(reply)
