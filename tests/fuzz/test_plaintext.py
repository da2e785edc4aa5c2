"""Mutates what a hostile gateway encrypts: shared records, and the parts of its payloads."""

from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from tests.fuzz.mutation import _VALUES, SEEDS, mutate_bytes, mutate_message
from tests.gateway.test_hostile_plaintext import append_accept, encrypt_encoded_items
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import (
    build_rate_record,
    publish_file,
    put_rate_record,
    start_network,
    store_tenant,
)
from tests.gateway.test_usage import read_usage
from tests.simulation.clients import TENANT
from tests.support.entries import build_binding
from tests.support.keyrings import encrypt_items
from venire.feed.calls import GetUsage
from venire.feed.records import (
    BucketSnapshot,
    RateRecord,
    RetiredUsageRecord,
    TokenHold,
    UsageRecord,
)
from venire.protocol.entries import encode_record
from venire.tenancy.compression import compress_item
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants_file import FileTenant, TenantsRecord

pytestmark = pytest.mark.parametrize("seed", SEEDS)

RECORDS = (
    RateRecord(
        2**50,
        {TENANT.tenant_id: 2},
        {TENANT.tenant_id: TokenHold(3, 2, 1)},
        4,
        5,
        BucketSnapshot({"gateway-0": 3}, {TENANT.tenant_id: 1}),
        True,
    ),
    UsageRecord(
        "2030-01", {TENANT.tenant_id: (1, 2)}, 3, {"gateway-1": {TENANT.tenant_id: (4, 5)}}
    ),
    RetiredUsageRecord("retired", "2030-01", 3, {"gateway-1": {TENANT.tenant_id: (1, 2)}}),
    TenantsRecord("gateway-1", [FileTenant("a", TENANT.tenant_id, [], requests_per_minute=600)]),
)


def generate_records(random):
    for value in _VALUES:
        yield msgspec.msgpack.encode(build_rate_record(value, time_us=value))
    for record in random.choices(RECORDS, k=40):
        yield mutate_message(msgspec.msgpack.encode(record), random)


@pytest.mark.parametrize("rules_version", [2, 4])
def test_mutated_records_stop_no_gateway(seed, rules_version):
    random = Random(seed)
    with start_network(rules_version) as (cluster, clients):
        first, _, light = cluster.list_machines("gateway")
        if rules_version == 4:
            store_tenant(cluster, requests_per_minute=50)
        else:
            publish_file(cluster, "gateway-0", [], requests_per_minute=50)
        for step, plaintext in enumerate(generate_records(random)):
            put_rate_record(cluster, "gateway-1", plaintext)
            cluster.loop.run_for(0.1)
            machine = random.choice((first, light))
            backend = cluster.frontends[machine.process]._backend
            usage = machine.process.start_task(backend.perform_operation(GetUsage(None), b""))
            operation = call_gateway(clients, machine, str(step), "text")
            assert operation.get_status() in ("certified", "OverloadedError")
            assert cluster.loop.run_until(usage.done, timeout_s=5)
            assert usage.result()


@pytest.mark.parametrize("rules_version", [3, 4])
def test_mutated_payloads_stop_no_gateway(seed, rules_version):
    random = Random(seed)
    with start_network(rules_version) as (cluster, clients):
        first, second, _ = cluster.list_machines("gateway")
        store_tenant(cluster, retention_ms=4_000)
        second.process.crash()
        keyring = Keyring(cluster.keys.gateway_secret, random.randbytes)
        for step in range(60):
            texts = [b"text", b"The parties agree. " * 20, b"text"]
            items = list(map(compress_item, texts))
            tenants = msgspec.msgpack.encode({TENANT.tenant_id: b"\x07"})
            if step % 3 == 0:
                payload = encrypt_encoded_items(keyring, items, mutate_message(tenants, random))
            elif step % 3 == 1:
                items = [mutate_bytes(item, random) for item in items]
                payload = encrypt_encoded_items(keyring, items, tenants)
            elif rules_version >= 4:  # A `Bind` needs an itemized payload.
                continue
            else:
                plaintext = mutate_message(msgspec.msgpack.encode(texts), random)
                payload = encrypt_items(keyring, msgspec.Raw(plaintext))
            # The repeated ID drops an item, so a payload that is not itemized is resealed.
            request_ids = [f"{step}-{index % 2}" for index in range(3)]
            append_accept(cluster, request_ids, texts, payload, is_itemized=step % 3 < 2)
            cluster.loop.run_for(0.1)
            call_gateway(clients, first, request_ids[1], wait_ms=0)
        cluster.loop.run_for(12)
        assert call_gateway(clients, first, "id", "text").get_status() == "certified"


def test_mutated_billing_data_stops_no_gateway_and_changes_no_other_count(seed):
    random = Random(seed)
    with start_network() as (cluster, clients):
        store_tenant(cluster)
        keyring = Keyring(cluster.keys.gateway_secret, random.randbytes)
        tenant_ids, texts = [TENANT.tenant_id, bytes(16), TENANT.tenant_id], [b"text"] * 3
        plaintext = keyring.decrypt_record(keyring.encrypt_billing(tenant_ids, texts, "2020-01"))
        assert call_gateway(clients, cluster.machines["gateway-0"], "id", "text").has_outcome()
        expected = read_usage(cluster, "gateway-0")[-1].by_gateway["gateway-0"]
        for step in range(300):
            fields = msgspec.msgpack.decode(plaintext)
            key = random.choice(list(fields))
            fields[key] = (mutate_bytes if len(key) == 16 else mutate_message)(fields[key], random)
            mutant = random.choice(
                [msgspec.msgpack.encode(fields), mutate_message(plaintext, random)]
            )
            keys = tuple(random.randbytes(32) for _ in range(random.choice((1, 3, 3, 4))))
            entry = build_binding(
                cluster.read_header(),
                payload := keyring.encrypt_inputs((), [b"text"] * len(keys)),
                gateway="gateway-1",
                model_id=cluster.keys.model_id,
                request_keys=keys,
                input_commitments=keys,
                deadlines_ms=(0,) * len(keys),
            )
            billing = keyring.encrypt_record(mutant) if step else keyring.encrypt_record(plaintext)
            cluster.log.append_record(
                encode_record(replace(entry, billing=billing[:16_384]), payload)
            )
            cluster.loop.run_for(0.01)
        cluster.loop.run_for(12)
        rows = read_usage(cluster, "gateway-0")
        assert rows == read_usage(cluster, "gateway-1")
        assert [row.by_gateway["gateway-0"] for row in rows if "gateway-0" in row.by_gateway] == [
            expected
        ]
        assert any(row.month == "2020-01" for row in rows)
