"""Mutates the queries and the responses with which an empty replica starts from a checkpoint."""

from collections import Counter
from random import Random

import pytest

from tests.fuzz.mutation import SEEDS, mutate_message
from tests.keys.networks import MIN_SKIPPED_ROUND_COUNT, shorten_intervals, start_network
from tests.simulation.sockets import read_message_type
from venire.transport.framing import encode_frame

MESSAGE_TYPES = ("FetchPages", "FetchEpochs", "FetchKeys", "CheckpointOffer", "Pages", "KeyRecords")


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("name", ["signer-0", "gateway-0"])
def test_replica_starts_from_a_checkpoint_if_one_link_is_intact(monkeypatch, seed, name):
    def mutate_frame(source, destination, frame):
        if (message_type := read_message_type(frame)) not in MESSAGE_TYPES:
            return [(frame, 0.0)]
        if "gateway-2" in (source.name, destination.name):
            return [(frame, 0.05)]  # Every mutant arrives first.
        if random.random() < 0.3:
            return [(frame, 0.0)]
        counts[message_type] += 1
        return [(encode_frame(mutate_message(frame[4:], random)), 0.0)]

    shorten_intervals(monkeypatch)
    random, counts = Random(seed), Counter()
    with start_network() as network:
        network.certify_requests([f"old-{index}" for index in range(30)])
        network.append_rounds(4 * MIN_SKIPPED_ROUND_COUNT)
        network.loop.frame_filters.append(mutate_frame)
        network.replace_disk(name)
        network.wait_until(lambda: network.read_history_start(name).round > 0, timeout_s=30)
        assert network.call_gateway("gateway-1", "old-0", "other").get_status() == "ConflictError"
        network.assert_guarantees()
    assert counts.total() >= 5
