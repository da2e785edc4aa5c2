from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from tests.support.signed_log import create_log
from venire.deploy.changes import Administrator
from venire.deploy.errors import DeploymentError


def test_upgrade_names_each_replica_that_is_old_or_unreachable_and_signs_nothing():
    policy, network = create_log(0, rules_version=1).keys.genesis.policy, MagicMock()
    versions = {spec.name: 3 for spec in (*policy.signers[1:], *policy.gateways)}
    network.fetch_policy.return_value = policy
    network.fetch_statuses.return_value = [
        SimpleNamespace(replica_rules_versions=report)
        for report in (versions, versions | {"gateway-2": 1})
    ]
    with pytest.raises(
        DeploymentError, match="reaches signer-0; gateway-2 supports only version 1"
    ):
        Administrator(MagicMock(), network).upgrade_rules(issued_invite_count=0)
    network.submit_entry.assert_not_called()


def test_upgrade_counts_unused_invites_unless_that_stops_the_draws():
    policy, network = create_log(0, rules_version=1).keys.genesis.policy, MagicMock()
    versions = {spec.name: 3 for spec in (*policy.signers, *policy.gateways)}
    network.fetch_policy.return_value = policy
    network.fetch_statuses.return_value = [
        SimpleNamespace(replica_rules_versions=versions, member_count=10)
    ]
    administrator = Administrator(MagicMock(), network)
    administrator.change_policy = lambda _, **changes: changes
    assert administrator.upgrade_rules(issued_invite_count=20) == {
        "rules_version": 3,
        "planned_size": 20,
    }
    with pytest.raises(DeploymentError, match="would stop all answers"):
        administrator.upgrade_rules(issued_invite_count=21)
