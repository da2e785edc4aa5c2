"""Evidence with one beacon round per segment, and its verification by signers and clients.

The last segment is drawn by the product's commitment, which covers the whole chain. Each earlier
segment has a commitment and a round of its own.
"""

from itertools import islice
from typing import Annotated

from msgspec import Meta

from experiments.alternatives.designs import is_node_parent, replace_attribute
from venire.protocol import bls
from venire.protocol.committee import decode_bitmap, rank_committee
from venire.protocol.encoding import Hash, Uint, hash_fields
from venire.protocol.errors import VerificationError
from venire.protocol.evidence import Draw, Evidence, compute_commitment_leaf
from venire.protocol.header import SignedHeader
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.merkle import MerklePath, is_valid_path


class SegmentDraw(SignedHeader, frozen=True):
    nonce: Hash
    index: Uint
    path: MerklePath


class TextbookEvidence(Evidence, frozen=True, kw_only=True):
    earlier_draws: Annotated[
        tuple[SegmentDraw, ...], Meta(min_length=SEGMENT_COUNT - 1, max_length=SEGMENT_COUNT - 1)
    ]

    def list_commitments(self):
        commitments = [
            compute_segment_commitment(draw.nonce, self.get_execution(index), signature)
            for index, (draw, signature) in enumerate(
                zip(self.earlier_draws, self.worker_signatures, strict=False)
            )
        ]
        return [*commitments, self.compute_commitment()]


def compute_segment_commitment(nonce, execution, worker_signature):
    return hash_fields("segment-commitment", nonce, execution, worker_signature)


def is_included(commitment, draw):
    leaf, root = compute_commitment_leaf(commitment), draw.header.commitments_root
    return is_valid_path(draw.path, leaf=leaf, leaf_index=draw.index, root=root)


def resolve_segments(evidence, draw_rounds, epochs):
    """Check each segment's quorum. Return the workers' and the committees' statements."""
    workers, committees = [], []
    for index, commitment in enumerate(evidence.list_commitments()):
        header, randomness = draw_rounds[index].header, draw_rounds[index].signature
        epoch, ranks = epochs.get_pinned_epoch(header), decode_bitmap(evidence.bitmaps[index])
        roster, worker_index = epoch.roster, evidence.workers[index]
        if evidence.model_id not in epoch.manifests or worker_index >= len(roster):
            raise VerificationError(f"segment {index} has an unlisted model or worker")
        if not ranks or not header.get_quorum_rule().is_quorum(
            signer_count=len(ranks), skipped_count=ranks[-1] + 1 - len(ranks)
        ):
            raise VerificationError(f"segment {index} has no quorum")
        ranking = rank_committee(
            randomness=randomness,
            commitment=commitment,
            segment_index=index,
            roster_size=len(roster),
        )
        members = list(islice(ranking, ranks[-1] + 1))
        execution = evidence.get_execution(index)
        claim = execution.compute_message(header.network_id, None)
        vote = execution.compute_message(header.network_id, Draw(commitment, randomness))
        signer_keys = tuple(roster[members[rank]] for rank in ranks)
        workers.append(((roster[worker_index],), claim, evidence.worker_signatures[index]))
        committees.append((signer_keys, vote, evidence.aggregates[index]))
    return tuple(workers), tuple(committees)


def verify_evidence(verifier, evidence, last_draw):
    draws = [*evidence.earlier_draws, last_draw]
    for commitment, draw in zip(evidence.list_commitments(), draws, strict=True):
        verifier._verify_header_once(draw.header, draw.signature)
        if not is_included(commitment, draw):
            raise VerificationError(f"round {draw.header.round} lacks the segment's commitment")
    if not all(map(bls.verify_statements, resolve_segments(evidence, draws, verifier._epochs))):
        raise VerificationError("a worker's or a committee's signature is invalid")
    epoch = verifier._epochs.get_pinned_epoch(last_draw.header)
    return epoch.manifests[evidence.model_id], evidence.compute_hash()


def list_settle_checks(ledger, entry):
    from venire.ledger.validation import SignatureCheck, _verify_opening

    evidence, tables = entry.evidence, ledger.tables
    commitments = evidence.list_commitments()
    locations = list(map(tables.open_commits.rows.get, commitments))
    if evidence.model_id not in ledger.membership.epoch.manifests or not all(
        item and item.round <= ledger.header.round and item.expiry_ms >= ledger.time_ms
        for item in locations
    ):
        return None
    headers = [tables.rounds[location.round].header for location in locations]
    draws = [*evidence.earlier_draws, SignedHeader(headers[-1], entry.randomness)]
    if headers != [draw.header for draw in draws] or not all(
        map(is_included, commitments, evidence.earlier_draws)
    ):
        return None
    try:
        workers, committees = resolve_segments(evidence, draws, ledger.epochs)
    except VerificationError:
        return None
    checks = [
        SignatureCheck(bls.verify_statements, (committees,)),
        SignatureCheck(_verify_opening, (entry, workers)),
    ]
    for draw in draws:
        if tables.signatures.get(draw.header.round) != draw.signature:
            arguments = (ledger.genesis.beacon_key, draw.header.compute_hash(), draw.signature)
            checks.append(SignatureCheck(bls.verify_signature, arguments))
    return checks


def install_patches():
    if is_node_parent():
        return
    replace_attribute("venire.protocol.evidence", "Evidence", TextbookEvidence)
    replace_attribute("venire.protocol.verifier:Verifier", "_verify_evidence", verify_evidence)
    replace_attribute("venire.ledger.validation", "_list_settle_checks", list_settle_checks)
