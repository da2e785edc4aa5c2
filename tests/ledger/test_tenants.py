from msgspec.structs import replace

from tests.support.signed_log import create_log
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import PublicEntry, Redacted, redact_entry


def sign_change(log, value, previous=None, operator_secret=None):
    operator_secret = operator_secret or log.keys.operator_secret
    return sign_tenants(
        value, previous, network_id=log.keys.network_id, operator_secret=operator_secret
    )


def test_change_needs_the_operators_signature_and_the_latest_predecessor():
    log = create_log()
    first = sign_change(log, b"first")
    log.assert_rejected(sign_change(log, b"first", operator_secret=bytes(32)))
    log.assert_rejected(replace(first, value=b"altered"))
    assert log.append_entry(first)
    second = sign_change(log, b"second", first)
    log.assert_rejected(sign_change(log, b"concurrent"))
    assert log.append_entry(second)
    expected = SharedRecord(log.ledger.header.round, second.encode(), "")
    assert log.ledger.tables.records.rows == {TENANTS_RECORD_KEY: expected}
    log.assert_rejected(first)
    log.assert_rejected(second)
    assert isinstance(redact_entry(PublicEntry(1, second, True)).entry, Redacted)


def test_change_needs_rules_version_3():
    log = create_log(rules_version=2)
    assert not log.append_entry(sign_change(log, b"first"))
    log.change_policy(rules_version=3)
    log.advance_epoch()
    assert log.append_entry(sign_change(log, b"first"))
