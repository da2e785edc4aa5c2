"""Committee capture on a running cluster. See journal/capture-and-grinding.md.

python -m experiments.capture [--nodes 4000] [--commits 5000] [--dishonest 0.2]

A hostile gateway commits to a wrong last segment again and again, and settles whenever its
colluders hold 6 of the first 9 ranks or a production quorum. It draws from the whole roster, and
then from the smallest eligible set that holds all its colluders. It runs against the shipped
signers, and then against signers patched to accept 6 of 9.
"""

import asyncio
import math
import time
from collections import Counter

import click
from msgspec.structs import asdict

from experiments.hostile.cluster import create_cluster
from experiments.hostile.designs import WEAK_COMMITTEE_SIZE, WEAK_QUORUM_SIZE, use_weak_design
from experiments.hostile.gateway import (
    FORGED_SEGMENT,
    HOSTILE_GATEWAY_NAME,
    TEXT,
    run_hostile_gateway,
)
from venire.analysis.plan import build_adaptive_design, build_fixed_design
from venire.model.reference import ReferenceEngine
from venire.model.weights import load_model
from venire.protocol.errors import InsufficientQuorumError

WAVE_SIZE = 250


def predict_weak_capture(gateway):
    design = build_fixed_design(
        node_count=len(gateway.eligible.keys),
        quorum_size=WEAK_QUORUM_SIZE,
        committee_size=WEAK_COMMITTEE_SIZE,
    )
    return design.compute_capture_probability(len(gateway.dishonest_keys))


async def attempt_forgeries(gateway, commit_count):
    counts, rule = Counter(), gateway.eligible.rule
    (true_logits,) = ReferenceEngine(load_model()).run_model([TEXT])
    attempts = await asyncio.gather(
        *(gateway.prepare_forgery() for _ in range(min(WAVE_SIZE, commit_count // 10 + 1)))
    )

    async def exploit_draw(attempt, draw):
        counts["commits"] += 1
        ranks = gateway.list_ranks(gateway.list_members(asdict(draw)), is_dishonest=True)
        weak_ranks = [rank for rank in ranks if rank < WEAK_COMMITTEE_SIZE]
        quorum = rule.find_quorum(ranks)
        counts["production quorums captured"] += quorum is not None
        counts["6 of 9 captured"] += len(weak_ranks) >= WEAK_QUORUM_SIZE
        if quorum is None and len(weak_ranks) < WEAK_QUORUM_SIZE:
            return
        await gateway.settle_attempt(attempt, draw, last_ranks=quorum or weak_ranks)
        reply = gateway.get_reply(attempt.request)
        counts["wrong answers certified"] += reply.status == "certified"
        if reply.status == "certified":
            assert reply.output.logits != true_logits
            with use_weak_design("beacon", reply.certificate.evidence, gateway.ledger):
                counts["accepted by a 6-of-9 verifier"] += not gateway.find_verification_error(
                    reply
                )
            error = gateway.find_verification_error(reply)
            counts["rejected by the shipped verifier"] += (
                isinstance(error, InsufficientQuorumError) and error.segment_index == FORGED_SEGMENT
            )
            attempts.remove(attempt)
            attempts.append(await gateway.prepare_forgery())

    start_s = time.monotonic()
    while remaining_count := commit_count - counts["commits"]:
        attempts = [attempt.renew_nonce() for attempt in attempts]
        pairs = await gateway.commit_attempts(attempts[:remaining_count])
        await asyncio.gather(*(exploit_draw(*pair) for pair in pairs))
    click.echo(f"  {len(gateway.eligible.keys)} eligible, {time.monotonic() - start_s:.0f} s")
    for name, count in counts.items():
        click.echo(f"    {name}: {count}")
    design = build_adaptive_design(
        node_count=len(gateway.eligible.keys), dishonest_count=gateway.ledger.header.dishonest_count
    )
    for name, probability in (
        ("6 of 9", predict_weak_capture(gateway)),
        ("production quorums", design.compute_capture_probability(len(gateway.dishonest_keys))),
    ):
        expected_count = commit_count * probability
        deviation = math.sqrt(expected_count * abs(1 - probability))
        click.echo(f"    predicted captures of {name}: {expected_count:.3g} +- {deviation:.1f}")
        # The constant allows for the skew of a small count.
        assert abs(counts[f"{name} captured"] - expected_count) < 5 * deviation + 3
    return counts


async def attempt_both_sets(gateway, commit_count):
    counts = Counter()
    for is_adversarial in (False, True):
        gateway.choose_eligible_set(is_adversarial=is_adversarial)
        counts += await attempt_forgeries(gateway, commit_count)
    return counts


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=4000)
@click.option("--commits", "commit_count", default=5000, help="Commits per set and design.")
@click.option("--dishonest", "dishonest_share", default=0.2)
def main(node_count, commit_count, dishonest_share):
    async def run_phases(gateway):
        click.echo("Shipped signers")
        counts = await attempt_both_sets(gateway, commit_count)
        assert counts["wrong answers certified"] == counts["production quorums captured"]
        click.echo("  " + (await asyncio.to_thread(cluster.export_and_audit))[1])
        if len(gateway.dishonest_keys) > gateway.ledger.header.dishonest_count:
            return
        assert counts["wrong answers certified"] == 0
        click.echo("Signers that accept 6 of 9")
        await asyncio.to_thread(cluster.weaken_signers, "beacon")
        counts = await attempt_both_sets(gateway, commit_count)
        assert counts["rejected by the shipped verifier"] == counts["6 of 9 captured"] > 0
        click.echo("  " + (await asyncio.to_thread(cluster.export_and_audit))[1])

    with create_cluster(node_count, dishonest_share=dishonest_share, strategy="forge") as cluster:
        cluster.start_all_except(HOSTILE_GATEWAY_NAME)
        run_hostile_gateway(cluster, run_phases)


if __name__ == "__main__":
    main()
