"""What a hostile gateway tries besides grinding. Every signature in these attempts is genuine."""

import asyncio
import dataclasses

from msgspec.structs import asdict, replace

from experiments.hostile.gateway import FORGED_SEGMENT, HOSTILE_GATEWAY_NAME
from tests.support.entries import prove_eviction
from venire.gateway.delivery.links import deliver_message
from venire.model.weights import build_model, install_model, load_model
from venire.protocol import bls, entries
from venire.protocol.evidence import Execution
from venire.protocol.limits import SETTLE_WINDOW_MS


async def draw_committees(gateway, request, *, is_forged=False, model_id=None):
    attempt = await gateway.execute_request(request, is_forged=is_forged, model_id=model_id)
    return attempt, await gateway.commit_attempt(attempt)


def is_certified(gateway, request):
    return gateway.get_reply(request).status == "certified"


async def try_rebinding(gateway):
    """Yield (description, whether it succeeded), as do the other attempts."""
    target = await gateway.bind_request(gateway.create_request("target"))
    for name, fields in (
        ("text", {"text": b"Another text."}),
        ("tenant", {"tenant_id": b"\1" * 16}),
    ):
        other = await gateway.bind_request(gateway.create_request("target", **fields))
        settle, payload = await gateway.build_settlement(*await draw_committees(gateway, other))
        relabeled = replace(
            settle, request_keys=(target.key,), input_commitments=(target.input_commitment,)
        )
        await gateway.append_entry(relabeled, payload)
        yield f"relabel the evidence of another {name}", is_certified(gateway, target)
        assert (await gateway.append_entry(settle, payload)).is_valid
        yield f"settle another {name} under a bound ID", is_certified(gateway, target)
    settle, payload = await gateway.build_settlement(*await draw_committees(gateway, target))
    await gateway.append_entry(settle, payload)
    reply, certified_count = gateway.get_reply(target), gateway.ledger.counters.certified_count
    yield "control: settle the bound text", gateway.find_verification_error(reply) is None
    yield "repeat that settlement", (await gateway.append_entry(settle, payload)).is_valid
    await gateway.bind_request(target)
    assert (await gateway.settle_attempt(*await draw_committees(gateway, target))).is_valid
    state = gateway.get_reply(target), gateway.ledger.counters.certified_count
    yield "accept and settle the ID again", state != (reply, certified_count)


async def try_invalid_quorums(gateway):
    request = await gateway.bind_request(gateway.create_request("no-quorum"))
    rule = gateway.eligible.rule
    attempt, draw = await draw_committees(gateway, request, is_forged=True)
    ranks = gateway.list_ranks(gateway.list_members(asdict(draw)), is_dishonest=True)
    logged = await gateway.settle_attempt(attempt, draw, last_ranks=ranks)
    yield "skip every honest member", logged.is_valid
    attempt, draw = await draw_committees(gateway, request)
    ranks = gateway.list_ranks(gateway.list_members(asdict(draw)), is_dishonest=False)
    logged = await gateway.settle_attempt(attempt, draw, last_ranks=rule.find_quorum(ranks)[:-1])
    yield "settle one signer short", logged.is_valid
    old_draw = replace(draw, randomness=gateway.ledger.tables.signatures[1])
    yield (
        "use an earlier round's randomness",
        (await gateway.settle_attempt(attempt, old_draw)).is_valid,
    )
    settlement = await gateway.build_settlement(attempt, draw)
    expiry_ms = gateway.ledger.time_ms + SETTLE_WINDOW_MS
    await gateway.follower.wait_until(lambda: gateway.ledger.time_ms > expiry_ms)
    yield "settle after the window", (await gateway.append_entry(*settlement)).is_valid


async def try_eligible_sets(gateway):
    request = await gateway.bind_request(gateway.create_request("eligible-set"))
    attempt, draw = await draw_committees(gateway, request)
    excluded = gateway.choose_eligible_set(is_adversarial=True)
    logged = await gateway.settle_attempt(dataclasses.replace(attempt, excluded=excluded), draw)
    yield "choose the eligible set after the draw", logged.is_valid
    attempt, draw = await draw_committees(gateway, request, is_forged=True)
    ranks = gateway.list_ranks(gateway.list_members(asdict(draw)), is_dishonest=True)
    logged = await gateway.settle_attempt(attempt, draw, last_ranks=ranks)
    yield "exclude every honest member", logged.is_valid
    logged = await gateway.settle_attempt(*await draw_committees(gateway, request))
    yield "control: settle the right output on that set", logged.is_valid
    ban = entries.Ban(HOSTILE_GATEWAY_NAME, (gateway.choose_node(is_dishonest=False),))
    yield "ban an honest member", (await gateway.append_entry(ban)).is_valid


async def distribute_unlisted_model(gateway, model_directory):
    """Make every node load a model with permuted logits, and return its ID."""
    shipped = load_model()
    weights = shipped.weights._replace(head_weights=shipped.weights.head_weights[:, ::-1])
    model = build_model(weights, shipped.manifest.labels)
    install_model(model, model_directory)
    directory = replace(
        gateway.registrar._build_directory(), model_ids=(gateway.model_id, model.model_id)
    )
    deliver_message(directory, gateway.registrar.links.values())
    async with asyncio.timeout(120 + 2 * len(gateway.roster)):
        while any(
            model.model_id not in link.model_ids for link in gateway.registrar.links.values()
        ):
            await asyncio.sleep(0.5)
    return model.model_id


async def try_unlisted_model(gateway, model_id):
    for name, bound_model_id in (("the listed model", None), ("that model", model_id)):
        request = await gateway.bind_request(gateway.create_request(name), bound_model_id)
        await gateway.settle_attempt(*await draw_committees(gateway, request, model_id=model_id))
        yield (
            f"settle an unlisted model under an ID bound to {name}",
            is_certified(gateway, request),
        )


async def try_evictions(gateway, unlisted_model_id):
    request = await gateway.bind_request(gateway.create_request("eviction"))
    attempt, draw = await draw_committees(gateway, request)
    settled = await gateway.settle_attempt(attempt, draw)
    inputs = attempt.values[FORGED_SEGMENT]
    task = {"model_id": gateway.model_id, "segment_index": FORGED_SEGMENT, "inputs": inputs}
    for name, is_dishonest, changes in (
        ("evict an honest node with its right vote", False, {}),
        ("evict it with a vote on another input", False, {"inputs": attempt.values[1]}),
        ("evict it with a vote on another segment", False, {"segment_index": 1}),
        ("evict it with a vote on another model", False, {"model_id": unlisted_model_id}),
        ("control: evict a forger", True, {}),
    ):
        key, fields = gateway.choose_node(is_dishonest=is_dishonest), task | changes
        (vote,) = await gateway.ask_nodes([key], request, draw=draw, **fields)
        signed = Execution(
            model_id=fields["model_id"],
            segment_index=fields["segment_index"],
            input_root=attempt.roots[attempt.values.index(fields["inputs"])],
            output_root=vote.output_root,
        )
        relabeled = replace(
            settled.entry.evidence.get_execution(FORGED_SEGMENT), output_root=vote.output_root
        )
        for execution in (signed, relabeled, replace(relabeled, output_root=bytes(32))):
            eviction = entries.Evict(
                public_key=key,
                settle_position=settled.position,
                execution=execution,
                draw=draw,
                signature=bls.aggregate_signatures([vote.signature]),
            )
            await gateway.append_entry(prove_eviction(gateway.ledger, eviction))
        yield name, key not in gateway.ledger.membership.members
