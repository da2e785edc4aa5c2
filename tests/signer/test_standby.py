from collections import Counter
from itertools import count
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.simulation.checks import ShareMonitor, check_agreement
from tests.simulation.loop import CURRENT_PROCESS
from tests.simulation.storage import LOG_NAME
from venire.archive.signer_selection import ACTIVATION_DURATION_S
from venire.protocol import bls
from venire.protocol.entries import Sync, encode_record
from venire.replica.messages import Poll, Share
from venire.signer.signer import Signer

PRIMARY_NAMES = {"signer-0", "signer-1", "signer-2"}
ROUND_INTERVAL_S = 0.04


@pytest.fixture
def validation_counts(cluster, clients):
    """Runs 25 rounds a second until two signers stand by, and counts each signer's validations."""
    counts, nonces, validate_entry = Counter(), count(), Signer._validate_entry

    def append_sync():
        cluster.log.append_record(encode_record(Sync(next(nonces).to_bytes(32))))
        cluster.loop.call_later(ROUND_INTERVAL_S, append_sync)

    def count_validation(signer, entry):
        counts[CURRENT_PROCESS.get().name] += 1
        return validate_entry(signer, entry)

    monitor = ShareMonitor(cluster)
    with patch.object(Signer, "_validate_entry", count_validation):
        cluster.create_process("writer", "client").call_soon(append_sync)
        cluster.loop.run_for(2)
        counts.clear()
        yield counts
    assert not monitor.violations


def measure_longest_stall_s(cluster, duration_s):
    end_s, longest_s = cluster.loop.now_s + duration_s, 0
    while (start_s := cluster.loop.now_s) < end_s:
        round_number = cluster.read_signed_round("gateway-0")
        while cluster.read_signed_round("gateway-0") == round_number:
            assert cluster.loop.now_s < start_s + 5
            cluster.loop.run_for(0.005)
        longest_s = max(longest_s, cluster.loop.now_s - start_s)
    return longest_s


def test_standby_signers_validate_nothing_and_store_the_same_rounds(
    cluster, clients, validation_counts
):
    operation = clients.start_operation(cluster.machines["gateway-0"], "request", "text")
    cluster.loop.run_until(operation.has_outcome, timeout_s=5)
    round_number = cluster.read_signed_round("gateway-0")
    shares = cluster.loop.record_messages(Share, "signer-4")
    cluster.loop.run_for(1)
    assert operation.get_status() == "certified"
    assert validation_counts.keys() == PRIMARY_NAMES
    assert cluster.read_signed_round("signer-4") > round_number
    assert 0 < len(shares) < 10  # The archives see that it could sign.
    assert not list(check_agreement(cluster, []))


def corrupt_shares(cluster, name, transform):
    cluster.loop.intercept_messages(
        Share,
        lambda source, peer, share: transform(peer, share) if source.name == name else [share],
    )


FAULTS = {
    "crash": lambda cluster, name: cluster.machines[name].process.crash(),
    "pause": lambda cluster, name: setattr(cluster.machines[name].process, "is_paused", True),
    "no log": lambda cluster, name: cluster.loop.block_links([(LOG_NAME, name)]),
    "invalid shares": lambda cluster, name: corrupt_shares(
        cluster, name, lambda _, share: [replace(share, signature=bls.sign_message(1, b""))]
    ),
    "other verdicts": lambda cluster, name: corrupt_shares(
        cluster,
        name,
        lambda _, share: [replace(share, proposal=replace(share.proposal, invalid_positions=(0,)))],
    ),
    "no shares for one archive": lambda cluster, name: corrupt_shares(
        cluster, name, lambda peer, share: [share] * (peer.name != "gateway-0")
    ),
    "no shares for signers": lambda cluster, name: corrupt_shares(
        cluster, name, lambda peer, share: [share] * (peer.role == "gateway")
    ),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_two_faulty_primaries_delay_a_round_briefly(cluster, validation_counts, fault):
    for name in ("signer-0", "signer-2"):
        FAULTS[fault](cluster, name)
    assert measure_longest_stall_s(cluster, 3) < ROUND_INTERVAL_S + 0.12


def test_signers_stay_active_while_a_primary_responds_without_signing(cluster, validation_counts):
    FAULTS["no log"](cluster, "signer-1")
    cluster.loop.run_for(0.5)
    polls = cluster.loop.record_messages(Poll, "gateway-0")
    cluster.loop.run_for(2 * ACTIVATION_DURATION_S)
    assert polls and not any(poll.allows_standby for poll in polls)


def test_signers_stand_by_again_after_a_primary_has_recovered(cluster, validation_counts):
    process = cluster.machines["signer-1"].process
    process.is_paused = True
    cluster.loop.run_for(0.2)
    process.resume()
    assert validation_counts.keys() > {"signer-3", "signer-4"}
    cluster.loop.run_for(ACTIVATION_DURATION_S + 0.5)
    validation_counts.clear()
    cluster.loop.run_for(0.5)
    assert validation_counts.keys() == PRIMARY_NAMES
