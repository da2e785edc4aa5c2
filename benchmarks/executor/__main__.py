"""Compares scheduling rules without noise: the production executor on a model of the network.

    python -m benchmarks.executor --rate 110000 --strategy withhold

The figures are in virtual time and repeat exactly. They rank rules; only `venire bench` measures
the product. 5% of the nodes are paused, and the dishonest fifth turns when the timed part starts.
"""

import gc
import math
from collections import Counter, defaultdict
from types import SimpleNamespace

import click

from benchmarks.executor.network import ModeledNetwork
from venire.gateway.executor.effects import STAGE_NAMES

_WARM_UP_MS = 4_000
_STRATEGIES = ("none", "withhold", "delay", "answer-probes-only", "intermittent")


def offer_load(network, tenant_id, rate, end_ms, fields):
    if rate and network.clock.now_ms < end_ms:
        network.submit_request(tenant_id, **fields)
        delay_ms = network.arrival_random.expovariate(rate / 60_000)
        network.clock.call_later(delay_ms, offer_load, network, tenant_id, rate, end_ms, fields)


def compute_quantile(values, share):
    return sorted(values)[int(share * len(values))] if values else math.nan


def describe_tenant(results, end_ms):
    counts = Counter(outcome for _, outcome, _ in results)
    certified = [(start, latency) for start, outcome, latency in results if outcome == "certified"]
    windows = defaultdict(list)
    for start_ms, latency_ms in certified:
        windows[(start_ms - _WARM_UP_MS) // 5_000].append(latency_ms)
    latencies_ms = [latency_ms for _, latency_ms in certified]
    rate = 60_000 * sum(sum(item) < end_ms for item in certified) / (end_ms - _WARM_UP_MS)
    window_text = " ".join(f"{compute_quantile(windows[key], 0.99):.0f}" for key in sorted(windows))
    return (
        f"{rate:.0f}/min, rejected {counts['rejected']}, shed {counts['shed']}, "
        f"p50 {compute_quantile(latencies_ms, 0.5):.0f}, "
        f"max {max(latencies_ms, default=0):.0f}, "
        f"p99 {compute_quantile(latencies_ms, 0.99):.0f} (per 5 s: {window_text})"
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=4_000)
@click.option("--gateways", default=3)
@click.option("--cores", default=31, help="Shared by all processes. 0 gives each node its own.")
@click.option("--separate-operator", is_flag=True, help="Only the nodes use those cores.")
@click.option("--slowdown", default=1.0, help="Of every node, against a core with VNNI.")
@click.option("--varied", is_flag=True, help="Pauses of 0.1 to 60 s, and a third 5 times slower.")
@click.option("--wide-area", is_flag=True, help="Three sites, at 15, 80 and 200 ms.")
@click.option("--uplink-mbit-s", default=1e6)
@click.option("--strategy", type=click.Choice(_STRATEGIES), default="withhold")
@click.option("--rate", default=30_000, help="Requests per minute.")
@click.option("--duration", default=20, help="Timed seconds.")
@click.option("--bulk-size", default=0, help="Bulk requests at the start of the timed part.")
@click.option("--burst-size", default=0, help="The same, as single requests of the first tenant.")
@click.option("--noisy-rate", default=0, help="Another tenant's requests per minute.")
@click.option("--noisy-text-size", default=400)
@click.option("--noisy-deadline-ms", default=10_000)
@click.option("--seed", default=0)
def main(**values):
    options = SimpleNamespace(**values)
    network, end_ms = ModeledNetwork(options), _WARM_UP_MS + 1000 * options.duration
    offer_load(network, b"interactive", options.rate, end_ms, {})
    network.clock.run_until(_WARM_UP_MS)
    network.has_turned = True
    network.counts.clear()
    network.uplink.sent_bytes = 0
    fields = {"text_size": options.noisy_text_size, "timeout_ms": options.noisy_deadline_ms}
    offer_load(network, b"noisy", options.noisy_rate, end_ms, fields)
    for _ in range(options.bulk_size):
        network.submit_request(b"bulk", timeout_ms=600_000, is_bulk=True)
    for _ in range(options.burst_size):
        network.submit_request(b"burst", tenant_id=b"interactive")
    network.clock.run_until(end_ms)
    scheduler = network.executors[0].scheduler
    counts, executor = network.counts, network.executors[0]
    click.echo(
        f"{counts['batches'] / options.duration:.0f} batches/s of "
        f"{counts['requests'] / counts['batches']:.0f}, "
        f"asked {counts['asked'] / counts['batches'] / 6:.1f}, "
        f"CPU {counts['cpu_ms'] / counts['requests']:.1f} ms, "
        f"{network.uplink.sent_bytes / 125_000 / options.duration:.0f} Mbit/s, "
        f"windows {scheduler.foreground.window.size_ms:.1f} and "
        f"{scheduler.background.window.size_ms:.1f} ms, "
        f"backed off {executor.detector.count_members_by_state()['backed_off']}"
    )
    stages = [f"{name} {counts[name] / counts['batches']:.0f}" for name in STAGE_NAMES]
    click.echo(f"  mean ms per batch: {', '.join(stages)}")
    network.clock.run_until(end_ms + 10_000)
    results = defaultdict(list)
    for tenant_id, start_ms, outcome, latency_ms in network.results:
        if start_ms > _WARM_UP_MS - 10:
            results[tenant_id].append((max(start_ms, _WARM_UP_MS), outcome, latency_ms))
    for tenant_id, tenant_results in sorted(results.items()):
        click.echo(f"  {tenant_id.decode()}: {describe_tenant(tenant_results, end_ms)}")


if __name__ == "__main__":
    gc.set_threshold(100_000)
    main()
