"""`venire deploy` after an interruption and after the loss of machines."""

import shutil

from tests.system.helpers import certify_clause, fetch_reply
from tests.system.site import open_site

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
