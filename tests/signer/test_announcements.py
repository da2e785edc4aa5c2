from unittest.mock import patch

from msgspec.structs import replace

from tests.simulation.storage import LOG_NAME
from venire.protocol import bls
from venire.protocol.entries import Settle
from venire.replica.messages import Announcement, Status
from venire.signer import signer


def request_answer(cluster, clients, request_id):
    operation = clients.start_operation(cluster.machines["gateway-0"], request_id, "text")
    assert cluster.loop.run_until(operation.has_outcome, timeout_s=5)
    return operation.get_status()


def record_checks():
    return patch.object(
        signer.Signer, "_submit_check", autospec=True, side_effect=signer.Signer._submit_check
    )


def restart_signer(cluster, clients):
    cluster.machines["signer-0"].process.crash()
    cluster.start_machine(cluster.machines["signer-0"])
    cluster.loop.run_for(2)
    assert clients.wait_for_service(timeout_s=5)


def test_announced_settlement_is_verified_once_and_before_the_log_delivers_it(cluster, clients):
    def isolate_signer(source, destination, message):
        cluster.loop.block_links(links)
        return [message]

    links = [(LOG_NAME, "signer-0")]
    with record_checks() as submit_check:
        restart_signer(cluster, clients)
        cluster.loop.run_for(0.5)
        submit_check.reset_mock()
        cluster.loop.intercept_messages(Announcement, isolate_signer)
        assert request_answer(cluster, clients, "announced") == "certified"
        assert submit_check.call_count == 2
        signed_round = cluster.read_signed_round("gateway-0")
        cluster.loop.unblock_links(links)
        cluster.loop.run_for(1)
        assert cluster.read_signed_round("signer-0") >= signed_round
        assert submit_check.call_count == 2


def test_announcement_does_not_decide_the_verdict_on_another_entry(cluster, clients):
    def spoil_evidence(source, destination, message):
        evidence = message.entry.evidence
        aggregates = (bls.sign_message(1, b""), *evidence.aggregates[1:])
        return [
            Announcement(replace(message.entry, evidence=replace(evidence, aggregates=aggregates)))
        ]

    cluster.loop.intercept_messages(Announcement, spoil_evidence)
    assert request_answer(cluster, clients, "spoiled") == "certified"
    rows = [row for _, row in cluster.read_tables("signer-0").entries.scan()]
    assert {row.is_valid for row in rows if isinstance(row.entry, Settle)} == {True}


def test_variants_of_one_announcement_are_not_verified(cluster, clients):
    def add_variants(source, destination, message):
        variants = [replace(message.entry, payload_hash=bytes([n]) * 32) for n in range(20)]
        return [message, *map(Announcement, variants)]

    with record_checks() as submit_check:
        restart_signer(cluster, clients)
        cluster.loop.run_for(0.5)
        submit_check.reset_mock()
        cluster.loop.intercept_messages(Announcement, add_variants)
        assert request_answer(cluster, clients, "repeated") == "certified"
        cluster.loop.run_for(1)
        assert submit_check.call_count == 2


def test_signer_of_an_earlier_release_gets_no_announcement(cluster, clients):
    def report_version_2(source, destination, status):
        return [replace(status, rules_version=2)]

    cluster.loop.intercept_messages(Status, report_version_2)
    cluster.loop.run_for(0.5)
    announcements = cluster.loop.record_messages(Announcement, "gateway-0")
    assert request_answer(cluster, clients, "unannounced") == "certified"
    assert announcements == []
