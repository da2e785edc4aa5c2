"""`venire deploy` after an interruption and after the loss of machines."""

import copy
import shutil

from tests.system.helpers import certify_clause, fetch_reply, fetch_status, run_command
from tests.system.site import open_site
from venire.client.config import load_client_config
from venire.deploy.network import RemoteNetwork
from venire.deploy.operator import OperatorDirectory
from venire.signer.config import load_signer_keys
from venire.tenancy.secret_file import read_secrets

ROLES = ("log", "signer", "gateway")


def test_interrupted_deployment_is_completed_and_lost_machines_are_replaced(tmp_path):
    with open_site(tmp_path) as site:
        site.apply_inventory(interruption_path=tmp_path / "operator/genesis.json")
        assert not (tmp_path / "operator/applied-inventory.json").exists()
        site.apply_inventory()
        site.start_nodes()
        reply = certify_clause(site.config_path)

        for role in ROLES:
            site.stop_service("machine-1", role)
        shutil.rmtree(tmp_path / "machine-1")
        site.apply_inventory("--renew machine-1 --reshare")

        site.stop_service("machine-2", "log")
        site.set_machine(2, "signer")
        site.set_machine(3)
        site.inventory["machines"]["machine-3"]["log"] = "log-2"
        site.apply_inventory()

        # Every majority now needs the rebuilt machine, and the log's needs the moved member.
        for role in ROLES:
            site.stop_service("machine-0", role)
        assert certify_clause(site.config_path).status == "certified"
        assert fetch_reply(site.config_path, reply.request_id) == reply


def test_next_apply_completes_or_undoes_an_interrupted_one(tmp_path):
    operator = OperatorDirectory(tmp_path / "operator")
    with open_site(tmp_path) as site:
        # The first entry that an operator submits holds the invites.
        site.interrupt_apply("network.RemoteNetwork.submit_entry")
        site.apply_inventory()
        site.start_nodes()
        assert fetch_status(site.config_path).roles["roster"].total_count == 4

        previous_inventory = copy.deepcopy(site.inventory)
        site.set_machine(3, "gateway")
        site.inventory["machines"]["machine-1"]["settings"] = {"gateway": {"frontend_count": 2}}
        config_path = tmp_path / "machine-1/gateway/config.toml"
        previous_config = config_path.read_text()
        site.interrupt_apply("rollout.Rollout._start_machines")
        site.inventory = previous_inventory
        assert list(site.apply_inventory()) == ["machine-1"]
        assert config_path.read_text() == previous_config
        secret_paths = [tmp_path / f"machine-{index}/gateway/gateway.secret" for index in (0, 3)]
        assert [len(read_secrets(path)) for path in secret_paths] == [2, 1]
        urls = load_client_config(site.config_path).gateway_urls
        network = RemoteNetwork(operator.read_genesis(), urls, operator.ca_path)
        certificate = operator.read_latest_certificate(role="gateway", name="gateway-3")
        assert certificate.serial_number in network.fetch_revoked_serial_numbers(operator.ca_path)

        site.interrupt_apply("rollout.Rollout._change_policy", "--reshare")
        site.apply_inventory()
        assert list_share_counts(tmp_path) == [1, 1, 1]
        assert site.apply_inventory() == {}
        certify_clause(site.config_path)


def test_signer_is_rebuilt_from_an_old_disk_and_during_a_change_of_the_authority(tmp_path):
    keys_path = tmp_path / "machine-2/signer/keys.json"
    with open_site(tmp_path) as site:
        site.apply_inventory()
        site.start_nodes()
        old_keys = keys_path.read_bytes()
        site.apply_inventory("--reshare")
        keys_path.write_bytes(old_keys)
        site.apply_inventory("--reshare")
        assert list_share_counts(tmp_path) == [1, 1, 1]
        assert keys_path.read_bytes() != old_keys

        site.stop_service("machine-2", "signer")
        shutil.rmtree(keys_path.parent)
        run_command(f"admin rotate ca --operator {tmp_path}/operator")
        site.apply_inventory("--trust-data")
        # The beacon's threshold now needs the rebuilt signer.
        site.stop_service("machine-0", "signer")
        certify_clause(site.config_path)


def test_network_that_files_have_changed_adopts_an_inventory(tmp_path):
    operator = OperatorDirectory(tmp_path / "operator")
    with open_site(tmp_path) as site:
        site.apply_inventory()
        (tmp_path / "operator/applied-inventory.json").unlink()
        operator.pending_authority_path.touch()  # A file-based change of the CA leaves it.
        config_path = tmp_path / "machine-0/gateway/config.toml"
        config_path.with_name("tenants.json").touch()
        config_path.write_text(f'tenants_path = "tenants.json"\n{config_path.read_text()}')
        site.set_machine(1, "log", "signer")
        site.inventory["planned_size"] = 3
        site.apply_inventory()
        assert "tenants_path" in config_path.read_text()
        urls = load_client_config(site.config_path).gateway_urls
        network = RemoteNetwork(operator.read_genesis(), urls, operator.ca_path)
        policy = network.fetch_policy()
        assert (policy.planned_size, policy.secret_generation) == (3, 1)
        certificate = operator.read_latest_certificate(role="gateway", name="gateway-1")
        assert certificate.serial_number in network.fetch_revoked_serial_numbers(operator.ca_path)


def list_share_counts(directory):
    paths = directory.glob("machine-*/signer/keys.json")
    return [len(load_signer_keys(path).shares) for path in paths]
