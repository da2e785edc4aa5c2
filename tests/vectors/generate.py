"""Writes the verification vectors of docs/protocol.md: `python -m tests.vectors.generate`."""

import copy
import json
from itertools import islice
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tests.vectors import issuer
from tests.vectors.issuer import issue_answer
from venire.protocol import bls, requests
from venire.protocol.committee import encode_bitmap
from venire.protocol.eligibility import EligibleSet
from venire.protocol.evidence import Draw
from venire.protocol.manifest import OUTPUT_HEADER, SPAN_FORMAT, encode_logits

VECTOR_DIRECTORY = Path(__file__).parent
OTHER_HASH = issuer.derive_bytes("other")
INFINITY_SIGNATURE = b"\xc0" + bytes(47)


def convert_to_json(value):
    return json.loads(msgspec.json.encode(value))


def build_document(reply, last_epoch=issuer.LARGE_EPOCH):
    return convert_to_json(
        {"genesis": issuer.GENESIS, "epochs": issuer.get_epoch_records(last_epoch), "reply": reply}
    )


def set_field(document, path, value):
    """Return a copy of `document` with `value` at the dotted `path`. None deletes the field."""
    parent = document = copy.deepcopy(document)
    *names, last_name = path.split(".")
    for name in names:
        parent = parent[name]
    if value is None:
        del parent[last_name]
    else:
        parent[last_name] = json.loads(json.dumps(msgspec.to_builtins(value)))
    return document


def compute_merge_patch(old, new):
    if not (isinstance(old, dict) and isinstance(new, dict)):
        return new
    return {
        name: compute_merge_patch(old.get(name), new.get(name))
        for name in old | new
        if old.get(name) != new.get(name)
    }


def add_torsion_point(signature):
    """Add (0, 2), of order 3. A pairing ignores it, so only the subgroup check rejects the sum."""
    return bls.aggregate_signatures([bls.uncompress_signature(signature), (2).to_bytes(96)])


def swap_first_two(items):
    return (items[1], items[0], *items[2:])


def issue_with_evidence(field_name, alter_value):
    """Return an answer whose evidence was altered before the signers signed its outcome."""
    return issue_answer(
        alter_evidence=lambda old: replace(
            old, **{field_name: alter_value(getattr(old, field_name))}
        )
    )


def list_valid_replies():
    return {
        "answer": issue_answer(),
        "refusal": issuer.issue_refusal(),
        "batch of one": issue_answer(batch_size=1, leaf_index=0),
        "last leaf of an odd batch": issue_answer(leaf_index=4),
        "control characters": issue_answer(request_id="a\0b", text='\ufeff<b>"e\u0301"</b>\r\n'),
        "tied and extreme logits": issue_answer(logits=(-(2**31), 2**31 - 1, 2**31 - 1)),
        "model added by a policy change": issue_answer(manifest=issuer.SECOND_MANIFEST),
        "small roster at a checkpoint": issue_answer(epoch_number=issuer.SMALL_EPOCH),
        "dishonest_count above a fifth": issue_answer(draw_fields={"dishonest_count": 200}),
        "more signers than needed": issue_answer(ranks_by_segment={0: range(60)}),
        "quorum that ends at rank 511": issue_answer(ranks_by_segment={0: range(391, 512)}),
        "outcome in an epoch without a record": issue_answer(outcome_fields={"epoch": 259}),
        "aggregates valid only as a sum": issue_with_evidence("aggregates", swap_first_two),
    }


