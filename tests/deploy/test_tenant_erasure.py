from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from venire.deploy.errors import DeploymentError
from venire.deploy.operator import OperatorDirectory
from venire.deploy.tenants import TenantAdministrator
from venire.protocol.api import SweepProgress
from venire.protocol.entries import ChangeTenants
from venire.tenancy.keyring import Keyring
from venire.tenancy.secret_file import read_secrets
from venire.tenancy.tenants import Tenant, decrypt_tenants, encrypt_tenants


def test_erasure_changes_nothing_before_the_upgrade_of_the_rules(tmp_path):
    network = MagicMock()
    network.genesis.policy.rules_version = network.fetch_latest_header().rules_version = 3
    with pytest.raises(DeploymentError, match="venire admin policy upgrade"):
        TenantAdministrator(OperatorDirectory(tmp_path), network).erase_tenant("acme")
    network.submit_tenants.assert_not_called()


def test_erasure_covers_requests_that_land_after_its_first_cutoff(tmp_path, monkeypatch):
    def submit_tenants(entry):
        network.fetch_tenants.return_value = entry
        header.round += 1
        header.time_ms += 10
        submissions.append((entry.voided_keys, header.time_ms))
        return header.round

    def fetch_progress():
        """The sweeps advance by one round between two polls."""
        swept_rounds.append(len(swept_rounds))
        # An earlier erasure never completes, and this one takes a further sweep.
        cutoff_ms = 1_011 if swept_rounds[-1] <= header.round else 1_010
        return [SimpleNamespace(sweep=SweepProgress(swept_rounds[-1], cutoff_ms))]

    operator, network = OperatorDirectory(tmp_path), MagicMock(network_id=bytes(32))
    operator.create_keys()
    keyring = Keyring(read_secrets(operator.gateway_secret_path)[0])
    header, swept_rounds = SimpleNamespace(round=0, time_ms=1_000), []
    header.rules_version, submissions = 4, []
    network.genesis.policy.rules_version = 4
    network.fetch_policy.return_value.secret_generation = 0
    network.fetch_latest_header.return_value = header
    network.fetch_tenants.return_value = ChangeTenants(
        previous_hash=bytes(32),
        value=encrypt_tenants([Tenant("acme", b"\1" * 16, [])], keyring),
        signature=bytes(64),
    )
    network.configure_mock(
        submit_tenants=submit_tenants,
        fetch_progress=fetch_progress,
    )
    monkeypatch.setattr("venire.deploy.tenants.load_checked_keyring", lambda *_: keyring)
    monkeypatch.setattr("venire.deploy.tenants._POLL_INTERVAL_S", 0)
    TenantAdministrator(operator, network).erase_tenant("acme")
    [tenant] = decrypt_tenants(network.fetch_tenants().value, keyring)
    (voided_keys, first_time_ms), _ = submissions
    assert voided_keys == (keyring.derive_tenant_key(tenant.tenant_id),)
    assert tenant.erased_before_ms == first_time_ms + 1
    network.wait_out_leases.assert_called_once_with(header.round)
    assert swept_rounds[-1] == header.round + 1
