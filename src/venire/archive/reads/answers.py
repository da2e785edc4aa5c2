"""Reads texts, outputs and the parts of their certificates from the ledger."""

from bisect import bisect_left
from collections import OrderedDict
from functools import lru_cache
from typing import Final, NamedTuple

import msgspec

from venire.archive.reads.payloads import PayloadReader
from venire.feed.calls import Answer, BatchProof, CertifiedOutput, OutcomeProof, Read
from venire.feed.errors import ConflictError, PrunedError, UnknownRequestError
from venire.feed.proofs import build_batch_proof
from venire.ledger.ledger import Ledger
from venire.ledger.schema import Outcome, PendingRequest
from venire.protocol.encoding import ZERO_HASH
from venire.protocol.entries import Accept
from venire.protocol.epochs import list_required_epochs
from venire.protocol.header import Header, SignedHeader
from venire.protocol.manifest import ModelManifest
from venire.protocol.merkle import MerkleTree
from venire.protocol.policy import Policy
from venire.protocol.requests import build_input_tree
from venire.tenancy.inputs import Input
from venire.tenancy.keyring import Keyring, UnreadablePayloadError

# About 30 KiB each.
_CACHED_BATCH_COUNT: Final = 512
_CACHED_POLICY_COUNT: Final = 16
# Rebuilding an answer takes about 20 times as long as serving a cached one.
_MAX_CACHE_SIZE_BYTES: Final = 64 * 1024 * 1024
# The objects of a cached answer, besides its text and its encoded evidence and headers.
_ANSWER_OVERHEAD_BYTES: Final = 2048


class _SettledBatch(NamedTuple):
    proof: BatchProof
    input_tree: MerkleTree
    certified: bytes


class _OutcomeRound(NamedTuple):
    header: Header
    header_json: bytes
    signature: bytes
    tree: MerkleTree


class _CachedAnswer(NamedTuple):
    outcome: Outcome
    text: bytes
    proof: OutcomeProof
    size_bytes: int


