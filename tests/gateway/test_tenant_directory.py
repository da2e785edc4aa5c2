"""The tenants that gateways serve: the log's, and before their import those of release 0.2.0."""

from contextlib import contextmanager
from datetime import UTC, datetime
from unittest.mock import MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from tests.gateway.test_light import alter_rounds, call_gateway
from tests.simulation.clients import TENANT, Clients
from tests.simulation.cluster import SimulatedCluster
from venire.archive.erasure import eraser
from venire.archive.usage import compute_shard
from venire.feed.records import RateRecord, SharedRecords, UsageRecord, derive_usage_key
from venire.gateway.admission.rate_limits import derive_rate_key
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import (
    Accept,
    ChangeTenants,
    Erase,
    ErasureTarget,
    PutRecord,
    encode_record,
    hash_payload,
)
from venire.protocol.limits import RULES_VERSION
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import ApiKeyRecord, encrypt_tenants, hash_api_key
from venire.tenancy.tenants_file import FileTenant, TenantsRecord, convert_tenants

KEY_NAMES = ("first", "second", "planted")
FIRST, SECOND, PLANTED = (
    ApiKeyRecord(name, hash_api_key(name), datetime(2020, 1, 1, tzinfo=UTC)) for name in KEY_NAMES
)


@contextmanager
def start_network(rules_version=RULES_VERSION):
    options = {"gateway_count": 2, "light_gateway_count": 1, "rules_version": rules_version}
    with SimulatedCluster(**options) as cluster:
        for _ in range(10):
            cluster.add_node()
        clients = Clients(cluster)
        assert clients.wait_for_service(timeout_s=30)
        yield cluster, clients
        assert cluster.loop.errors == []


def append_entry(cluster, entry):
    cluster.log.append_record(encode_record(entry))
    cluster.loop.run_for(1.5)


def put_record(cluster, gateway, label, record):
    keyring = Keyring(cluster.keys.gateway_secret, bytes)
    key, value = keyring.derive_record_key(label), msgspec.msgpack.encode(record)
    entry = PutRecord(gateway=gateway, key=key, version=1, value=keyring.encrypt_record(value))
    append_entry(cluster, entry)


def get_rate_key(cluster, gateway):
    return derive_rate_key(
        SharedRecords(None, Keyring(cluster.keys.gateway_secret, bytes)), gateway
    )


def build_rate_record(spent_us, *, time_us=2**52):
    return RateRecord(time_us, {TENANT.tenant_id: spent_us}, {}, 0)


def put_rate_record(cluster, gateway, plaintext):
    """Replace the record of `gateway`, without waiting for its round."""
    key, keyring = get_rate_key(cluster, gateway), Keyring(cluster.keys.gateway_secret, bytes)
    stored = cluster.read_tables("gateway-0").records.rows.get(key)
    version, value = stored.version + 1 if stored else 1, keyring.encrypt_record(plaintext)
    entry = PutRecord(gateway=gateway, key=key, version=version, value=value)
    cluster.log.append_record(encode_record(entry))


def publish_file(cluster, gateway, keys, **fields):
    """The record names gateway-0 as its author, whichever gateway appends it."""
    record = TenantsRecord("gateway-0", [FileTenant("a", TENANT.tenant_id, keys, **fields)])
    put_record(cluster, gateway, gateway.encode(), record)


def store_tenant(cluster, voided_keys=(), **fields):
    keys, row = cluster.keys, cluster.read_tables("signer-0").records.rows.get(TENANTS_RECORD_KEY)
    entry = sign_tenants(
        encrypt_tenants([replace(TENANT, **fields)], Keyring(keys.gateway_secret, bytes)),
        row and msgspec.msgpack.decode(row.value, type=ChangeTenants),
        network_id=keys.network_id,
        operator_secret=keys.operator_secret,
        voided_keys=voided_keys,
    )
    append_entry(cluster, entry)


def change_policy(cluster, **changes):
    policy = replace(cluster.keys.genesis.policy, sequence=1, **changes)
    append_entry(cluster, cluster.keys.sign_policy(policy))


def retire_second_gateway(cluster):
    first, _, light = cluster.keys.genesis.policy.gateways
    change_policy(cluster, gateways=(first, light))


def list_accepted_keys(cluster, name):
    process = cluster.machines[name].process
    identify_caller = cluster.frontends[process]._backend.authenticator.identify_caller
    identities = {key: process.context.run(identify_caller, f"Bearer {key}") for key in KEY_NAMES}
    return [key for key, identity in identities.items() if identity.error is None]


@pytest.mark.parametrize("rules_version", [2, 3])
def test_gateway_cannot_change_the_tenants_in_the_log(rules_version):
    with start_network(rules_version) as (cluster, clients):
        change_policy(cluster, rules_version=3)
        store_tenant(cluster, keys=[FIRST])
        publish_file(
            cluster,
            "gateway-1",
            [PLANTED],
            revoked_key_hashes=[FIRST.key_hash],
            erased_before_ms=2**52,
        )
        assert call_gateway(clients, cluster.machines["gateway-0"], "id", "text").has_outcome()
        cluster.loop.run_for(8)
        for machine in cluster.list_machines("gateway"):
            assert list_accepted_keys(cluster, machine.name) == ["first"]
            assert call_gateway(clients, machine, "id", wait_ms=0).get_status() == "certified"


def test_new_network_never_reads_a_published_file():
    with start_network() as (cluster, _):
        publish_file(cluster, "gateway-1", [PLANTED])
        assert list_accepted_keys(cluster, "gateway-0") == []