def list_corruptly_signed_replies():
    """The beacon signatures and paths of these are genuine, as if three signers were corrupt."""
    quorum_size = issue_answer().certificate.draw.header.get_quorum_rule().compute_quorum_size
    for name, ranks in {
        "one signer short": range(quorum_size(0) - 1),
        "one signer short after 50 skips": range(50, 50 + quorum_size(50) - 1),
        "a skip without more signers": range(1, quorum_size(0) + 1),
        "a far signer that breaks the quorum": [*range(quorum_size(0)), 400],
        "6 of 9": [0, 1, 3, 4, 6, 8],
    }.items():
        yield name, "quorum", issue_answer(ranks_by_segment={5: ranks})
    small = {"epoch_number": issuer.SMALL_EPOCH}
    for name, step, arguments in (
        ("only dishonest_count signers", "quorum", {**small, "ranks_by_segment": {2: range(4)}}),
        ("rank outside the roster", "quorum", {**small, "ranks_by_segment": {2: range(17)}}),
        ("model of a later policy", "model", {**small, "manifest": issuer.SECOND_MANIFEST}),
        ("dishonest_count below a fifth", "epoch", {"draw_fields": {"dishonest_count": 119}}),
        ("wrong roster_size", "epoch", {"draw_fields": {"roster_size": 599}}),
        ("draw from another network", "header", {"draw_fields": {"network_id": OTHER_HASH}}),
        ("outcome in the draw round", "order", {"outcome_fields": {"round": 9000}}),
        ("committee chosen by the gateway", "votes", {"select_ranking": lambda **_: range(512)}),
        ("unhashed commitment leaf", "commitment", {"compute_draw_leaf": bytes}),
        ("fewer logits than labels", "output", {"logits": (1, 2)}),
    ):
        yield name, step, issue_answer(**arguments)
    for name, step, field_name, alter_first in (
        ("bitmap with a trailing zero", "quorum", "bitmaps", lambda old: old + b"\0"),
        ("worker outside the roster", "quorum", "workers", lambda _: 600),
        ("wrong worker", "workers", "workers", lambda old: old + 1),
        ("bitmap that names a non-signer", "votes", "bitmaps", lambda _: encode_bitmap(range(40))),
        ("aggregate at infinity", "votes", "aggregates", lambda _: INFINITY_SIGNATURE),
        ("aggregate outside the subgroup", "votes", "aggregates", add_torsion_point),
    ):
        reply = issue_with_evidence(field_name, lambda old, f=alter_first: (f(old[0]), *old[1:]))
        yield name, step, reply


