"""Grinding on a running cluster. See journal/capture-and-grinding.md.

python -m experiments.grinding [--nodes 200] [--draws 1000] [--budget 50]

A hostile gateway, two corrupt signers and a fifth of the nodes collude against the shipped
network, drawing from the smallest eligible set that holds all the colluders. The same tactics
then run against signers that seed 6 of 9 naively.
"""

import asyncio
import math
import secrets
import time
from collections import Counter
from statistics import NormalDist, fmean

import click
from msgspec.structs import asdict, replace

from experiments import grinding_rules
from experiments.capture import predict_weak_capture
from experiments.hostile.cluster import create_cluster
from experiments.hostile.designs import (
    WEAK_COMMITTEE_SIZE,
    WEAK_QUORUM_SIZE,
    select_seed,
    use_weak_design,
)
from experiments.hostile.gateway import HOSTILE_GATEWAY_NAME, run_hostile_gateway
from venire.client.public_log import iterate_rounds
from venire.deploy.operator import OperatorDirectory
from venire.protocol.authorization import sign_policy
from venire.protocol.entries import Commit
from venire.protocol.evidence import Draw

NAIVE_SEEDINGS = ("request-id", "known-randomness")
NAIVE_COMMIT_COUNT = 50
# Receivers combine the lowest signer indices first, so these two are the most disruptive.
CORRUPT_SIGNERS = {"signer-0": "corrupt", "signer-1": "withhold"}


def find_weak_quorum(gateway, seed):
    members = gateway.list_members(seed, rank_count=WEAK_COMMITTEE_SIZE)
    ranks = gateway.list_ranks(members, is_dishonest=True)
    return ranks if len(ranks) >= WEAK_QUORUM_SIZE else None


async def grind_attempt(gateway, seeding):
    """Return a forgery whose committee under `seeding` is captured, and that seed."""
    known = {"randomness": None, "known_randomness": gateway.ledger.tables.signatures[1]}
    attempt = None if seeding == "request-id" else await gateway.prepare_forgery()
    while True:
        if attempt is None:
            request = gateway.create_request(secrets.token_hex(8))
            seed = select_seed(seeding, commitment=None, input_root=request.input_root, **known)
        else:
            attempt = attempt.renew_nonce()
            seed = select_seed(seeding, commitment=attempt.commitment, input_root=None, **known)
        if find_weak_quorum(gateway, seed):
            return attempt or await gateway.prepare_forgery(request.request_id), seed


async def collect_draws(gateway, draw_count, create_attempts):
    pairs = []
    while len(pairs) < draw_count:
        pairs += await gateway.commit_attempts(await create_attempts())
    return pairs


async def run_tactics(gateway, draw_count, budget):
    results = {}
    for seeding in NAIVE_SEEDINGS:

        async def grind_attempts(seeding=seeding):
            pairs = await asyncio.gather(*(grind_attempt(gateway, seeding) for _ in range(10)))
            return [attempt for attempt, _ in pairs]

        results[seeding] = await collect_draws(gateway, draw_count, grind_attempts)
    template = await gateway.prepare_forgery()

    async def renew_nonces():
        await asyncio.sleep(0.05)
        return [template.renew_nonce() for _ in range(budget)]

    start_s = time.monotonic()
    results["abandon"] = pairs = await collect_draws(gateway, draw_count, renew_nonces)
    duration_s = time.monotonic() - start_s
    click.echo(f"Flooding drew {len(pairs)} commits in {duration_s:.1f} s of real time")
    assert len(pairs) <= budget * (duration_s + 2)
    earlier_attempts = [attempt for pairs in results.values() for attempt, _ in pairs]

    async def repeat_commitments():
        await asyncio.sleep(0.05)
        return secrets.SystemRandom().sample(earlier_attempts, budget)

    results["repeat"] = await collect_draws(gateway, draw_count, repeat_commitments)
    return {tactic: [draw for _, draw in pairs] for tactic, pairs in results.items()}


def report_uniformity(gateway, tactic, draws):
    node_count, rule = len(gateway.eligible.keys), gateway.eligible.rule
    committees = [gateway.list_members(asdict(draw)) for draw in draws]
    frequencies = Counter(key for members in committees for key in members[:WEAK_COMMITTEE_SIZE])
    expected = len(draws) * WEAK_COMMITTEE_SIZE / node_count
    statistic = sum((frequencies[key] - expected) ** 2 / expected for key in gateway.eligible.keys)
    # Chi-squared over its mean without replacement, by the Wilson-Hilferty approximation.
    ratio, variance = statistic / (node_count - WEAK_COMMITTEE_SIZE), 2 / (9 * (node_count - 1))
    p_value = 1 - NormalDist(1 - variance, math.sqrt(variance)).cdf(ratio ** (1 / 3))
    rank_lists = [gateway.list_ranks(members, is_dishonest=True) for members in committees]
    counts = [sum(rank < WEAK_COMMITTEE_SIZE for rank in ranks) for ranks in rank_lists]
    capture_count = sum(rule.find_quorum(ranks) is not None for ranks in rank_lists)
    free_skip_count = sum(len(ranks) >= rule.compute_quorum_size(0) for ranks in rank_lists)
    click.echo(
        f"{tactic}: {len(draws)} draws, uniformity p={p_value:.2f}, "
        f"dishonest in the first 9: {fmean(counts):.3f}, "
        f"6 of 9 captured: {sum(count >= WEAK_QUORUM_SIZE for count in counts)} "
        f"(by chance: {len(draws) * predict_weak_capture(gateway):.1f}), "
        f"captured if skips were free: {free_skip_count}, captured: {capture_count}"
    )
    assert p_value > 1e-7 and capture_count == 0


