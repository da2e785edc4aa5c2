"""The audit ignores the fields of an invite whose signature the ledger does not verify."""

import pytest
from msgspec.structs import replace

from tests.analysis.test_audit import audit_log
from tests.support.network import InMemoryNetwork
from venire.protocol import ed25519
from venire.protocol.authorization import sign_invite


@pytest.mark.parametrize("first_redacted_round", [1, 2**53])
def test_forged_replaced_key_of_a_group_invite_passes(first_redacted_round):
    network = InMemoryNetwork(rules_version=2)
    keys, secrets = network.keys, [bytes([index]) * 32 for index in (1, 2)]
    group_keys = tuple(map(ed25519.derive_public_key, secrets))
    first, second = (
        sign_invite(
            invite_key,
            expiry_ms=2**52,
            network_id=keys.network_id,
            operator_secret=keys.operator_secret,
            group_keys=group_keys,
        )
        for invite_key in group_keys
    )
    forged = replace(second, replaced_key=network.nodes[0].join.invite.invite_key)
    for invite, secret in zip((first, forged), secrets, strict=True):
        assert network.log.append_entry(
            keys.create_holder(invite, secret, keys.generate_scalar()).join
        )
    network.log.advance_epoch()
    audit_log(network.log, first_redacted_round=first_redacted_round)
    assert network.ledger.header.roster_size == 22
