"""Builds replies from known secret keys, including replies that no honest signer would sign."""

from functools import cache
from hashlib import sha256
from itertools import islice

from msgspec.structs import replace

from venire.protocol import bls, requests
from venire.protocol.certificate import (
    REFUSAL_REASON,
    Certificate,
    Inclusion,
    Output,
    RefusalReceipt,
    Reply,
)
from venire.protocol.committee import encode_bitmap, rank_committee
from venire.protocol.eligibility import EligibleSet
from venire.protocol.epochs import Epoch
from venire.protocol.evidence import (
    Draw,
    Evidence,
    build_execution,
    compute_commitment_leaf,
)
from venire.protocol.header import Header
from venire.protocol.inputs import ModelInput
from venire.protocol.manifest import ModelManifest, ModelProfile, encode_logits
from venire.protocol.merkle import MerkleTree
from venire.protocol.output import build_output
from venire.protocol.policy import GatewaySpec, Genesis, ModelSettings, Policy, SignerSpec
from venire.protocol.quorum import compute_dishonest_count, get_quorum_rule


def derive_bytes(*labels):
    return sha256(repr(labels).encode()).digest()


def derive_secret_key(*labels):
    return int.from_bytes(derive_bytes(*labels)) % bls.GROUP_ORDER


def compute_share(signer_index):
    terms = (derive_secret_key("beacon", power) * (signer_index + 1) ** power for power in range(3))
    return sum(terms) % bls.GROUP_ORDER


BEACON_SECRET = derive_secret_key("beacon", 0)
MANIFEST = ModelManifest(
    1, "vectors", derive_bytes("weights"), ("Audit", "Insurance", "Résiliation")
)
SECOND_MANIFEST = replace(MANIFEST, labels=("Renewal", "Warranty", "Exclusivity"))
POLICY = Policy(
    sequence=0,
    models=(MANIFEST,),
    planned_size=16,
    signers=tuple(
        SignerSpec(
            f"signer-{index}",
            f"signer-{index}.example:7000",
            derive_bytes("clock", index),
            bls.derive_public_key(compute_share(index)),
        )
        for index in range(5)
    ),
    gateways=(GatewaySpec("gateway-0", "gateway.example:7000", "gateway.example:7001"),),
)
GENESIS = Genesis(
    version=1,
    beacon_key=bls.derive_public_key(BEACON_SECRET),
    operator_key=derive_bytes("operator"),
    policy=POLICY,
)
NETWORK_ID = GENESIS.compute_network_id()
TENANT_ID = derive_bytes("tenant")[:16]
SALT = derive_bytes("salt")
REQUEST_ID = "contract-7/clause-12"
TEXT = "Licensee shall maintain insurance of at least €1,000,000 — 保险 📄."
# A checkpoint with 16 nodes, then a new policy with 600 nodes, then two of them replaced.
SMALL_EPOCH, LARGE_EPOCH = 256, 258
# Version 2 starts with indices and four spans. Then members leave, join and move to a lower index.
UPGRADE_EPOCH, INDEXED_EPOCH, VERSION_3_EPOCH = 259, 260, 261
SPAN_MANIFESTS = {span: replace(MANIFEST, architecture=f"span-{span}") for span in (2, 3, 6)}
# Version 4 adds a model with windows of each output kind.
VERSION_4_EPOCH = 262
SKIPPED_RANKS = ((), (0,), (3, 7), range(5, 15), range(0, 100, 2), (26,))


def build_windowed_manifest(output_kind, labels):
    fields = dict.fromkeys(ModelProfile.__struct_fields__, 32)
    fields |= {"output_kind": output_kind, "output_count": len(labels) or 2, "input_format": 1}
    return replace(MANIFEST, arithmetic_version=2, labels=labels, profile=ModelProfile(**fields))


WINDOWED_MANIFESTS = {
    output_kind: build_windowed_manifest(output_kind, labels)
    for output_kind, labels in {
        "answer": ("start", "end"),
        "entities": ("O", "I-ORG", "B-ORG", "B-MONEY"),
        "ranking": ("score",),
        "embedding": (),
        "softmax": MANIFEST.labels,
    }.items()
}


@cache
def get_node_secrets():
    secret_keys = (derive_secret_key("node", index) for index in range(602))
    return {bls.derive_public_key(secret_key): secret_key for secret_key in secret_keys}


def change_members(keys_by_index, new_key):
    keys_by_index[1:4] = b"", new_key, keys_by_index.pop()
    keys_by_index[100:110] = [b""] * 10
    return keys_by_index


