"""The report of a settled batch agrees with the tasks that were sent and the evidence."""

import msgspec
from msgspec.structs import replace

from venire.gateway.executor.effects import AppendEntry, BatchReport, SendTask
from venire.gateway.monitoring.batches import BatchStatistics
from venire.gateway.monitoring.traces import TracePage
from venire.protocol.entries import Settle


def trace_batch(network):
    """Return the trace of one request, and check its counts against the executor's effects."""
    network.effects.clear()
    network.infer("text")
    statistics = BatchStatistics()
    statistics.record_batch(*network.list_effects(BatchReport))
    page = msgspec.json.decode(statistics.encode_page(), type=TracePage)
    (trace,) = page.traces
    tasks = network.list_effects(SendTask)
    entries = [effect.entry for effect in network.list_effects(AppendEntry)]
    (evidence,) = [entry.evidence for entry in entries if isinstance(entry, Settle)]
    bitmaps = [int.from_bytes(bitmap, "little") for bitmap in evidence.bitmaps]
    assert page.excluded == evidence.excluded
    assert trace.signer_count == sum(bits.bit_count() for bits in bitmaps)
    # A member that has failed as a worker is skipped without a task.
    assert trace.skipped_count <= sum(bits.bit_length() - bits.bit_count() for bits in bitmaps)
    assert trace.worker_count == sum(len(item.public_keys) for item in tasks if not item.task.draw)
    assert (
        trace.signer_count + trace.skipped_count + trace.unused_count + trace.abandoned_count
        == (sum(len(item.public_keys) for item in tasks if item.task.draw))
    )
    assert 0 <= trace.half_votes_ms <= trace.most_votes_ms <= trace.stages_ms["check"]
    return trace


def test_timely_committees_wait_for_their_slowest_member(create_timed_network):
    trace = trace_batch(create_timed_network(40))
    assert (trace.last_vote, trace.skipped_count, trace.abandoned_count) == ("slow_member", 0, 0)
    assert 0 < trace.half_votes_ms < trace.most_votes_ms


def test_silent_members_are_skipped_and_then_excluded(create_timed_network):
    network = create_timed_network(40)
    network.set_behavior(
        network.nodes[:14],
        lambda node, task: [] if task.draw else network.compute_reply(node, task),
    )
    trace = trace_batch(network)
    assert (trace.last_vote, trace.excluded_count) == ("extension", 0)
    assert trace.skipped_count > 0
    network.set_behavior(network.nodes[:14], network.withhold_reply)
    network.run_for(5_000)
    assert trace_batch(network).excluded_count == 14


def test_forged_claim_abandons_a_commit(create_network):
    network = create_network(40)

    def forge_first_claims(node, task):
        is_forged = not task.draw and not network.list_effects(AppendEntry)
        return (network.forge_final_output if is_forged else network.compute_reply)(node, task)

    network.set_behavior(network.nodes, forge_first_claims)
    trace = trace_batch(network)
    assert trace.commit_count == 2
    assert trace.abandoned_count > 0


def test_invalid_signature_is_named(create_network):
    network = create_network(40)

    def sign_with_other_key(node, task):
        (reply,) = network.compute_reply(node, task)
        (other,) = network.compute_reply(network.nodes[-1], task)
        return [replace(reply, signature=other.signature) if task.draw else reply]

    network.set_behavior(network.nodes[:8], sign_with_other_key)
    assert trace_batch(network).last_vote == "invalid_signature"