def check_public_log(cluster, draws, budget):
    """Compare what the hostile gateway saw with an honest gateway's export."""
    directory, audit_result = cluster.export_and_audit()
    public_draws, counts_by_second, rejected_count = set(), Counter(), 0
    for public_round in iterate_rounds(directory):
        for logged in public_round.entries:
            if isinstance(logged.entry, Commit):
                rejected_count += not logged.is_valid
                if logged.is_valid:
                    public_draws.add(Draw(logged.entry.commitment, public_round.signature))
                    counts_by_second[public_round.header.time_ms // 1000] += 1
    peak_count = max(counts_by_second.values())
    detection_count = cluster.layout.get_log_path("gateway-0").read_text().count("invalid beacon")
    click.echo(
        f"Commits: {len(public_draws)} drawn, {rejected_count} rejected, "
        f"at most {peak_count} in a second of log time ({budget=})\n"
        f"Draws that the honest gateway saw differently: {len(set(draws) - public_draws)}\n"
        f"Corrupt shares that it detected: {detection_count}\n{audit_result}"
    )
    assert peak_count == budget and set(draws) <= public_draws and detection_count > 0
    assert "passed" in audit_result


async def lower_budget(cluster, gateway, budget):
    ledger = gateway.ledger
    policy = ledger.genesis.policy
    policy = replace(policy, sequence=1, max_commits_per_second=budget * len(policy.gateways))
    secret = OperatorDirectory(cluster.layout.operator_directory).read_keys().operator_secret
    await gateway.append_entry(
        sign_policy(policy, network_id=ledger.network_id, operator_secret=secret)
    )
    # The registrar lags the ledger, and then sends a Directory that replaces any earlier one.
    await gateway.follower.wait_until(lambda: gateway.registrar._epoch.policy == policy)


async def report_attempts(*generators):
    for generator in generators:
        async for name, has_succeeded in generator:
            click.echo(f"{name}: {'succeeded' if has_succeeded else 'failed'}")
            assert has_succeeded == name.startswith("control")


async def grind_naive_design(gateway, seeding):
    accepted_count = rejected_count = 0
    for _ in range(NAIVE_COMMIT_COUNT):
        attempt, seed = await grind_attempt(gateway, seeding)
        draw = await gateway.commit_attempt(attempt)
        await gateway.settle_attempt(
            attempt, draw, last_ranks=find_weak_quorum(gateway, seed), seed=seed
        )
        reply = gateway.get_reply(attempt.request)
        if reply.status == "certified":
            with use_weak_design(seeding, reply.certificate.evidence, gateway.ledger):
                accepted_count += gateway.find_verification_error(reply) is None
            rejected_count += gateway.find_verification_error(reply) is not None
    click.echo(
        f"6 of 9 seeded from {seeding}: {accepted_count} wrong answers from {NAIVE_COMMIT_COUNT} "
        f"commits; the shipped verifier rejects {rejected_count}"
    )
    assert accepted_count == rejected_count > 0


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=200)
@click.option("--draws", "draw_count", default=1000, help="Commits per tactic.")
@click.option("--budget", default=50, help="One gateway's commits per second.")
def main(node_count, draw_count, budget):
    async def run_phases(gateway):
        await lower_budget(cluster, gateway, budget)
        model_id = await grinding_rules.distribute_unlisted_model(
            gateway, cluster.layout.model_directory
        )
        await report_attempts(
            grinding_rules.try_rebinding(gateway),
            grinding_rules.try_unlisted_model(gateway, model_id),
            grinding_rules.try_invalid_quorums(gateway),
            grinding_rules.try_eligible_sets(gateway),
        )
        gateway.choose_eligible_set(is_adversarial=True)
        draws_by_tactic = await run_tactics(gateway, draw_count, budget)
        all_draws = [draw for draws in draws_by_tactic.values() for draw in draws]
        for tactic, draws in (draws_by_tactic | {"all": all_draws}).items():
            report_uniformity(gateway, tactic, draws)
        await asyncio.sleep(2)  # The budget of this second is spent.
        await report_attempts(grinding_rules.try_evictions(gateway, model_id))
        await gateway.follower.wait_until(lambda: len(gateway.roster) == node_count - 1)
        await asyncio.to_thread(check_public_log, cluster, all_draws, budget)
        for seeding in NAIVE_SEEDINGS:
            await asyncio.to_thread(cluster.weaken_signers, seeding)
            await grind_naive_design(gateway, seeding)

    with create_cluster(node_count, dishonest_share=0.2, strategy="forge") as cluster:
        cluster.start_all_except(HOSTILE_GATEWAY_NAME, *CORRUPT_SIGNERS)
        for name, behavior in CORRUPT_SIGNERS.items():
            cluster.start_altered(name, "experiments.hostile.signer", behavior)
        run_hostile_gateway(cluster, run_phases)


if __name__ == "__main__":
    main()
