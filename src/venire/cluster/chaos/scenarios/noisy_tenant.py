"""A third tenant overloads the network, with large texts and then with short deadlines.

Its excess must be rejected with 429 instead of refused, and the other tenants must be served
with little delay.
"""

from venire.cluster.bench.generator import LoadConfig
from venire.cluster.chaos.overload import observe_overload, prepare_overload
from venire.cluster.chaos.trial import Trial
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES


def run_scenario(trial: Trial) -> None:
    with prepare_overload(trial) as client:
        large_texts = LoadConfig(client=client, text_size_bytes=MAX_TEXT_SIZE_BYTES)
        observe_overload(trial, "large texts", large_texts, 6_000, expectation="isolation")
        short_deadlines = LoadConfig(client=client, deadline_ms=2_000)
        observe_overload(trial, "short deadlines", short_deadlines, 90_000, expectation="isolation")
