from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from tests.support.signed_log import create_log
from venire.cluster.directory import assign_strategies, group_new_invites, match_predecessors
from venire.cluster.layout import ProcessSpec
from venire.deploy.invites import issue_invites
from venire.protocol.invitation import decode_invitation


@pytest.mark.parametrize(
    ("added", "removed", "expected"),
    [
        ("hd", "dh", "hd"),
        ("hh", "hd", "h-"),
        ("hhhhd", "hhhhh", "-----"),
        ("hhhhhd", "hh", "h-----"),
    ],
)
def test_reissuing_never_raises_the_dishonest_share(added, removed, expected):
    strategies = {"h": None, "d": "forge"}
    specs = [ProcessSpec(name=kind, role="node", strategy=strategies[kind]) for kind in removed]
    matches = match_predecessors([strategies[kind] for kind in added], specs)
    assert "".join(spec.name if spec else "-" for spec in matches) == expected


def test_dishonest_nodes_that_join_first_stay_within_the_dishonest_count():
    log, operator = create_log(), MagicMock()
    keys, strategies = log.keys, assign_strategies(22, 0.2, "forge")
    operator.read_genesis.return_value = keys.genesis
    operator.read_keys().operator_secret = keys.operator_secret
    operator.read_keys().authority.certificate_pem = ""
    groups = group_new_invites(dict(enumerate(strategies)))
    invites = issue_invites(operator, keys.genesis.policy, count=22, validity_s=1e10, groups=groups)
    for is_dishonest, expected_size in ((True, 14), (False, 32)):
        for strategy, item in zip(strategies, map(decode_invitation, invites), strict=True):
            if bool(strategy) == is_dishonest:
                join = keys.create_holder(
                    item.invite, item.invite_secret, keys.generate_scalar()
                ).join
                if is_dishonest:
                    log.assert_rejected(replace(join, invite=replace(item.invite, group_keys=())))
                assert log.append_entry(join)
        assert log.advance_epoch().reference_size == 32
        assert log.ledger.header.roster_size == expected_size
