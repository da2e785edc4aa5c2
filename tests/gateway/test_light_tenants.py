"""Which tenants a light gateway accepts from its source, in the simulator."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.gateway.test_light import alter_rounds
from tests.gateway.test_tenant_directory import (
    FIRST,
    PLANTED,
    SECOND,
    change_policy,
    list_accepted_keys,
    publish_file,
    start_network,
    store_tenant,
)
from tests.simulation.clients import TENANT
from venire.archive.feed_connection import PeerFeedConnection
from venire.feed.lease import LEASE_WAIT_S
from venire.feed.messages import TenantsProof
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord
from venire.protocol import ed25519
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import ChangeTenants, encode_record, redact_round
from venire.protocol.errors import VerificationError
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import encrypt_tenants


@pytest.mark.parametrize("is_rotated", [False, True])
@pytest.mark.parametrize("rules_version", [3, 4])
def test_light_gateway_rejects_tenants_that_the_operator_has_not_signed(
    monkeypatch, is_rotated, rules_version
):
    with start_network(rules_version) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        if is_rotated:
            change_policy(cluster, operator_key=ed25519.derive_public_key(b"\1" * 32))
        keys = cluster.keys
        value = encrypt_tenants(
            [replace(TENANT, keys=[PLANTED])], Keyring(keys.gateway_secret, bytes)
        )
        entry = sign_tenants(value, None, network_id=keys.network_id, operator_secret=b"\2" * 32)
        records = {TENANTS_RECORD_KEY: SharedRecord(1, entry.encode(), "")}
        alter_rounds(monkeypatch, lambda message: replace(message, records=records))
        cluster.loop.run_for(2)
        assert "planted" not in list_accepted_keys(cluster, "gateway-2")


@pytest.mark.parametrize("rules_version", [3, 4])
def test_light_gateway_rejects_tenants_that_a_replaced_operator_key_signs(
    monkeypatch, rules_version
):
    with start_network(rules_version) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        change_policy(cluster, operator_key=ed25519.derive_public_key(b"\1" * 32))
        cluster.loop.run_for(3)
        keys, row = cluster.keys, get_tenants_row(cluster)
        value = encrypt_tenants(
            [replace(TENANT, keys=[PLANTED])], Keyring(keys.gateway_secret, bytes)
        )
        entry = sign_tenants(
            value, None, network_id=keys.network_id, operator_secret=keys.operator_secret
        )
        records = {TENANTS_RECORD_KEY: replace(row, value=entry.encode())}
        alter_rounds(monkeypatch, lambda message: replace(message, records=records))
        cluster.loop.run_for(2)
        assert "planted" not in list_accepted_keys(cluster, "gateway-2")


def append_change(cluster, api_keys):
    keys = cluster.keys
    value = encrypt_tenants([replace(TENANT, keys=api_keys)], Keyring(keys.gateway_secret, bytes))
    previous = msgspec.msgpack.decode(get_tenants_row(cluster).value, type=ChangeTenants)
    signer = {"network_id": keys.network_id, "operator_secret": keys.operator_secret}
    cluster.log.append_record(encode_record(sign_tenants(value, previous, **signer)))


def change_keys(cluster, api_keys):
    append_change(cluster, api_keys)
    cluster.loop.run_for(1.5)


def alter_proofs(monkeypatch, alter_proof, *, names=("gateway-0",)):
    """Pass each proof of the gateways `names` through `alter_proof`, which may return None."""
    send_message = PeerFeedConnection.send_message

    def send_altered(connection, message):
        if isinstance(message, TenantsProof) and connection.transport.process.name in names:
            message = alter_proof(message)
        return message is None or send_message(connection, message)

    monkeypatch.setattr(PeerFeedConnection, "send_message", send_altered)


def replay_tenants(monkeypatch, row):
    """Make gateway-0 present `row` as the latest tenants."""
    alter_proofs(monkeypatch, lambda _: None)
    alter_rounds(monkeypatch, lambda message: replace(message, records={TENANTS_RECORD_KEY: row}))


def restart_gateway(cluster, name):
    (machine := cluster.machines[name]).process.crash()
    cluster.loop.run_for(0.1)
    cluster.start_machine(machine)
    cluster.loop.run_for(3)


@pytest.mark.parametrize("rules_version", [3, 4])
def test_light_gateway_rejects_earlier_tenants(monkeypatch, rules_version):
    with start_network(rules_version) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        row = get_tenants_row(cluster)
        change_keys(cluster, [])
        if list_accepted_keys(cluster, "gateway-2"):
            pytest.fail("the revocation did not take effect")
        records = {TENANTS_RECORD_KEY: row}
        alter_rounds(monkeypatch, lambda message: replace(message, records=records))
        cluster.loop.run_for(2)
        assert list_accepted_keys(cluster, "gateway-2") == []


@pytest.mark.parametrize(("round_offset", "expected"), [(0, ["second"]), (10**6, [])])
def test_light_gateway_learns_of_a_change_that_its_source_hides(
    monkeypatch, round_offset, expected
):
    with start_network(3) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        row = get_tenants_row(cluster)
        replay_tenants(monkeypatch, replace(row, version=row.version + round_offset))
        change_keys(cluster, [SECOND])
        assert list_accepted_keys(cluster, "gateway-2") == expected
        restart_gateway(cluster, "gateway-2")
        assert list_accepted_keys(cluster, "gateway-2") == expected


def test_light_gateway_that_reaches_only_its_source_rejects_earlier_tenants(monkeypatch):
    with start_network() as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        cluster.machines["gateway-1"].process.crash()
        replay_tenants(monkeypatch, get_tenants_row(cluster))
        append_change(cluster, [])
        cluster.loop.run_for(LEASE_WAIT_S)  # As the operator's command does without a confirmation.
        assert list_accepted_keys(cluster, "gateway-2") == []
        restart_gateway(cluster, "gateway-2")
        assert list_accepted_keys(cluster, "gateway-2") == []


def test_forged_position_renews_no_lease(monkeypatch):
    def forge_position(message):
        if not signed_rounds:
            signed_rounds.append(message.signed_header)
        header = replace(signed_rounds[0].header, log_position=10**9, time_ms=0)
        return replace(message, signed_header=replace(signed_rounds[0], header=header), records={})

    signed_rounds = []
    with start_network() as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        cluster.machines["gateway-1"].process.crash()
        alter_rounds(monkeypatch, forge_position)
        append_change(cluster, [])
        cluster.loop.run_for(LEASE_WAIT_S)
        assert list_accepted_keys(cluster, "gateway-2") == []


def test_header_proves_each_change_without_an_interruption(monkeypatch):
    with start_network() as (cluster, _):
        alter_proofs(monkeypatch, lambda _: pytest.fail("version 4 needs no proof"))
        store_tenant(cluster, keys=[FIRST])
        append_change(cluster, [FIRST, SECOND])
        for _ in range(30):
            cluster.loop.run_for(0.01)
            assert "first" in list_accepted_keys(cluster, "gateway-2")
        assert list_accepted_keys(cluster, "gateway-2") == ["first", "second"]


def test_source_that_hides_a_change_is_replaced(monkeypatch):
    with start_network() as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        replay_tenants(monkeypatch, get_tenants_row(cluster))
        append_change(cluster, [SECOND])
        cluster.loop.run_for(LEASE_WAIT_S)
        assert list_accepted_keys(cluster, "gateway-2") == ["second"]


def test_earlier_tenants_cannot_be_proven_for_a_later_round(monkeypatch):
    with start_network(3) as (cluster, _):
        proofs = []
        alter_proofs(monkeypatch, lambda proof: proofs.append(proof) or proof)
        store_tenant(cluster, keys=[FIRST])
        change_keys(cluster, [SECOND])
        first, tables = proofs[0], cluster.read_tables("gateway-0")
        numbers = range(first.signed.header.round, get_tenants_row(cluster).version + 2)
        rounds = [redact_round(tables.read_public_round(number)) for number in numbers]
        joined = tuple(logged for signed in rounds for logged in signed.entries)
        later_header = replace(first.signed.header, round=numbers[-1])
        directory = cluster.gateways[cluster.machines["gateway-2"].process].tenant_directory
        for forged in (
            replace(first, signed=replace(rounds[-1], entries=joined)),
            replace(first, signed=replace(first.signed, header=later_header)),
            replace(first, signed=rounds[-1], previous=rounds[-2].header),
        ):
            with pytest.raises(VerificationError, match="no such change"):
                directory.add_proof(forged)
        cluster.loop.run_for(1)
        assert list_accepted_keys(cluster, "gateway-2") == ["second"]


def test_invalid_proofs_of_one_ledger_gateway_do_not_stop_a_light_gateway(monkeypatch):
    with start_network(3) as (cluster, _):
        alter_proofs(
            monkeypatch,
            lambda proof: replace(
                proof, signed=replace(proof.signed, header=replace(proof.previous, round=10**6))
            ),
        )
        store_tenant(cluster, keys=[FIRST])
        assert list_accepted_keys(cluster, "gateway-2") == ["first"]


@pytest.mark.parametrize("silent_names", [(), ("gateway-1",)])
def test_changes_of_the_tenants_do_not_interrupt_a_light_gateway(monkeypatch, silent_names):
    with start_network(3) as (cluster, _):
        alter_proofs(monkeypatch, lambda _: None, names=silent_names)
        store_tenant(cluster, keys=[FIRST])
        for api_keys in ([FIRST, SECOND], [FIRST], [FIRST, SECOND]):
            append_change(cluster, api_keys)
            for _ in range(20):
                cluster.loop.run_for(0.01)
                assert "first" in list_accepted_keys(cluster, "gateway-2")
        cluster.loop.run_for(1)
        assert list_accepted_keys(cluster, "gateway-2") == ["first", "second"]


def test_ledger_gateway_proves_a_change_that_it_installed_in_a_catch_up(monkeypatch):
    with start_network(3) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        (machine := cluster.machines["gateway-1"]).process.crash()
        replay_tenants(monkeypatch, get_tenants_row(cluster))
        change_keys(cluster, [SECOND])
        cluster.loop.run_for(60)
        cluster.start_machine(machine)
        cluster.loop.run_for(5)
        assert list_accepted_keys(cluster, "gateway-2") == ["second"]


def test_light_gateway_ignores_a_forged_file_after_the_import(monkeypatch):
    with start_network(2) as (cluster, _):
        publish_file(cluster, "gateway-0", [PLANTED])
        assert list_accepted_keys(cluster, "gateway-2") == ["planted"]

        def omit_tenants(message):
            records = {
                key: row for key, row in message.records.items() if key != TENANTS_RECORD_KEY
            }
            return replace(message, records=records)

        alter_proofs(monkeypatch, lambda _: None)
        alter_rounds(monkeypatch, omit_tenants)
        change_policy(cluster, rules_version=3)
        store_tenant(cluster, keys=[FIRST])
        assert list_accepted_keys(cluster, "gateway-2") == ["first"]


def get_tenants_row(cluster):
    archive = cluster.archives[cluster.machines["gateway-0"].process]
    return archive.follower.get_records()[TENANTS_RECORD_KEY]


@pytest.mark.parametrize("rules_version", [3, 4])
def test_light_gateway_keeps_the_tenants_that_an_earlier_operator_key_signed(rules_version):
    with start_network(rules_version) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        change_policy(cluster, operator_key=ed25519.derive_public_key(b"\1" * 32))
        restart_gateway(cluster, "gateway-2")
        assert list_accepted_keys(cluster, "gateway-2") == ["first"]


def test_light_gateway_confirms_a_change_only_once_it_has_the_proof(monkeypatch):
    with start_network(3) as (cluster, _):
        store_tenant(cluster, keys=[FIRST])
        gateway = cluster.gateways[cluster.machines["gateway-2"].process]
        with monkeypatch.context() as patch:
            alter_proofs(patch, lambda _: None, names=("gateway-0", "gateway-1"))
            change_keys(cluster, [SECOND])
        round_number = get_tenants_row(cluster).version
        assert gateway._get_progress().round < round_number
        change_keys(cluster, [SECOND])
        assert cluster.loop.run_until(
            lambda: gateway._get_progress().round >= round_number, timeout_s=5
        )
        assert list_accepted_keys(cluster, "gateway-2") == ["second"]
