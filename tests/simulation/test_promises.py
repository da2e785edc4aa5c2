"""Nodes that are slow enough to acknowledge their tasks, beside others that lie in doing so."""

from collections import Counter

import pytest

from tests.simulation import faults
from tests.simulation.scenario import Scenario, run_scenario
from venire.protocol.limits import RULES_VERSION


@pytest.mark.parametrize(
    ("seed", "strategy"),
    list(enumerate(["acknowledge-only", "postpone", "decline", "claim-fastest"])),
)
def test_guarantees_hold_while_frames_are_lost_repeated_and_reordered(monkeypatch, seed, strategy):
    def count_message_type(frame, read_message_type=faults.read_message_type):
        counts[message_type := read_message_type(frame)] += 1
        return message_type

    counts = Counter()
    monkeypatch.setattr(faults, "read_message_type", count_message_type)
    scenario = Scenario(
        seed=seed,
        rules_version=RULES_VERSION,
        node_count=25,
        strategy=strategy,
        segment_ms=20,
        fault_names=("disturb_frames",),
    )
    result = run_scenario(scenario)
    assert result.violations == {}
    assert result.counts["certified"] and counts["Acknowledgement"] and counts["CancelTask"]
