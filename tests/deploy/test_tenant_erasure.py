from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from venire.deploy.operator import OperatorDirectory
from venire.deploy.tenants import TenantAdministrator
from venire.protocol.entries import ChangeTenants
from venire.tenancy.keyring import Keyring
from venire.tenancy.secret_file import read_secrets
from venire.tenancy.tenants import Tenant, decrypt_tenants, encrypt_tenants


@pytest.mark.parametrize("rules_version", [3, 4])
def test_erasure_covers_requests_that_land_after_its_first_cutoff(
    tmp_path, monkeypatch, rules_version
):
    def submit_tenants(entry):
        network.fetch_tenants.return_value = entry
        header.round += 1
        header.time_ms += 10
        submissions.append((entry.voided_keys, header.time_ms))
        return header.round

    def wait_out_leases(round_number):
        """A gateway applies a change, and binds its waiting requests, until its lease ends."""
        header.time_ms += 1_000
        binding_times_ms.append(header.time_ms)

    def advance_time(duration_s):
        header.time_ms += int(1_000 * duration_s)

    def fetch_progress():
        """The sweeps advance by one round between two polls."""
        swept_rounds.append(len(swept_rounds))
        return [SimpleNamespace(erased_round=swept_rounds[-1])]

    operator, network = OperatorDirectory(tmp_path), MagicMock(network_id=bytes(32))
    operator.create_keys()
    keyring = Keyring(read_secrets(operator.gateway_secret_path)[0])
    header, binding_times_ms, swept_rounds = SimpleNamespace(round=0, time_ms=1_000), [], []
    header.rules_version, submissions = rules_version, []
    network.genesis.policy.rules_version = rules_version
    network.fetch_policy.return_value.secret_generation = 0
    network.fetch_latest_header.return_value = header
    network.fetch_tenants.return_value = ChangeTenants(
        previous_hash=bytes(32),
        value=encrypt_tenants([Tenant("acme", b"\1" * 16, [])], keyring),
        signature=bytes(64),
    )
    network.configure_mock(
        submit_tenants=submit_tenants,
        wait_out_leases=wait_out_leases,
        fetch_progress=fetch_progress,
    )
    monkeypatch.setattr("venire.deploy.tenants.load_checked_keyring", lambda *_: keyring)
    monkeypatch.setattr("venire.deploy.tenants._POLL_INTERVAL_S", 0)
    monkeypatch.setattr("venire.deploy.tenants.time", SimpleNamespace(sleep=advance_time))
    TenantAdministrator(operator, network).erase_tenant("acme")
    [tenant] = decrypt_tenants(network.fetch_tenants().value, keyring)
    (voided_keys, first_time_ms), _ = submissions
    if rules_version == 4:
        assert voided_keys == (keyring.derive_tenant_key(tenant.tenant_id),)
        assert tenant.erased_before_ms == first_time_ms + 1
    else:
        # No gateway has confirmed, so an append from the end of its lease can land 4 s later.
        assert not voided_keys and tenant.erased_before_ms > binding_times_ms[0] + 4_000
    assert swept_rounds[-1] == header.round
