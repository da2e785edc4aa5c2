"""Before version 4, a policy with a model of that version is what release 0.4.0 makes of it."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.signed_log import create_log
from tests.vectors.issuer import MANIFEST, POLICY, WINDOWED_MANIFESTS
from venire.protocol.entries import (
    ChangePolicy,
    Malformed,
    decode_record,
    encode_record,
    hash_payload,
    restrict_entry,
)

WINDOWED = WINDOWED_MANIFESTS["softmax"]
PLAIN = replace(WINDOWED, profile=replace(WINDOWED.profile, input_format=msgspec.UNSET))


def encode_policy_record(manifest):
    policy = replace(POLICY, rules_version=4, models=(MANIFEST, manifest))
    return encode_record(ChangePolicy(policy, bytes(64)))


def prepend_profile_member(record, name, value):
    """Return `record` with a further first member in the MessagePack map of its profile."""
    start = record.index(msgspec.msgpack.encode("output_kind"))
    member = msgspec.msgpack.encode(name) + msgspec.msgpack.encode(value)
    return record[: start - 1] + bytes([record[start - 1] + 1]) + member + record[start:]


@pytest.mark.parametrize("rules_version", [1, 2, 3])
def test_model_with_windows_is_malformed_before_version_4(rules_version):
    log = create_log(rules_version=rules_version)
    models = (*log.keys.genesis.policy.models, WINDOWED_MANIFESTS["answer"])
    assert not log.change_policy(rules_version=4, models=models)
    assert isinstance(log.ledger.tables.entries[log.ledger.position].entry, Malformed)
    assert log.change_policy(rules_version=4)
    log.advance_epoch()
    assert log.change_policy(models=models)
    assert log.advance_epoch().policy.models == models


def test_malformed_entry_has_the_hash_of_its_record():
    record = encode_policy_record(WINDOWED)
    entry, _ = decode_record(record)
    assert restrict_entry(entry, 4) is entry and entry.policy.models[1] == WINDOWED
    assert restrict_entry(entry, 3) == Malformed(hash_payload(record))


@pytest.mark.parametrize(
    "record",
    [
        prepend_profile_member(encode_policy_record(PLAIN), "input_format", None),
        prepend_profile_member(encode_policy_record(PLAIN), "output_kind", "answer"),
        prepend_profile_member(encode_policy_record(WINDOWED), "output_count", 3),
        encode_policy_record(WINDOWED).replace(b"rules_version\x04", b"rules_version\x03"),
    ],
    ids=["null member", "overridden kind", "second encoding", "policy of version 3"],
)
def test_other_record_with_a_member_of_version_4_is_malformed(record):
    assert decode_record(record) == (Malformed(hash_payload(record)), b"")


def test_earlier_policy_still_decodes_in_any_encoding():
    record = encode_policy_record(PLAIN)
    entry, _ = decode_record(prepend_profile_member(record, "output_kind", "sigmoid"))
    assert encode_record(restrict_entry(entry, 3)) == record