@cache
def get_epochs():
    keys = list(get_node_secrets())
    policy = replace(POLICY, sequence=1, models=(SECOND_MANIFEST, MANIFEST))
    upgraded = replace(
        policy,
        sequence=2,
        models=(MANIFEST, *SPAN_MANIFESTS.values()),
        rules_version=2,
        model_settings=tuple(
            ModelSettings(manifest.compute_model_id(), "pairs" if span == 2 else None, span)
            for span, manifest in SPAN_MANIFESTS.items()
        ),
    )
    extended = replace(upgraded, sequence=3, caches=("https://cache.example",), secret_generation=1)
    windowed = replace(
        extended,
        sequence=5,
        rules_version=4,
        models=(MANIFEST, *WINDOWED_MANIFESTS.values()),
        model_settings=(),
    )
    epochs = (
        Epoch(256, keys[:16], POLICY),
        Epoch(257, keys[:600], policy),
        Epoch(258, keys[2:], policy),
        Epoch(259, [*sorted(keys[2:]), *[b""] * 20], upgraded),
        Epoch(260, change_members(sorted(keys[2:]), keys[0]), extended),
        Epoch(261, sorted(keys[2:]), replace(extended, sequence=4, rules_version=3)),
        Epoch(262, sorted(keys[2:]), windowed),
    )
    return {epoch.number: epoch for epoch in epochs}


@cache
def get_epoch_records(last_number=LARGE_EPOCH):
    epochs = {number: epoch for number, epoch in get_epochs().items() if number <= last_number}
    return {number: epoch.build_record(epochs.get(number - 1)) for number, epoch in epochs.items()}


def sign_inclusion(leaf, root_name, epoch, header_fields):
    """Return a signed header whose `root_name` covers `leaf` as the last of three leaves."""
    tree = MerkleTree([derive_bytes("leaf", 0), derive_bytes("leaf", 1), leaf])
    header = Header(
        network_id=NETWORK_ID,
        round=0,
        previous_hash=derive_bytes("previous", root_name),
        log_position=2**32 + 5,
        log_hash=derive_bytes("log", root_name),
        time_ms=1_800_000_000_000,
        epoch=epoch.number,
        roster_root=epoch.roster_root,
        roster_size=len(epoch.roster),
        dishonest_count=compute_dishonest_count(len(epoch.keys_by_index)),
        policy_hash=epoch.policy_hash,
        commitments_root=bytes(32),
        outcomes_root=bytes(32),
        changes_hash=derive_bytes("changes", root_name),
        rules_version=epoch.policy.rules_version,
    )
    header = replace(header, **{root_name: tree.root, **header_fields})
    signature = bls.sign_message(BEACON_SECRET, header.compute_hash())
    return Inclusion(header, signature, 2, tree.get_path(2))


def sign_execution(evidence, segment_index, draw, public_keys, span=1):
    secret_key = sum(get_node_secrets()[key] for key in public_keys) % bls.GROUP_ORDER
    segments = range(segment_index, segment_index + span)
    message = build_execution(evidence.model_id, evidence.roots, segments).compute_message(
        NETWORK_ID, draw
    )
    return bls.sign_message(secret_key, message)


