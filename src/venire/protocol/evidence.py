"""What workers and checkers sign, and the evidence that certifies one batch."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import islice, pairwise
from typing import Annotated, Final, NamedTuple, TypeAlias

from msgspec import Meta

from venire.protocol import bls
from venire.protocol.committee import Draw as Draw
from venire.protocol.committee import decode_bitmap
from venire.protocol.eligibility import EligibleSet
from venire.protocol.encoding import Hash, Record, Uint, hash_fields
from venire.protocol.epochs import Epoch
from venire.protocol.errors import InsufficientQuorumError, VerificationError
from venire.protocol.header import SignedHeader
from venire.protocol.limits import MAX_COMMITTEE_SIZE, MAX_REFERENCE_SIZE, SEGMENT_COUNT

_PER_SEGMENT: Final = Meta(min_length=SEGMENT_COUNT, max_length=SEGMENT_COUNT)
_PER_COMMITTEE: Final = Meta(min_length=1, max_length=SEGMENT_COUNT)
_PER_ROOT: Final = Meta(min_length=SEGMENT_COUNT + 1, max_length=SEGMENT_COUNT + 1)

SegmentIndex: TypeAlias = Annotated[int, Meta(ge=0, lt=SEGMENT_COUNT)]
Bitmap: TypeAlias = Annotated[bytes, Meta(min_length=1, max_length=MAX_COMMITTEE_SIZE // 8)]


class Execution(Record, frozen=True, kw_only=True, omit_defaults=True):
    """The assertion that segments from `segment_index` on map `input_root` to `output_root`."""

    model_id: Hash
    segment_index: SegmentIndex
    input_root: Hash
    output_root: Hash
    # The roots between consecutive segments, if there are several.
    inner_roots: tuple[Hash, ...] = ()

    def __post_init__(self) -> None:
        if self.segment_index + len(self.inner_roots) >= SEGMENT_COUNT:
            raise ValueError("inner_roots extends the execution past the last segment")

    def list_roots(self) -> tuple[bytes, ...]:
        return (self.input_root, *self.inner_roots, self.output_root)

    def compute_message(self, network_id: bytes, draw: Draw | None) -> bytes:
        """Return what a checker of `draw` signs, or what a worker signs if `draw` is None."""
        transition: tuple[int | bytes, ...] = (self.segment_index, *self.list_roots())
        if draw is None:
            return hash_fields("worker", network_id, self.model_id, *transition)
        return hash_fields(
            "vote", network_id, self.model_id, draw.commitment, draw.randomness, *transition
        )


def build_execution(model_id: bytes, roots: Sequence[bytes], segments: range) -> Execution:
    """Return the part of a batch's seven `roots` that the consecutive `segments` cover."""
    return Execution(
        model_id=model_id,
        segment_index=segments.start,
        input_root=roots[segments.start],
        output_root=roots[segments.stop],
        inner_roots=tuple(roots[segments.start + 1 : segments.stop]),
    )


def compute_commitment(
    *,
    nonce: bytes,
    model_id: bytes,
    roots: Sequence[bytes],
    worker_signatures: Sequence[bytes],
    excluded: bytes = b"",
) -> bytes:
    extension = (excluded,) if excluded else ()
    return hash_fields("commitment", nonce, model_id, *roots, *worker_signatures, *extension)


def compute_commitment_leaf(commitment: bytes) -> bytes:
    """Hash `commitment` again, or a gateway could commit to a whole subtree in one entry."""
    return hash_fields("committed", commitment)


