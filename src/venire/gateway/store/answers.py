"""Reads texts from the ledger and assembles replies with their certificates. No I/O of its own."""

from functools import lru_cache
from typing import Final, NamedTuple

from venire.gateway.errors import PrunedError
from venire.gateway.keyring import Keyring, UnreadablePayloadError
from venire.ledger.ledger import Ledger, build_commitment_tree
from venire.ledger.schema import Outcome, PendingRequest
from venire.protocol.certificate import (
    REFUSAL_REASON,
    Certificate,
    Inclusion,
    Output,
    RefusalReceipt,
    Reply,
)
from venire.protocol.entries import Settle
from venire.protocol.evidence import Evidence
from venire.protocol.header import Header
from venire.protocol.manifest import LOGIT_SIZE_BYTES, ModelManifest, decode_logits
from venire.protocol.merkle import MerkleTree
from venire.protocol.requests import (
    build_activation_tree,
    build_input_tree,
    compute_input_commitment,
)

# About 30 KiB each. Texts reach 384 KiB per entry, so fewer of those are kept.
_CACHED_BATCH_COUNT: Final = 512
_CACHED_ACCEPT_COUNT: Final = 64


class Input(NamedTuple):
    text: bytes
    salt: bytes
    commitment: bytes


class _SettledBatch(NamedTuple):
    evidence: Evidence
    manifest: ModelManifest
    draw: Inclusion
    input_tree: MerkleTree
    output_tree: MerkleTree
    outputs: bytes


class AnswerReader:
    def __init__(self, ledger: Ledger, keyring: Keyring) -> None:
        self._ledger = ledger
        self._keyring = keyring
        self._manifests: dict[bytes, ModelManifest] = {}
        self._get_texts = lru_cache(_CACHED_ACCEPT_COUNT)(self._decrypt_payload)
        self._get_batch = lru_cache(_CACHED_BATCH_COUNT)(self._load_batch)
        self._get_outcome_round = lru_cache(_CACHED_BATCH_COUNT)(self._load_outcome_round)

    def commit_input(self, request_key: bytes, text: bytes) -> Input:
        salt = self._keyring.derive_salt(request_key=request_key, text=text)
        return Input(text, salt, compute_input_commitment(salt=salt, text=text))

    def read_input(self, request_key: bytes, state: PendingRequest | Outcome) -> Input:
        self._require_unpruned(state)
        texts = self._get_texts(state.accept_position)
        if state.accept_index < len(texts):
            stored = self.commit_input(request_key, texts[state.accept_index])
            if stored.commitment == state.input_commitment:
                return stored
        raise UnreadablePayloadError("the stored text does not match the request's commitment")

    def build_reply(
        self, state: PendingRequest | Outcome, stored: Input, *, tenant_id: bytes, request_id: str
    ) -> Reply:
        text = stored.text.decode()
        if isinstance(state, PendingRequest):
            return Reply(request_id=request_id, status="pending", text=text)
        self._require_unpruned(state)
        header, signature, tree = self._get_outcome_round(state.round)
        outcome = Inclusion(
            header, signature, state.outcome_index, tree.get_path(state.outcome_index)
        )
        if state.settle_position is None:
            receipt = RefusalReceipt(
                version=1, tenant_id=tenant_id, salt=stored.salt, outcome=outcome
            )
            return Reply(
                request_id=request_id,
                status="refused",
                text=text,
                certificate=receipt,
                reason=REFUSAL_REASON,
            )
        batch, leaf_index = self._get_batch(state.settle_position), state.leaf_index
        size_bytes = LOGIT_SIZE_BYTES * len(batch.manifest.labels)
        logits = decode_logits(
            batch.outputs[leaf_index * size_bytes : (leaf_index + 1) * size_bytes]
        )
        return Reply(
            request_id=request_id,
            status="certified",
            text=text,
            output=Output(batch.manifest.select_label(logits), logits),
            certificate=Certificate(
                version=1,
                tenant_id=tenant_id,
                salt=stored.salt,
                outcome=outcome,
                draw=batch.draw,
                evidence=batch.evidence,
                leaf_index=leaf_index,
                input_path=batch.input_tree.get_path(leaf_index),
                output_path=batch.output_tree.get_path(leaf_index),
            ),
        )

    def _require_unpruned(self, state: PendingRequest | Outcome) -> None:
        pruned_round = self._ledger.membership.epoch.policy.pruned_round
        if (
            pruned_round
            and state.accept_position <= self._get_outcome_round(pruned_round)[0].log_position
        ):
            raise PrunedError("the operator has pruned this request's text and output")

    def _decrypt_payload(self, position: int) -> list[bytes]:
        payload = self._ledger.tables.payloads.get(position)
        if payload is None:
            raise PrunedError(f"the operator has pruned the payload at log {position=}")
        return self._keyring.decrypt_items(payload)

    def _load_outcome_round(self, round_number: int) -> tuple[Header, bytes, MerkleTree]:
        tables = self._ledger.tables
        stored = tables.rounds[round_number]
        return stored.header, tables.signatures[round_number], MerkleTree(stored.outcome_leaves)

    def _load_batch(self, position: int) -> _SettledBatch:
        tables = self._ledger.tables
        entry, location = tables.entries[position].entry, tables.settled_commits[position]
        assert isinstance(entry, Settle)
        outputs, *salts = self._decrypt_payload(position)
        keyed_salts = [key + salt for key, salt in zip(entry.request_keys, salts, strict=True)]
        output_tree = build_activation_tree(keyed_salts=keyed_salts, activations=outputs)
        if output_tree.root != entry.evidence.roots[-1]:
            raise UnreadablePayloadError("the stored outputs do not match the certified root")
        draw_round = tables.rounds[location.round]
        # A model ID is the hash of its manifest, so one old roster at most is rebuilt per model.
        if entry.evidence.model_id not in self._manifests:
            self._manifests |= self._ledger.epochs.get_epoch(draw_round.header.epoch).manifests
        return _SettledBatch(
            evidence=entry.evidence,
            manifest=self._manifests[entry.evidence.model_id],
            draw=Inclusion(
                draw_round.header,
                tables.signatures[location.round],
                location.commitment_index,
                build_commitment_tree(draw_round.commitments).get_path(location.commitment_index),
            ),
            input_tree=build_input_tree(
                request_keys=entry.request_keys, input_commitments=entry.input_commitments
            ),
            output_tree=output_tree,
            outputs=outputs,
        )