def list_answer_edits(proof):
    evidence, other = proof.evidence, issue_answer(request_id="other").certificate
    record = issuer.get_epoch_records()[issuer.LARGE_EPOCH]
    yield from (
        ("policy field left to its default", None, "genesis.policy.pruned_round", None),
        ("another network's genesis", "header", "genesis.operator_key", OTHER_HASH),
        ("another beacon key", "header", "genesis.beacon_key", record.added_keys[0]),
        ("unknown genesis version", "format", "genesis.version", 2),
        ("missing epoch record", "epoch", "epochs.257", None),
        ("altered roster", "epoch", "epochs.258.added_keys", record.removed_keys),
        ("altered policy", "epoch", "epochs.258.policy", issuer.POLICY),
        ("altered request ID", "input", "reply.request_id", issuer.REQUEST_ID + " "),
        ("altered text", "input", "reply.text", issuer.TEXT.replace("shall", "may")),
        ("unpaired surrogate", "format", "reply.text", "\ud800"),
        ("altered label", "label", "reply.output.label", "Audit"),
        ("altered logit", "output", "reply.output.logits", [-70_000, 250_000, 4]),
        (
            "logit that wraps to the original",
            "format",
            "reply.output.logits",
            [-70_000, 250_000, 2**32 + 3],
        ),
        ("unknown field", "format", "reply.output.probability", 1),
        ("answer without output", "status", "reply.output", None),
        ("answer marked refused", "status", "reply.status", "refused"),
        ("answer with a reason", "status", "reply.reason", "deadline_exceeded"),
        ("no certificate", "certificate", "reply.certificate", None),
    )
    for name, step, path, value in (
        ("unknown certificate version", "format", "version", 2),
        ("altered tenant", "input", "tenant_id", OTHER_HASH[:16]),
        ("altered salt", "input", "salt", OTHER_HASH),
        ("short salt", "format", "salt", proof.salt[:31]),
        ("altered leaf_index", "input", "leaf_index", 2),
        ("leaf_index that wraps to the original", "input", "leaf_index", 2**32 + 3),
        ("negative leaf_index", "format", "leaf_index", -1),
        ("truncated input path", "input", "input_path", proof.input_path[:-1]),
        ("altered output path", "output", "output_path", proof.input_path),
        ("altered outcome round", "header", "outcome.header.round", 9003),
        ("altered outcome index", "outcome", "outcome.index", 3),
        ("another request's outcome", "outcome", "outcome", other.outcome),
        ("altered draw round", "header", "draw.header.round", 8999),
        ("altered roster_root", "header", "draw.header.roster_root", OTHER_HASH),
        ("randomness at infinity", "header", "draw.signature", INFINITY_SIGNATURE),
        (
            "randomness outside the subgroup",
            "header",
            "draw.signature",
            add_torsion_point(proof.draw.signature),
        ),
        ("draw index beyond its path", "commitment", "draw.index", 2**32 + 2),
        ("another batch's draw", "commitment", "draw", other.draw),
        ("altered nonce", "commitment", "evidence.nonce", OTHER_HASH),
        ("reordered roots", "commitment", "evidence.roots", swap_first_two(evidence.roots)),
        ("reordered workers", "workers", "evidence.workers", swap_first_two(evidence.workers)),
        ("reordered bitmaps", "votes", "evidence.bitmaps", swap_first_two(evidence.bitmaps)),
        (
            "reordered aggregates",
            "outcome",
            "evidence.aggregates",
            swap_first_two(evidence.aggregates),
        ),
        (
            "spliced aggregate",
            "votes",
            "evidence.aggregates",
            evidence.aggregates[:5] + other.evidence.aggregates[5:],
        ),
        ("dropped segment", "format", "evidence.aggregates", evidence.aggregates[:5]),
        (
            "rank 512",
            "format",
            "evidence.bitmaps",
            (encode_bitmap(range(513)), *evidence.bitmaps[1:]),
        ),
    ):
        yield name, step, "reply.certificate." + path, value


def list_cases():
    for name, reply in list_valid_replies().items():
        yield name, None, build_document(reply)
    for name, step, reply in list_corruptly_signed_replies():
        yield "corrupt signers: " + name, step, build_document(reply)
    answer = issue_answer()
    for name, step, path, value in list_answer_edits(answer.certificate):
        yield name, step, set_field(build_document(answer), path, value)
    for name, step, path, value in (
        ("refusal without its epoch record", None, "epochs.258", None),
        ("refusal with an altered request ID", "outcome", "reply.request_id", "other"),
        ("refusal with an altered text", "outcome", "reply.text", "other"),
        ("refusal with an altered reason", "status", "reply.reason", "overloaded"),
        ("refusal with an output", "status", "reply.output", answer.output),
        ("refusal marked certified", "status", "reply.status", "certified"),
        (
            "refusal of a certified request",
            "outcome",
            "reply.certificate.outcome",
            answer.certificate.outcome,
        ),
    ):
        yield name, step, set_field(build_document(issuer.issue_refusal()), path, value)


def issue_indexed_answer(**arguments):
    defaults = {
        "epoch_number": issuer.INDEXED_EPOCH,
        "excluded": encode_bitmap(range(0, 599, 5)),
        "logits": (-70_000, 500_000, 3),
    }
    return issue_answer(**defaults | arguments)


