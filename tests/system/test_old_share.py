"""A signer whose keys file was restored from before a resharing."""

import http.client
from contextlib import closing

from tests.support.waiting import wait_until
from tests.system.site import open_site
from venire.config import load_config
from venire.signer.config import SignerConfig


def fetch_readiness(config):
    with closing(http.client.HTTPConnection(config.monitoring_address)) as connection:
        connection.request("GET", "/readyz")
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_signer_with_an_old_share_is_not_ready_until_a_resharing(tmp_path):
    with open_site(tmp_path) as site:
        for index in (1, 2):
            site.set_machine(index, "signer")
        site.apply_inventory()
        config = load_config(SignerConfig, tmp_path / "machine-2/signer/config.toml")
        old_keys = config.keys_path.read_bytes()
        site.apply_inventory("--reshare")
        site.stop_service("machine-2", "signer")
        config.keys_path.write_bytes(old_keys)
        site.apply_inventory("--renew machine-2", expected_error="with --reshare")
        wait_until(lambda: "lacks the share" in fetch_readiness(config)[1])
        assert fetch_readiness(config)[0] == 503
        site.apply_inventory("--reshare")
        wait_until(lambda: fetch_readiness(config)[0] == 200)
