"""Sends well-formed messages of every type that a link allows, with values at their limits."""

from collections import Counter
from random import Random
from typing import get_args

import msgspec
import pytest

from tests.fuzz.generation import ValueGenerator
from tests.fuzz.mutation import SEEDS
from tests.fuzz.test_simulated_links import assert_continuous_service
from tests.gateway.test_tenant_directory import start_network
from tests.keys import networks
from tests.simulation.checks import check_agreement
from venire.feed.messages import LedgerMessage, LightMessage
from venire.protocol.messages import MAX_DURATION_MS, GatewayMessage, NodeMessage, Ready
from venire.replica.messages import (
    CheckpointOffer,
    KeyRecords,
    Pages,
    Query,
    Response,
    Unavailable,
)
from venire.transport.framing import encode_frame
from venire.transport.messaging import encode_message

NODES = ("node-0", "node-1", "node-2")
# By name: the prefixes of the senders' and the receivers' names, and the messages between them.
LINKS = {
    "node": (NODES, "gateway", NodeMessage),
    "gateway": ("gateway", NODES, GatewayMessage),
    "subscriber": ("gateway-2", "gateway-0", LightMessage),
    "source": ("gateway-0", "gateway-2", LedgerMessage),
    "dialer": ("signer-0", ("signer-1", "gateway-0"), Query),
    "listener": ("signer-0", ("signer-1", "gateway-0"), Response),
}


pytestmark = pytest.mark.parametrize("seed", SEEDS)


def decode_frame(frame, union):
    try:
        return msgspec.msgpack.decode(frame[4:], type=union)
    except msgspec.DecodeError:
        return None


def add_generated_messages(cluster, seed, senders, receivers, union, *, share=0.6):
    """Return the counts of the generated messages by type."""

    def filter_frame(source, destination, frame):
        """Precede a frame with a variation of itself, or with a new message of each type."""
        is_selected = source.name.startswith(senders) and destination.name.startswith(receivers)
        if not is_selected or (message := decode_frame(frame, union)) is None:
            return [(frame, 0.0)]
        generator.observe_value(message)
        if (draw := random.random()) < share / 2:
            messages = [generator.vary_message(message)]
        else:
            # The receiver may close the connection at any of them, so their order is random.
            selected_types = random.sample(message_types, len(message_types) * (draw < share))
            counts.update(selected_types)
            messages = list(map(generator.generate_message, selected_types))
        return [(item, 0.0) for item in (*map(encode_frame, messages), frame)]

    random, counts, message_types = Random(seed), Counter(), get_args(union)
    generator = ValueGenerator(random)
    cluster.loop.frame_filters.append(filter_frame)
    return counts


@pytest.mark.parametrize("link", LINKS)
def test_generated_messages_stop_no_process(link, seed):
    with start_network() as (cluster, clients):
        counts = add_generated_messages(cluster, seed, *LINKS[link])
        for step in range(25):
            clients.start_operation(cluster.machines["gateway-2"], str(step), "text")
            cluster.loop.run_for(0.2)
        cluster.loop.frame_filters.clear()
        assert counts
        assert clients.wait_for_service(timeout_s=15)
        assert cluster.loop.errors == []
        assert all(machine.process.is_alive for machine in cluster.machines.values())
        assert list(check_agreement(cluster, clients.history)) == []


def test_generated_checkpoint_messages_stop_no_start_if_one_link_is_intact(monkeypatch, seed):
    def delay_intact_link(source, destination, frame):
        return [(frame, 0.05 * ((source.name, destination.name) == ("gateway-2", name)))]

    networks.shorten_intervals(monkeypatch)
    responses = CheckpointOffer | Pages | KeyRecords | Unavailable
    name, peers = "gateway-0", ("signer", "gateway-1")
    with networks.start_network() as network:
        cluster = network.cluster
        network.certify_requests([f"old-{index}" for index in range(30)])
        network.append_rounds(4 * networks.MIN_SKIPPED_ROUND_COUNT)
        query_counts = add_generated_messages(cluster, seed, "signer-0", "signer", Query)
        response_counts = add_generated_messages(cluster, seed, peers, name, responses, share=1)
        cluster.loop.frame_filters.append(delay_intact_link)
        network.replace_disk(name)
        network.wait_until(lambda: network.read_history_start(name).round > 0, timeout_s=30)
        network.wait_until(lambda: query_counts)
        cluster.loop.frame_filters.clear()
        assert network.call_gateway("gateway-1", "old-0", "other").get_status() == "ConflictError"
        network.assert_guarantees()
    assert response_counts


def test_extreme_estimates_of_a_fifth_of_the_nodes_stop_no_request(cluster, clients, seed):
    """The nodes compute correctly, but state each duration and speed at one of its limits."""

    def replace_estimates(source, destination, frame):
        if source not in processes or (message := decode_frame(frame, NodeMessage)) is None:
            return [(frame, 0.0)]
        fields = {
            name: random.choice((0.0, 5e-324, 1.0, MAX_DURATION_MS))
            for name in message.__struct_fields__
            if name in ("finish_ms", "promise_ms", "duration_ms", "backlog_ms")
        }
        if isinstance(message, Ready):
            fields["macs_per_ms"] = [random.choice((5e-324, 1e18)) for _ in message.model_ids]
        counts[type(message).__name__] += bool(fields)
        return [(encode_message(msgspec.structs.replace(message, **fields)), 0.0)]

    random, counts = Random(seed), Counter()
    processes = [cluster.add_node(segment_ms=60).process for _ in range(2)]
    cluster.loop.frame_filters.append(replace_estimates)
    assert_continuous_service(cluster, clients)
    assert counts["Ready"] and counts["Acknowledgement"]
