from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from tests.support.signed_log import create_log
from venire.deploy.changes import Administrator
from venire.deploy.errors import DeploymentError


def build_status(versions, *, log_error=None, key_set_fill_percents=None):
    return SimpleNamespace(
        replica_rules_versions=versions,
        roles={"log_members": SimpleNamespace(errors={"log-0": None, "log-1": log_error})},
        member_count=10,
        key_set_fill_percents=key_set_fill_percents or {},
    )


def test_upgrade_names_each_replica_that_is_old_or_unreachable_and_signs_nothing():
    policy, network = create_log(0, rules_version=1).keys.genesis.policy, MagicMock()
    versions = {spec.name: 4 for spec in (*policy.signers[1:], *policy.gateways)}
    network.fetch_policy.return_value = policy
    network.fetch_statuses.return_value = [
        build_status(report, log_error="supports only rules version 3")
        for report in (versions, versions | {"gateway-2": 1})
    ]
    causes = "reaches signer-0; gateway-2 supports only version 1; log-1: supports only"
    with pytest.raises(DeploymentError, match=causes):
        Administrator(MagicMock(), network).upgrade_rules(issued_invite_count=0)
    network.submit_entry.assert_not_called()


def test_upgrade_counts_unused_invites_unless_that_stops_the_draws():
    policy, network = create_log(0, rules_version=1).keys.genesis.policy, MagicMock()
    versions = {spec.name: 4 for spec in (*policy.signers, *policy.gateways)}
    network.fetch_policy.return_value = policy
    network.fetch_statuses.return_value = [build_status(versions)]
    administrator = Administrator(MagicMock(), network)
    administrator.change_policy = lambda _, **changes: changes
    assert administrator.upgrade_rules(issued_invite_count=20) == {
        "rules_version": 4,
        "planned_size": 20,
    }
    with pytest.raises(DeploymentError, match="would stop all answers"):
        administrator.upgrade_rules(issued_invite_count=21)


def test_upgrade_signs_nothing_until_every_key_set_is_filled(monkeypatch):
    def report_progress(message):
        assert message.endswith("gateway-0 7%, signer-1 40%")
        administrator.change_policy.assert_not_called()
        statuses[0].key_set_fill_percents = statuses[1].key_set_fill_percents = {}

    policy, network = create_log(0, rules_version=3).keys.genesis.policy, MagicMock()
    versions = {spec.name: 4 for spec in (*policy.signers, *policy.gateways)}
    network.fetch_policy.return_value = policy
    network.fetch_statuses.return_value = statuses = [
        build_status(versions, key_set_fill_percents=item)
        for item in ({"signer-1": 40}, {"gateway-0": 7})
    ]
    monkeypatch.setattr("venire.deploy.changes._KEY_SET_POLL_INTERVAL_S", 0)
    administrator = Administrator(MagicMock(), network)
    administrator.change_policy = MagicMock()
    administrator.upgrade_rules(report_progress=report_progress)
    assert not statuses[0].key_set_fill_percents
    administrator.change_policy.assert_called_once()