class Evidence(Record, frozen=True, kw_only=True, omit_defaults=True):
    nonce: Hash
    model_id: Hash
    roots: Annotated[tuple[Hash, ...], _PER_ROOT]
    # Indices into `keys_by_index` of the draw round's epoch.
    workers: Annotated[tuple[Uint, ...], _PER_SEGMENT]
    # One per segment, or from version 4 only their sum.
    worker_signatures: Annotated[tuple[bls.Signature, ...], _PER_COMMITTEE]
    bitmaps: Annotated[tuple[Bitmap, ...], _PER_COMMITTEE]
    # One per committee, or only their sum if `worker_signatures` is one.
    aggregates: Annotated[tuple[bls.Signature, ...], _PER_COMMITTEE]
    # A bitmap of the invite indices that the gateway excluded from the draw.
    excluded: Annotated[bytes, Meta(max_length=MAX_REFERENCE_SIZE // 8)] = b""

    def __post_init__(self) -> None:
        aggregate_count = 1 if self.is_summed() else len(self.bitmaps)
        if len(self.aggregates) != aggregate_count or len(self.bitmaps) not in (1, 2, 3, 6):
            raise ValueError(
                "bitmaps must have 1, 2, 3 or 6 members, and aggregates as many, "
                "or one if worker_signatures has one"
            )
        if 1 < len(self.worker_signatures) < SEGMENT_COUNT:
            raise ValueError(f"worker_signatures must have 1 or {SEGMENT_COUNT} members")

    def is_summed(self) -> bool:
        """Sums are unique, so nobody can exchange their terms, and they are faster to decode."""
        return len(self.worker_signatures) == 1

    def get_span(self) -> int:
        return SEGMENT_COUNT // len(self.bitmaps)

    def compute_hash(self) -> bytes:
        return hash_fields("evidence", self)

    def compute_commitment(self) -> bytes:
        return _compute_evidence_commitment(self)

    def get_execution(self, segment_index: int) -> Execution:
        return build_execution(self.model_id, self.roots, range(segment_index, segment_index + 1))

    def contradicts(self, execution: Execution) -> bool:
        """Return whether a segment of `execution` has this input root and another output root."""
        transitions = enumerate(pairwise(execution.list_roots()), execution.segment_index)
        return execution.model_id == self.model_id and any(
            input_root == self.roots[index] and output_root != self.roots[index + 1]
            for index, (input_root, output_root) in transitions
        )


class Version3Evidence(Evidence, frozen=True, kw_only=True):
    """Decodes exactly the evidence that the release of rules version 3 decodes."""

    worker_signatures: Annotated[tuple[bls.Signature, ...], _PER_SEGMENT]


@lru_cache(maxsize=64)
def _compute_evidence_commitment(evidence: Evidence) -> bytes:
    """A signer needs this five times per `Settle`."""
    return compute_commitment(
        nonce=evidence.nonce,
        model_id=evidence.model_id,
        roots=evidence.roots,
        worker_signatures=evidence.worker_signatures,
        excluded=evidence.excluded,
    )


class EvidenceStatements(NamedTuple):
    workers: tuple[bls.Statement, ...]
    committees: tuple[bls.Statement, ...]
    eligible_count: int


@lru_cache(maxsize=64)
def resolve_statements(
    evidence: Evidence, draw_round: SignedHeader, epoch: Epoch
) -> EvidenceStatements:
    """Check the model and the quorums of `evidence`, and return the signatures left to verify.

    `epoch` must be the one that `draw_round` pins.
    """
    header, model_id, roots = draw_round.header, evidence.model_id, evidence.roots
    if model_id not in epoch.manifests:
        raise VerificationError(f"the policy does not list model_id={model_id.hex()}")
    if (span := evidence.get_span()) != epoch.policy.get_span(model_id):
        raise VerificationError(
            f"the evidence has segments_per_committee={span}, "
            f"but the policy has {epoch.policy.get_span(model_id)}"
        )
    if evidence.excluded and header.rules_version == 1:
        raise VerificationError("the evidence excludes members, which rules_version=1 forbids")
    eligible = EligibleSet(epoch, header, evidence.excluded)
    draw = Draw(evidence.compute_commitment(), draw_round.signature)
    workers = resolve_workers(evidence, header.network_id, epoch)
    committees: list[bls.Statement] = []
    for segments, bitmap, aggregate in zip(
        epoch.policy.list_committee_segments(model_id),
        evidence.bitmaps,
        _pad_signatures(evidence.aggregates, len(evidence.bitmaps)),
        strict=True,
    ):
        signer_keys = _resolve_signers(eligible, draw, segments.start, bitmap)
        vote = build_execution(model_id, roots, segments).compute_message(header.network_id, draw)
        committees.append((signer_keys, vote, aggregate))
    return EvidenceStatements(workers, tuple(committees), len(eligible.keys))


def resolve_workers(
    evidence: Evidence, network_id: bytes, epoch: Epoch
) -> tuple[bls.Statement, ...]:
    workers: list[bls.Statement] = []
    signatures = _pad_signatures(evidence.worker_signatures, SEGMENT_COUNT)
    for segment_index, worker_index in enumerate(evidence.workers):
        worker_keys = epoch.keys_by_index[worker_index : worker_index + 1]
        if not any(worker_keys):
            raise VerificationError(f"{worker_index=} of {segment_index=} is outside the roster")
        claim = evidence.get_execution(segment_index).compute_message(network_id, None)
        workers.append((worker_keys, claim, signatures[segment_index]))
    return tuple(workers)


def _pad_signatures(signatures: tuple[bytes, ...], statement_count: int) -> tuple[bytes, ...]:
    """The first statement gets a sum, so the statements then verify only together."""
    return signatures + (bls.sum_signatures(()),) * (statement_count - len(signatures))


def _resolve_signers(
    eligible: EligibleSet, draw: Draw, segment_index: int, bitmap: bytes
) -> tuple[bytes, ...]:
    if bitmap[-1] == 0:
        raise VerificationError(f"the bitmap of {segment_index=} ends with a zero byte")
    ranks = decode_bitmap(bitmap)
    skipped_count = ranks[-1] + 1 - len(ranks)
    if not eligible.rule.is_quorum(signer_count=len(ranks), skipped_count=skipped_count):
        raise InsufficientQuorumError(
            segment_index=segment_index, signer_count=len(ranks), skipped_count=skipped_count
        )
    members = list(islice(eligible.rank_committee(draw, segment_index), ranks[-1] + 1))
    return tuple([members[rank] for rank in ranks])