def list_version_2_cases():
    epoch, spans = issuer.get_epochs()[issuer.INDEXED_EPOCH], issuer.SPAN_MANIFESTS
    answer, all_excluded = issue_indexed_answer(), {"excluded": encode_bitmap(range(599))}
    roster_quorum = range(answer.certificate.draw.header.get_quorum_rule().compute_quorum_size(0))
    old_draw = {"epoch_number": issuer.LARGE_EPOCH, "outcome_epoch_number": issuer.UPGRADE_EPOCH}
    for name, step, arguments in (
        ("answer", None, {}),
        ("nobody excluded", None, {"excluded": b""}),
        ("everyone excluded", None, all_excluded),
        ("exclusions that end at the floor", None, {"excluded": encode_bitmap(range(299))}),
        ("one exclusion beyond the floor", None, {"excluded": encode_bitmap(range(300))}),
        (
            "excluded indices without members",
            None,
            {"excluded": encode_bitmap([1, 7, 900]) + b"\0"},
        ),
        ("first epoch of version 2", None, {"epoch_number": issuer.UPGRADE_EPOCH, **all_excluded}),
        ("draw under version 1", None, {**old_draw, "excluded": b""}),
        *((f"span {span}", None, {"manifest": manifest}) for span, manifest in spans.items()),
        ("exclusion under version 1", "quorum", old_draw),
        ("span under version 1", "quorum", {**old_draw, "excluded": b"", "span": 6}),
        ("longer span than the policy's", "quorum", {"span": 2}),
        ("shorter span than the policy's", "quorum", {"manifest": spans[6], "span": 1}),
        ("quorum of the whole roster", "quorum", {"ranks_by_segment": {0: roster_quorum}}),
        ("set below the floor", "votes", {**all_excluded, "eligible_keys": epoch.roster[:299]}),
        ("other set than the committed one", "votes", {"eligible_keys": epoch.roster[:400]}),
        ("dishonest_count of the roster", "epoch", {"draw_fields": {"dishonest_count": 118}}),
        ("header of other rules than its policy", "epoch", {"draw_fields": {"rules_version": 1}}),
        ("unknown rules version", "header", {"draw_fields": {"rules_version": 4}}),
        (
            "worker at an index without a member",
            "quorum",
            {"alter_evidence": lambda old: replace(old, workers=(1, *old.workers[1:]))},
        ),
    ):
        name = "corrupt signers: " + name if step else name
        yield name, step, build_document(issue_indexed_answer(**arguments), epoch.number)
    yield "refusal", None, build_document(issuer.issue_refusal(epoch.number), epoch.number)
    number = issuer.VERSION_3_EPOCH
    yield "version 3", None, build_document(issue_indexed_answer(epoch_number=number), number)
    evidence = answer.certificate.evidence
    for name, step, path, value in (
        ("altered exclusions", "commitment", "reply.certificate.evidence.excluded", b"\x01"),
        ("dropped exclusions", "commitment", "reply.certificate.evidence.excluded", None),
        (
            "fewer bitmaps than aggregates",
            "format",
            "reply.certificate.evidence.bitmaps",
            evidence.bitmaps[:3],
        ),
        ("certificate marked version 1", "format", "reply.certificate.version", 1),
        ("unknown certificate version", "format", "reply.certificate.version", 4),
        ("dropped rules_version", "header", "reply.certificate.draw.header.rules_version", None),
        ("altered confidence", "label", "reply.output.confidence", 1.0),
        ("altered category", "label", "reply.output.category", "Audit"),
        ("extension field at its default", None, "genesis.policy.rules_version", 1),
        ("extension field under version 1", "format", "genesis.policy.secret_generation", 1),
        ("altered span", "epoch", "epochs.260.policy.model_settings", []),
        ("altered index", "epoch", "epochs.260.added_indices", [1, 3]),
        ("two keys at one index", "epoch", "epochs.260.added_indices", [2, 2]),
        ("index beyond the reference size", "epoch", "epochs.260.added_indices", [2, 599]),
        ("altered reference_size", "epoch", "epochs.260.reference_size", 600),
    ):
        yield name, step, set_field(build_document(answer, epoch.number), path, value)


def issue_windowed_answer(kind="answer", values=None, counts=(40, 2, 0), **arguments):
    # The span is "€1,000,000".
    values = SPAN_FORMAT.pack(46, 58, 0, 9120) if values is None else values
    defaults = {
        "epoch_number": issuer.VERSION_4_EPOCH,
        "manifest": issuer.WINDOWED_MANIFESTS.get(kind),
        "query": "How much — 多少?" if kind in ("answer", "ranking") else None,
        "output_data": OUTPUT_HEADER.pack(*counts) + values,
    }
    return issue_answer(**defaults | arguments)


