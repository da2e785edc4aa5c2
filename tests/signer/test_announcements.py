from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.simulation.storage import LOG_NAME
from venire.protocol import bls
from venire.protocol.entries import Settle
from venire.replica.messages import Announcement
from venire.signer.signer import Signer


@pytest.fixture
def submit_check(cluster, clients):
    """Records the checks of signer-0, which is restarted for that."""
    with patch.object(
        Signer, "_submit_check", autospec=True, side_effect=Signer._submit_check
    ) as mock:
        cluster.machines["signer-0"].process.crash()
        cluster.start_machine(cluster.machines["signer-0"])
        cluster.loop.run_for(3)
        mock.reset_mock()
        yield mock


def certify_request(cluster, clients):
    """Return the verdicts on the settlements that this adds to the log."""
    position = cluster.log.get_end_position()
    operation = clients.start_operation(cluster.machines["gateway-0"], "request", "text")
    cluster.loop.run_until(operation.has_outcome, timeout_s=5)
    assert operation.get_status() == "certified"
    cluster.loop.run_for(1)
    rows = cluster.read_tables("signer-1").entries.scan_from(position + 1)
    return [row.is_valid for _, row in rows if isinstance(row.entry, Settle)]


def test_announced_settlement_is_verified_once_and_before_the_log_delivers_it(
    cluster, clients, submit_check
):
    def isolate_signer(source, destination, message):
        if destination.name == "signer-0" and not early_counts:
            cluster.loop.block_links(links)
            cluster.loop.call_later(0.1, reconnect_signer)
        return [message]

    def reconnect_signer():
        early_counts.append(submit_check.call_count)
        cluster.loop.unblock_links(links)

    links, early_counts = [(LOG_NAME, "signer-0")], []
    cluster.loop.intercept_messages(Announcement, isolate_signer)
    verdicts = certify_request(cluster, clients)
    assert early_counts[0] == 2
    assert submit_check.call_count == 2 * len(verdicts)


def test_announcement_does_not_decide_the_verdict_on_another_entry(cluster, clients):
    def spoil_evidence(source, destination, message):
        entry, aggregates = (
            message.entry,
            (bls.sign_message(1, b""),) * len(message.entry.evidence.aggregates),
        )
        return [
            Announcement(replace(entry, evidence=replace(entry.evidence, aggregates=aggregates)))
        ]

    cluster.loop.intercept_messages(Announcement, spoil_evidence)
    assert set(certify_request(cluster, clients)) == {True}


def test_variants_of_one_announcement_are_not_verified(cluster, clients, submit_check):
    def add_variants(source, destination, message):
        variants = [replace(message.entry, payload_hash=bytes([n]) * 32) for n in range(20)]
        return [message, *map(Announcement, variants)]

    cluster.loop.intercept_messages(Announcement, add_variants)
    verdicts = certify_request(cluster, clients)
    assert submit_check.call_count == 2 * len(verdicts)