class AnswerReader:
    def __init__(self, ledger: Ledger, keyring: Keyring) -> None:
        self._ledger = ledger
        self._keyring = keyring
        self._manifests: dict[bytes, ModelManifest] = {}
        # By request key, the least recently used first. Each use checks for an erasure.
        self._answers: OrderedDict[bytes, _CachedAnswer] = OrderedDict()
        self._cache_size_bytes = 0
        self._payloads = PayloadReader(ledger, keyring)
        self._get_model = lru_cache(_CACHED_BATCH_COUNT)(self._load_model_id)
        self._get_model_name = lru_cache(_CACHED_BATCH_COUNT)(self._load_model_name)
        self._get_policy = lru_cache(_CACHED_POLICY_COUNT)(self._load_policy)
        self._get_batch = lru_cache(_CACHED_BATCH_COUNT)(self._load_batch)
        self._get_outcome_round = lru_cache(_CACHED_BATCH_COUNT)(self._load_outcome_round)

    def get_state(self, request_key: bytes) -> PendingRequest | Outcome | None:
        cached = self._answers.get(request_key)
        return cached.outcome if cached else self._ledger.requests.get_state(request_key)

    def read_input(self, request_key: bytes, state: PendingRequest | Outcome) -> Input:
        self._payloads.require_unerased(state)
        return self._read_unerased_input(request_key, state)

    def check_submission(self, read: Read, state: PendingRequest | Outcome) -> Input | None:
        """Raise an error unless `read` can be answered. Return its input, if it has a text."""
        if read.model_name is not None and read.model_name != self._get_model_name(
            state.accept_position
        ):
            raise UnknownRequestError("the request ID is not bound to a model of this name")
        if (
            state.input_commitment == ZERO_HASH
        ):  # A tombstone, with which 0.4.0 erased an unbound ID.
            raise PrunedError("the request was erased before it was bound")
        self._payloads.require_unerased(state)
        if read.text is None:
            return None
        submitted = self._open_commitment(read.request_key, read.text, state)
        if submitted is None:
            raise ConflictError("the request ID is already bound to another text")
        if (
            read.model_id
            and read.model_name is None
            and read.model_id != (model_id := self._get_model(state.accept_position))
        ):
            raise ConflictError(f"the request ID is already bound to the model {model_id.hex()}")
        return submitted

    def build_answer(self, read: Read, state: PendingRequest | Outcome) -> Answer:
        key, submitted = read.request_key, self.check_submission(read, state)
        if cached := self._answers.get(key):
            self._answers.move_to_end(key)
            return Answer(read.call_id, None if submitted else cached.text, cached.proof)
        stored = submitted or self._read_unerased_input(key, state)
        text = None if submitted else stored.text
        if isinstance(state, PendingRequest):
            return Answer(read.call_id, text, None, state.deadline_ms - self._ledger.time_ms)
        header, header_json, signature, tree = self._get_outcome_round(state.round)
        proof = OutcomeProof(
            version=header.rules_version,
            salt=stored.salt,
            header_json=header_json,
            signature=signature,
            index=state.outcome_index,
            path=tree.get_path(state.outcome_index),
            output=self._read_output(state),
        )
        self._cache_answer(key, state, stored.text, proof)
        return Answer(read.call_id, text, proof)

    def _cache_answer(self, key: bytes, outcome: Outcome, text: bytes, proof: OutcomeProof) -> None:
        size_bytes = _ANSWER_OVERHEAD_BYTES + len(text) + len(proof.header_json)
        if output := proof.output:
            size_bytes += (
                len(output.data) + len(output.batch.draw_json) + len(output.batch.evidence_json)
            )
        self._answers[key] = _CachedAnswer(outcome, text, proof, size_bytes)
        self._cache_size_bytes += size_bytes
        while self._cache_size_bytes > _MAX_CACHE_SIZE_BYTES:
            self._cache_size_bytes -= self._answers.popitem(last=False)[1].size_bytes

    def _read_unerased_input(self, request_key: bytes, state: PendingRequest | Outcome) -> Input:
        if stored := self._open_commitment(request_key, self._payloads.read_text(state), state):
            return stored
        raise UnreadablePayloadError("the stored text does not match the request's commitment")

    def _open_commitment(
        self, request_key: bytes, text: bytes, state: PendingRequest | Outcome
    ) -> Input | None:
        commitment = state.input_commitment
        salt = self._keyring.find_salt(
            request_key=request_key, text=text, input_commitment=commitment
        )
        return None if salt is None else Input(text, salt, commitment)

    def _read_output(self, state: Outcome) -> CertifiedOutput | None:
        if state.settle_position is None:
            return None
        batch = self._get_batch(state.settle_position, state.round)
        data, output_path = self._payloads.read_output(state)
        input_path = batch.input_tree.get_path(state.leaf_index)
        return CertifiedOutput(
            data, batch.proof, state.leaf_index, input_path, output_path, batch.certified
        )

    def _load_model_id(self, accept_position: int) -> bytes:
        entry = self._ledger.tables.entries[accept_position].entry
        assert isinstance(entry, Accept)
        return entry.model_id

    def _load_model_name(self, accept_position: int) -> str | None:
        """Return the name that the entry's model had in the entry's round."""
        rounds, numbers = self._ledger.tables.rounds, range(self._ledger.header.round + 1)
        number = bisect_left(
            numbers,
            accept_position,
            self._ledger.history_start.round,
            key=lambda item: rounds[item].header.log_position,
        )
        policy = self._get_policy(rounds[number].header.epoch)
        return policy.get_model_name(self._get_model(accept_position))

    def _load_policy(self, epoch: int) -> Policy:
        """Unlike `EpochHistory`, it rebuilds no roster."""
        records = map(self._ledger.tables.epochs.__getitem__, reversed(list_required_epochs(epoch)))
        return next(record.policy for record in records if record.policy)

    def _load_outcome_round(self, round_number: int) -> _OutcomeRound:
        tables = self._ledger.tables
        header, tree = (
            tables.rounds[round_number].header,
            self._ledger.get_outcome_tree(round_number),
        )
        return _OutcomeRound(
            header, msgspec.json.encode(header), tables.signatures[round_number], tree
        )

    def _load_batch(self, position: int, round_number: int) -> _SettledBatch:
        tables = self._ledger.tables
        entry, location = (
            self._ledger.outcomes.get_settle(position),
            tables.settled_commits[position],
        )
        draw_round = tables.rounds[location.round]
        # A model ID is the hash of its manifest, so one old roster at most is rebuilt per model.
        if entry.evidence.model_id not in self._manifests:
            self._manifests |= self._ledger.epochs.get_epoch(draw_round.header.epoch).manifests
        proof = build_batch_proof(
            entry.evidence,
            self._manifests[entry.evidence.model_id],
            draw=SignedHeader(draw_round.header, entry.randomness),
            commitments=draw_round.commitments,
            commitment_index=location.commitment_index,
        )
        return _SettledBatch(
            proof,
            build_input_tree(
                request_keys=entry.request_keys, input_commitments=entry.input_commitments
            ),
            self._ledger.outcomes.read_certified_bitmap(round_number, position),
        )