def issue_answer(
    *,
    request_id=REQUEST_ID,
    text=TEXT,
    query=None,
    truncate=False,
    logits=(-70_000, 250_000, 3),
    output_data=None,
    batch_size=5,
    leaf_index=3,
    manifest=MANIFEST,
    epoch_number=LARGE_EPOCH,
    outcome_epoch_number=None,
    excluded=b"",
    eligible_keys=None,
    span=None,
    draw_fields=None,
    outcome_fields=None,
    ranks_by_segment=None,
    select_ranking=rank_committee,
    alter_evidence=lambda evidence: evidence,
    compute_draw_leaf=compute_commitment_leaf,
    certified_indices=None,
):
    epoch = get_epochs()[epoch_number]
    is_summed = epoch.policy.rules_version >= 4
    keys = [derive_bytes("key", index) for index in range(batch_size)]
    keys[leaf_index] = key = requests.compute_request_key(TENANT_ID, request_id)
    model_input, output_data = (
        ModelInput(text, query, truncate),
        output_data or encode_logits(logits),
    )
    input_commitment = requests.compute_input_commitment(salt=SALT, text=model_input.encode())
    input_tree = requests.build_input_tree(
        request_keys=keys, input_commitments=[input_commitment] * batch_size
    )
    output_tree = requests.build_activation_tree(
        keyed_salts=[key + SALT for key in keys], activations=output_data * batch_size
    )
    inner_roots = [derive_bytes("root", index, key) for index in range(5)]
    evidence = Evidence(
        nonce=derive_bytes("nonce"),
        model_id=manifest.compute_model_id(),
        roots=(input_tree.root, *inner_roots, output_tree.root),
        workers=(4, 0, 15, 9, 4, 11),
        worker_signatures=(),
        bitmaps=(b"",),
        aggregates=(b"",),
        excluded=excluded,
    )
    worker_signatures = tuple(
        sign_execution(evidence, segment_index, None, [epoch.keys_by_index[worker_index]])
        for segment_index, worker_index in enumerate(evidence.workers)
    )
    if is_summed:
        worker_signatures = (bls.sum_signatures(worker_signatures),)
    evidence = replace(evidence, worker_signatures=worker_signatures)
    commitment = evidence.compute_commitment()
    draw = sign_inclusion(
        compute_draw_leaf(commitment),
        "commitments_root",
        epoch,
        {"round": 9000, **(draw_fields or {})},
    )
    bitmaps, aggregates = [], []
    eligible_keys = eligible_keys or EligibleSet(epoch, draw.header, excluded).keys
    rule = get_quorum_rule(
        roster_size=len(eligible_keys), dishonest_count=draw.header.dishonest_count
    )
    span = span or epoch.policy.get_span(evidence.model_id)
    for segment_index, skipped_ranks in list(enumerate(SKIPPED_RANKS))[::span]:
        ranks = (ranks_by_segment or {}).get(segment_index) or rule.find_quorum(
            [r for r in range(rule.committee_size) if r not in skipped_ranks]
        )
        ranking = select_ranking(
            randomness=draw.signature,
            commitment=commitment,
            segment_index=segment_index,
            roster_size=len(eligible_keys),
        )
        members = enumerate(islice(ranking, max(ranks) + 1))
        signer_keys = [eligible_keys[index] for rank, index in members if rank in ranks]
        bitmaps.append(encode_bitmap(ranks))
        aggregates.append(
            sign_execution(
                evidence, segment_index, Draw(commitment, draw.signature), signer_keys, span
            )
        )
    if is_summed:
        aggregates = [bls.sum_signatures(aggregates)]
    evidence = alter_evidence(
        replace(evidence, bitmaps=tuple(bitmaps), aggregates=tuple(aggregates))
    )
    leaf = requests.compute_certified_leaf(
        request_key=key,
        input_commitment=input_commitment,
        evidence_hash=evidence.compute_hash(),
        leaf_index=leaf_index,
    )
    epoch, certified = get_epochs()[outcome_epoch_number or epoch_number], b""
    if epoch.policy.rules_version >= 4:
        certified = encode_bitmap(certified_indices or range(batch_size))
        leaf = requests.compute_settled_leaf(
            evidence_hash=evidence.compute_hash(), certified=certified
        )
    certificate = Certificate(
        version=epoch.policy.rules_version,
        tenant_id=TENANT_ID,
        salt=SALT,
        outcome=sign_inclusion(
            leaf, "outcomes_root", epoch, {"round": 9002, **(outcome_fields or {})}
        ),
        draw=draw,
        evidence=evidence,
        leaf_index=leaf_index,
        input_path=input_tree.get_path(leaf_index),
        output_path=output_tree.get_path(leaf_index),
        certified=certified,
    )
    output = (
        build_output(manifest, output_data, text)
        if certificate.version > 1
        else Output(manifest.select_label(logits), logits)
    )
    return Reply(
        request_id=request_id,
        status="certified",
        **model_input._asdict(),
        output=output,
        certificate=certificate,
    )


def issue_refusal(epoch_number=LARGE_EPOCH):
    leaf = requests.compute_refused_leaf(
        request_key=requests.compute_request_key(TENANT_ID, REQUEST_ID),
        input_commitment=requests.compute_input_commitment(salt=SALT, text=TEXT.encode()),
    )
    outcome = sign_inclusion(leaf, "outcomes_root", get_epochs()[epoch_number], {"round": 9002})
    receipt = RefusalReceipt(
        version=outcome.header.rules_version, tenant_id=TENANT_ID, salt=SALT, outcome=outcome
    )
    return Reply(
        request_id=REQUEST_ID,
        status="refused",
        text=TEXT,
        certificate=receipt,
        reason=REFUSAL_REASON,
    )