def list_version_4_cases():
    number, issue = issuer.VERSION_4_EPOCH, issue_windowed_answer
    entities = SPAN_FORMAT.pack(0, 8, 1, 10_000) + SPAN_FORMAT.pack(46, 58, 3, 1)
    vector, logits = bytes.fromhex("3a98 b1e0"), encode_logits([-70_000, 250_000, 3])
    plain = {"manifest": issuer.MANIFEST, "output_data": logits}
    replies = {
        "answer": issue(),
        "no answer": issue(values=b""),
        "empty query": issue(query=""),
        "query of 300 bytes": issue(query="多" * 100),
        "span at a byte order mark": issue(values=SPAN_FORMAT.pack(0, 4, 0, 1), text="\ufeffa"),
        "span inside characters": issue(values=SPAN_FORMAT.pack(47, 62, 0, 1)),
        "query that is too long": issue(values=b"", counts=(900, 0, 0)),
        "entities": issue("entities", entities),
        "score": issue("ranking", encode_logits([-(2**31)])),
        "score of a query that is too long": issue("ranking", bytes(4), (900, 0, 0)),
        "embedding of several windows": issue("embedding", vector),
        "truncated embedding": issue("embedding", vector, (40, 1, 23), truncate=True),
        "classified pair": issue("softmax", logits, query="It is insured."),
        "model without windows": issue("softmax", **plain),
        "partly certified batch": issue(certified_indices=[0, 3]),
        "last leaf of the largest batch": issue(batch_size=1024, leaf_index=1023),
        "draw under version 3": issue(
            "softmax", **plain, epoch_number=issuer.VERSION_3_EPOCH, outcome_epoch_number=number
        ),
    }
    for name, reply in replies.items():
        yield name, None, build_document(reply, number)
    for name, step, reply in (
        ("answer without a query", "input", issue(query=None)),
        ("embedding with a query", "input", issue("embedding", vector, query="")),
        ("option of a model without windows", "input", issue("softmax", truncate=True, **plain)),
        ("unknown rules version", "header", issue(draw_fields={"rules_version": 5})),
        ("leaf that is not certified", "outcome", issue(certified_indices=[2, 4])),
        (
            "leaf beyond the bitmap",
            "outcome",
            issue(batch_size=9, leaf_index=8, certified_indices=[0]),
        ),
        (
            "sum of other signatures than the votes",
            "votes",
            issue(alter_evidence=lambda old: replace(old, aggregates=old.worker_signatures)),
        ),
        (
            "sum that lacks a vote",
            "votes",
            issue(alter_evidence=lambda old: replace(old, bitmaps=(*old.bitmaps[:5], b"\xff" * 5))),
        ),
        (
            "other worker than the sum's",
            "workers",
            issue(alter_evidence=lambda old: replace(old, workers=(*old.workers[:5], 12))),
        ),
    ):
        yield "corrupt signers: " + name, step, build_document(reply, number)
    span, entity = (
        convert_to_json(replies[name].output.spans[0]) for name in ("answer", "entities")
    )
    policy, proof = "epochs.262.policy.", "reply.certificate."
    aggregates = replies["answer"].certificate.evidence.aggregates
    for name, step, base_name, path, value in (
        ("dropped certified", "format", "answer", proof + "certified", None),
        ("added certified leaf", "outcome", "partly certified batch", proof + "certified", b"\x0b"),
        ("padded certified", "outcome", "answer", proof + "certified", b"\x1f\0"),
        (
            "aggregates beside a sum",
            "format",
            "answer",
            proof + "evidence.aggregates",
            aggregates * 6,
        ),
        ("two sums", "format", "answer", proof + "evidence.worker_signatures", aggregates * 2),
        ("altered pruned_position", "epoch", "answer", policy + "pruned_position", 1),
        ("altered query", "input", "answer", "reply.query", "How little?"),
        ("dropped query", "input", "classified pair", "reply.query", None),
        ("dropped truncate", "input", "truncated embedding", "reply.truncate", None),
        (
            "dropped truncated_at",
            "output",
            "truncated embedding",
            "reply.output.truncated_at",
            None,
        ),
        ("truncated_at of 0", "label", "answer", "reply.output.truncated_at", 0),
        ("altered window_count", "output", "answer", "reply.output.window_count", 1),
        ("dropped span", "output", "answer", "reply.output.spans", []),
        ("dropped empty spans", "label", "no answer", "reply.output.spans", None),
        ("moved span", "output", "answer", "reply.output.spans", [span | {"end": 57}]),
        ("altered passage", "label", "answer", "reply.output.spans", [span | {"text": "€1"}]),
        (
            "inexact confidence",
            "label",
            "answer",
            "reply.output.spans",
            [span | {"confidence": 0.91201}],
        ),
        ("label on an answer", "output", "answer", "reply.output.spans", [span | {"label": "end"}]),
        ("dropped entity", "output", "entities", "reply.output.spans", [entity]),
        ("altered score", "output", "score", "reply.output.score", 0.5),
        ("inexact score", "label", "score", "reply.output.score", -32767.999999),
        ("score beyond its range", "format", "score", "reply.output.score", 32768),
        ("score beside spans", "label", "answer", "reply.output.score", 1),
        ("spans beside an error", "label", "query that is too long", "reply.output.spans", [span]),
        ("unknown certificate version", "format", "answer", "reply.certificate.version", 5),
        ("model with windows under version 3", "format", "answer", policy + "rules_version", 3),
    ):
        yield name, step, set_field(build_document(replies[base_name], number), path, value)