def test_published_files_apply_until_their_import_and_end_with_their_writer():
    with start_network(2) as (cluster, clients):
        publish_file(cluster, "gateway-0", [FIRST, SECOND])
        publish_file(
            cluster,
            "gateway-1",
            [PLANTED],
            revoked_key_hashes=[SECOND.key_hash],
            erased_before_ms=2**52,
        )
        assert list_accepted_keys(cluster, "gateway-2") == ["first", "planted"]
        retire_second_gateway(cluster)
        accepted_keys = [list_accepted_keys(cluster, f"gateway-{index}") for index in range(3)]
        assert accepted_keys == [["first"], [], ["first"]]
        first = cluster.machines["gateway-0"]
        call_gateway(clients, first, "id", "text")
        cluster.loop.run_for(8)
        assert call_gateway(clients, first, "id", wait_ms=0).get_status() == "certified"


def test_retirement_restores_a_rate_limit_that_the_gateway_exhausted():
    with start_network() as (cluster, clients):
        first = cluster.machines["gateway-0"]
        store_tenant(cluster, requests_per_minute=10)
        put_rate_record(cluster, "gateway-1", msgspec.msgpack.encode(build_rate_record(2**52)))
        cluster.loop.run_for(4)  # The other gateways' records now include it.
        assert call_gateway(clients, first, "a", "text").get_status() == "OverloadedError"
        retire_second_gateway(cluster)
        assert call_gateway(clients, first, "b", "text").get_status() == "certified"


def test_gateway_can_falsify_only_the_usage_that_is_reported_under_its_name():
    def replace_records():
        rows = cluster.archives[first.process].follower.get_records()
        keyring = Keyring(cluster.keys.gateway_secret, bytes)
        value = msgspec.msgpack.encode(UsageRecord(month, {TENANT.tenant_id: (900, 900)}))
        version = rows[key].version + 1 if key in rows else 1
        entry = PutRecord(
            gateway="gateway-1", key=key, version=version, value=keyring.encrypt_record(value)
        )
        append_entry(cluster, entry)

    def build_report():
        [row] = cluster.archives[first.process]._usage.build_report([TENANT]).usage
        return row

    with start_network() as (cluster, clients):
        gateway = cluster.gateways[(first := cluster.machines["gateway-0"]).process]
        store_tenant(cluster)
        call_gateway(clients, first, "a", "text")
        count, size_bytes = build_report().by_gateway[first.name]
        month = build_report().month
        key = derive_usage_key(gateway._records, first.name, month, compute_shard(TENANT.tenant_id))
        other_count, other_size_bytes = build_report().by_gateway["gateway-1"]
        replace_records()
        assert build_report().by_gateway["gateway-1"] == (other_count + 900, other_size_bytes + 900)
        cluster.loop.run_for(11)
        replace_records()
        call_gateway(clients, first, "b", "text")
        cluster.loop.run_for(11)
        assert build_report().by_gateway[first.name] == (count + 1, size_bytes + 4)
        assert build_report().request_count < 900


def test_record_that_a_source_forged_ends_with_its_retirement(monkeypatch):
    def forge_record(message):
        return replace(
            message, records=message.records | {key: SharedRecord(1, value, "gateway-1")}
        )

    with start_network() as (cluster, clients):
        keyring = Keyring(cluster.keys.gateway_secret, bytes)
        key = get_rate_key(cluster, "gateway-1")
        value = keyring.encrypt_record(msgspec.msgpack.encode(build_rate_record(2**52)))
        alter_rounds(monkeypatch, forge_record)
        store_tenant(cluster, requests_per_minute=10)
        light = cluster.machines["gateway-2"]
        assert call_gateway(clients, light, "a", "text").get_status() == "OverloadedError"
        change_policy(cluster, gateways=cluster.keys.genesis.policy.gateways[1:])
        cluster.loop.run_for(3)
        assert call_gateway(clients, light, "b", "text").get_status() == "certified"


def test_unreadable_payload_is_resealed_at_most_once(monkeypatch):
    monkeypatch.setattr(eraser, "logger", logger := MagicMock())
    with start_network(3) as (cluster, _):
        entry = Accept(
            gateway="gateway-1",
            model_id=cluster.keys.model_id,
            request_keys=(b"\1" * 32, b"\2" * 32),
            input_commitments=(bytes(32),) * 2,
            deadlines_ms=(0, 0),
            payload_hash=hash_payload(b"unreadable"),
        )
        cluster.log.append_record(encode_record(entry, b"unreadable"))
        target = ErasureTarget(cluster.log.records[-1].position, b"\1")
        append_entry(cluster, Erase(gateway="gateway-1", nonce=bytes(32), targets=(target,)))
        cluster.loop.run_for(15)
    assert logger.error.call_count == 2  # Once by each ledger gateway.


def test_conversion_merges_copies_and_separates_equal_names():
    copies = [
        FileTenant("a", b"\1" * 16, [FIRST, SECOND], requests_per_minute=1),
        FileTenant(
            "a",
            b"\1" * 16,
            [],
            requests_per_minute=2,
            revoked_key_hashes=[FIRST.key_hash],
            change_times_ms={"requests_per_minute": 1},
        ),
        FileTenant("a", b"\2" * 16, [PLANTED]),
    ]
    assert [
        (item.name, item.keys, item.requests_per_minute) for item in convert_tenants(copies)
    ] == [
        ("a-01010101", [SECOND], 2),
        ("a-02020202", [PLANTED], None),
    ]
