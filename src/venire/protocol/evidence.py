"""What workers and checkers sign, and the evidence that certifies one batch."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import islice
from typing import Annotated, Final, NamedTuple, TypeAlias

from msgspec import Meta

from venire.protocol import bls
from venire.protocol.committee import decode_bitmap, rank_committee
from venire.protocol.encoding import Hash, Record, Uint, hash_fields
from venire.protocol.epochs import Epoch
from venire.protocol.errors import InsufficientQuorumError, VerificationError
from venire.protocol.header import SignedHeader
from venire.protocol.limits import MAX_COMMITTEE_SIZE, SEGMENT_COUNT

_PER_SEGMENT: Final = Meta(min_length=SEGMENT_COUNT, max_length=SEGMENT_COUNT)
_PER_ROOT: Final = Meta(min_length=SEGMENT_COUNT + 1, max_length=SEGMENT_COUNT + 1)

SegmentIndex: TypeAlias = Annotated[int, Meta(ge=0, lt=SEGMENT_COUNT)]
Bitmap: TypeAlias = Annotated[bytes, Meta(min_length=1, max_length=MAX_COMMITTEE_SIZE // 8)]


class Draw(Record, frozen=True):
    """What binds a vote to one drawing of the committees."""

    commitment: Hash
    randomness: bls.Signature


class Execution(Record, frozen=True, kw_only=True):
    """The assertion that a segment maps `input_root` to `output_root`."""

    model_id: Hash
    segment_index: SegmentIndex
    input_root: Hash
    output_root: Hash

    def compute_message(self, network_id: bytes, draw: Draw | None) -> bytes:
        """Return what a checker of `draw` signs, or what a worker signs if `draw` is None."""
        transition = (self.segment_index, self.input_root, self.output_root)
        if draw is None:
            return hash_fields("worker", network_id, self.model_id, *transition)
        return hash_fields(
            "vote", network_id, self.model_id, draw.commitment, draw.randomness, *transition
        )


def compute_commitment(
    *, nonce: bytes, model_id: bytes, roots: Sequence[bytes], worker_signatures: Sequence[bytes]
) -> bytes:
    return hash_fields("commitment", nonce, model_id, *roots, *worker_signatures)


def compute_commitment_leaf(commitment: bytes) -> bytes:
    """Hash `commitment` again, or a gateway could commit to a whole subtree in one entry."""
    return hash_fields("committed", commitment)


class Evidence(Record, frozen=True, kw_only=True):
    nonce: Hash
    model_id: Hash
    roots: Annotated[tuple[Hash, ...], _PER_ROOT]
    # Indices into the roster of the draw round.
    workers: Annotated[tuple[Uint, ...], _PER_SEGMENT]
    worker_signatures: Annotated[tuple[bls.Signature, ...], _PER_SEGMENT]
    bitmaps: Annotated[tuple[Bitmap, ...], _PER_SEGMENT]
    aggregates: Annotated[tuple[bls.Signature, ...], _PER_SEGMENT]

    def compute_hash(self) -> bytes:
        return hash_fields("evidence", self)

    def compute_commitment(self) -> bytes:
        return compute_commitment(
            nonce=self.nonce,
            model_id=self.model_id,
            roots=self.roots,
            worker_signatures=self.worker_signatures,
        )

    def get_execution(self, segment_index: int) -> Execution:
        return Execution(
            model_id=self.model_id,
            segment_index=segment_index,
            input_root=self.roots[segment_index],
            output_root=self.roots[segment_index + 1],
        )

    def contradicts(self, execution: Execution) -> bool:
        return (
            execution.model_id == self.model_id
            and execution.input_root == self.roots[execution.segment_index]
            and execution.output_root != self.roots[execution.segment_index + 1]
        )


class EvidenceStatements(NamedTuple):
    workers: tuple[bls.Statement, ...]
    committees: tuple[bls.Statement, ...]


@lru_cache(maxsize=64)
def resolve_statements(
    evidence: Evidence, draw_round: SignedHeader, epoch: Epoch
) -> EvidenceStatements:
    """Check the model and the quorums of `evidence`, and return the signatures left to verify.

    `epoch` must be the one that `draw_round` pins.
    """
    header, roster = draw_round.header, epoch.roster
    if evidence.model_id not in epoch.manifests:
        raise VerificationError(f"the policy does not list model_id={evidence.model_id.hex()}")
    rule = header.get_quorum_rule()
    draw = Draw(evidence.compute_commitment(), draw_round.signature)
    workers: list[bls.Statement] = []
    committees: list[bls.Statement] = []
    for segment_index, bitmap in enumerate(evidence.bitmaps):
        worker_index = evidence.workers[segment_index]
        if worker_index >= len(roster):
            raise VerificationError(f"{worker_index=} of {segment_index=} is outside the roster")
        if bitmap[-1] == 0:
            raise VerificationError(f"the bitmap of {segment_index=} ends with a zero byte")
        ranks = decode_bitmap(bitmap)
        skipped_count = ranks[-1] + 1 - len(ranks)
        if not rule.is_quorum(signer_count=len(ranks), skipped_count=skipped_count):
            raise InsufficientQuorumError(
                segment_index=segment_index, signer_count=len(ranks), skipped_count=skipped_count
            )
        ranking = rank_committee(
            randomness=draw.randomness,
            commitment=draw.commitment,
            segment_index=segment_index,
            roster_size=len(roster),
        )
        members = list(islice(ranking, ranks[-1] + 1))
        execution = evidence.get_execution(segment_index)
        claim = execution.compute_message(header.network_id, None)
        vote = execution.compute_message(header.network_id, draw)
        signer_keys = tuple([roster[members[rank]] for rank in ranks])
        workers.append(((roster[worker_index],), claim, evidence.worker_signatures[segment_index]))
        committees.append((signer_keys, vote, evidence.aggregates[segment_index]))
    return EvidenceStatements(tuple(workers), tuple(committees))