def compute_intermediate_values(reply):
    proof, evidence = reply.certificate, reply.certificate.evidence
    draw = Draw(evidence.compute_commitment(), proof.draw.signature)
    hashes = {
        "network_id": issuer.NETWORK_ID,
        "draw_header_hash": proof.draw.header.compute_hash(),
        "request_key": requests.compute_request_key(proof.tenant_id, reply.request_id),
        "input_commitment": requests.compute_input_commitment(
            salt=proof.salt, text=reply.get_input().encode()
        ),
        "commitment": draw.commitment,
        "evidence_hash": evidence.compute_hash(),
        "segment_0_worker_message": evidence.get_execution(0).compute_message(
            issuer.NETWORK_ID, None
        ),
        "segment_0_vote_message": evidence.get_execution(0).compute_message(
            issuer.NETWORK_ID, draw
        ),
    }
    epoch = issuer.get_epochs()[proof.draw.header.epoch]
    eligible = EligibleSet(epoch, proof.draw.header, evidence.excluded)
    ranking = map(epoch.indices.get, eligible.rank_committee(draw, 0))
    values = {name: value.hex() for name, value in hashes.items()}
    return values | {"segment_0_committee_prefix": list(islice(ranking, 12))}


def render_files():
    return {
        prefix + name: text
        for prefix, answer, cases in (
            ("", issue_answer(), list_cases()),
            ("v2/", issue_indexed_answer(), list_version_2_cases()),
            ("v4/", issue_windowed_answer(), list_version_4_cases()),
        )
        for name, text in render_version(answer, cases).items()
    }


def render_version(answer, documents):
    base = build_document(answer, answer.certificate.draw.header.epoch)
    cases = (
        {"name": name, "failed_step": step, "patch": compute_merge_patch(base, document)}
        for name, step, document in documents
    )
    return {
        "base.json": json.dumps(base) + "\n",
        "cases.jsonl": "".join(json.dumps(case) + "\n" for case in cases),
        "intermediate.json": json.dumps(compute_intermediate_values(answer), indent=2) + "\n",
    }


if __name__ == "__main__":
    for file_name, content in render_files().items():
        (VECTOR_DIRECTORY / file_name).write_text(content)
