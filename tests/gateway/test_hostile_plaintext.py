"""Every gateway has the secret, so it chooses the plaintext of its records and payloads."""

from random import Random

import msgspec
import pytest
import zstandard

from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import (
    build_rate_record,
    put_rate_record,
    start_network,
    store_tenant,
)
from tests.simulation.clients import TENANT
from tests.support.entries import build_binding
from venire.protocol.entries import encode_record
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.protocol.payloads import hash_items
from venire.protocol.requests import compute_input_commitment, compute_request_key
from venire.tenancy import keyring as keyring_module
from venire.tenancy.keyring import Keyring


def encrypt_encoded_items(keyring, items, tenants=b"\x80"):
    key_prefix, cipher = keyring._generate_cipher()
    preamble = key_prefix + cipher.encrypt(bytes(12), tenants, None)
    return keyring_module._encrypt_each_item(cipher, preamble, items)


def append_accept(cluster, request_ids, texts, payload, *, is_itemized=True):
    """Bind requests in the name of gateway-1, with a deadline in 8 s."""
    keyring = Keyring(cluster.keys.gateway_secret, bytes)
    keys = [compute_request_key(TENANT.tenant_id, request_id) for request_id in request_ids]
    entry = build_binding(
        cluster.read_header(),
        payload,
        gateway="gateway-1",
        model_id=cluster.engine.model.model_id,
        request_keys=tuple(keys),
        input_commitments=tuple(
            compute_input_commitment(
                salt=keyring.derive_salt(request_key=key, text=text), text=text
            )
            for key, text in zip(keys, texts, strict=True)
        ),
        deadlines_ms=(cluster.read_header().time_ms + 8_000,) * len(keys),
        items_hash=hash_items(payload) if is_itemized else b"",
    )
    cluster.log.append_record(encode_record(entry, payload))


@pytest.mark.parametrize("value", [float("nan"), float("inf"), -1, 2**63])
def test_rate_record_outside_the_range_of_log_time_is_ignored(value):
    with start_network() as (cluster, clients):
        store_tenant(cluster, requests_per_minute=600)
        record = build_rate_record(value, time_us=value)
        put_rate_record(cluster, "gateway-1", msgspec.msgpack.encode(record))
        cluster.loop.run_for(1.5)
        assert clients.wait_for_service(timeout_s=3)


def test_payload_whose_reseal_exceeds_a_record_delays_no_other_reseal():
    parameters = zstandard.ZstdCompressionParameters(
        format=zstandard.FORMAT_ZSTD1_MAGICLESS, compression_level=19, write_content_size=0
    )
    text = bytes(Random(0).choices(b"ab", k=60_000))
    item = b"\x01" + zstandard.ZstdCompressor(compression_params=parameters).compress(text)
    with start_network(3) as (cluster, clients):
        keyring = Keyring(cluster.keys.gateway_secret, bytes)
        cluster.machines["gateway-1"].process.crash()
        for item_count in (950_000 // len(item), 2):
            # The repeated ID drops an item, which makes the payload due for a `Reseal`.
            request_ids = [f"{item_count}-{max(index, 1)}" for index in range(item_count)]
            payload = encrypt_encoded_items(keyring, [item] * item_count)
            append_accept(cluster, request_ids, [b""] * item_count, payload, is_itemized=False)

        def list_due_rows():
            return list(cluster.read_tables("gateway-0").due_reseals.scan())

        cluster.loop.run_until(lambda: len(list_due_rows()) == 2, timeout_s=1)
        oversized_row, _ = list_due_rows()
        cluster.loop.run_for(8)
        assert list_due_rows() == [oversized_row]
        operation = call_gateway(clients, cluster.machines["gateway-0"], "id", "text")
        assert operation.get_status() == "certified"


@pytest.mark.parametrize(
    "text", [b"a" * (MAX_TEXT_SIZE_BYTES + 1), b"\xff"], ids=["oversized", "not_utf8"]
)
def test_text_that_no_frontend_admits_is_not_adopted(text):
    with start_network() as (cluster, clients):
        first, second, _ = cluster.list_machines("gateway")
        second.process.crash()
        texts, keyring = [text, b"text"], Keyring(cluster.keys.gateway_secret, bytes)
        payload = encrypt_encoded_items(keyring, [b"\0" + item for item in texts])
        append_accept(cluster, ["invalid", "valid"], texts, payload)
        cluster.loop.run_for(2)
        assert not cluster.gateways[first.process].driver.requests
        reads = [call_gateway(clients, first, name, wait_ms=0) for name in ("invalid", "valid")]
        assert [read.get_status() for read in reads] == ["UnavailableError", "certified"]
