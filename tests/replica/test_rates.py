from collections import Counter
from unittest.mock import patch

from tests.simulation.loop import CURRENT_PROCESS
from venire.protocol.entries import Sync, encode_record
from venire.replica import peers
from venire.replica.messages import Poll, Response, Share, Status
from venire.replica.shares import ShareCollector


def test_queries_are_bounded_across_reconnections(cluster, clients):
    address = cluster.keys.genesis.policy.gateways[0].peer_address
    process, rate = cluster.create_process("signer-9", "signer"), peers.MAX_QUERIES_PER_SECOND
    start_s, status_count = cluster.loop.now_s, 0
    for _ in range(5):
        connection = cluster.connect(process, address, Response)
        for _ in range(5 * rate):
            connection.send_message(Poll(0))
        cluster.loop.run_for(0.1)
        assert not connection.is_open
        status_count += len(connection.list_messages(Status))
    elapsed_s = cluster.loop.now_s - start_s
    assert 0 <= status_count - rate * peers.BURST_DURATION_S <= rate * elapsed_s
    assert clients.wait_for_service(timeout_s=1)


def test_repeated_valid_shares_are_bounded_across_reconnections(cluster, clients):
    def repeat_share(source, destination, share):
        return [share] * (3 * rate if (source.name, destination.name) == link else 1)

    def count_share(collector, signer_name, share):
        nonlocal share_count
        share_count += (signer_name, CURRENT_PROCESS.get().name) == link
        add_share(collector, signer_name, share)

    link, rate = ("signer-0", "gateway-0"), peers.MAX_RESPONSES_PER_SECOND
    add_share, start_s, share_count = ShareCollector.add_share, cluster.loop.now_s, 0
    cluster.loop.intercept_messages(Share, repeat_share)
    with patch.object(ShareCollector, "add_share", count_share):
        cluster.loop.run_for(1.5)
        assert clients.wait_for_service(timeout_s=1)
    elapsed_s = cluster.loop.now_s - start_s
    assert 0 <= share_count - rate * peers.BURST_DURATION_S <= rate * elapsed_s


def test_replica_of_the_other_role_is_polled_less_often_until_it_fails_to_answer(cluster):
    def record_poll(source, destination, poll):
        counts[source.name, destination.name] += 1
        return [poll]

    def is_signer_down():
        get_live_peers = cluster.archives[process].follower.peers.get_live_peers
        return "signer-0" not in process.context.run(get_live_peers)

    counts, process = Counter(), cluster.machines["gateway-0"].process
    cluster.loop.intercept_messages(Poll, record_poll)
    cluster.loop.run_for(4)
    assert counts["gateway-0", "gateway-1"] >= 39 and 7 <= counts["gateway-0", "signer-0"] <= 10
    assert 7 <= counts["signer-0", "signer-1"] <= 11 and 7 <= counts["signer-0", "gateway-0"] <= 11
    counts.clear()
    for index in range(40):  # A signer that lacks a signature polls the other signers each time.
        cluster.log.append_record(encode_record(Sync(index.to_bytes(32))))
        cluster.loop.run_for(0.1)
    assert counts["signer-0", "signer-1"] >= 19 and 7 <= counts["signer-0", "gateway-0"] <= 11
    assert not cluster.loop.run_until(is_signer_down, timeout_s=2)
    cluster.loop.block_links([("signer-0", "gateway-0")])
    assert cluster.loop.run_until(is_signer_down, timeout_s=1)
