"""Answers a submission from the batch that this gateway has settled, without a read of the store.

Only the call that admitted a request is answered here. It began before the `Settle` was appended,
so any erasure that had completed by then shows in that entry's round. Every other case, such as a
conflict, an erasure, a takeover or a refusal, goes to the store.
"""

from collections import OrderedDict
from collections.abc import Iterable
from contextlib import suppress
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import asdict

from venire.feed.calls import Answer, Caller, Cancel, CertifiedOutput, OutcomeProof, Read
from venire.feed.interface import RoundUpdate
from venire.feed.proofs import build_batch_proof
from venire.gateway.executor.request import Request
from venire.gateway.source.calls import RemoteCalls
from venire.gateway.source.rounds import RemoteStore
from venire.ledger.ledger import SettledLeaf
from venire.protocol.certificate import Inclusion
from venire.protocol.entries import Commit, Entry, Evict, EvictProven, Settle
from venire.protocol.evidence import Evidence
from venire.protocol.header import SignedHeader
from venire.protocol.merkle import MerkleTree
from venire.protocol.payloads import decode_mask
from venire.protocol.requests import build_input_tree, compute_certified_leaf, compute_settled_leaf
from venire.tenancy.keyring import Keyring, UnreadablePayloadError

# More than the batches that a gateway has in flight. A forgotten one is read from the store.
_MAX_DRAW_COUNT: Final = 1024
_MAX_SETTLE_COUNT: Final = 256


class _Submission(NamedTuple):
    caller: Caller
    read: Read
    request: Request
    gap_count: int  # That of `OwnAnswers` when it began to wait.


class _Settlement(NamedTuple):
    evidence: Evidence
    certified: bytes
    outcome: Inclusion


class OwnAnswers:
    """Wraps the reads of `RemoteCalls`, and implements `EntryLog` for the driver.

    From version 4, it adds the proof of the settlement to each of the driver's evictions.
    """

    def __init__(self, store: RemoteStore, reads: RemoteCalls, keyring: Keyring) -> None:
        self._store = store
        self._reads = reads
        self._keyring = keyring
        self.gap_count = 0  # How often the sources may have omitted rounds.
        self._submissions: dict[bytes, _Submission] = {}  # By request key.
        # By commitment: the round of each own `Commit`.
        self._draws: OrderedDict[bytes, RoundUpdate] = OrderedDict()
        # By payload hash: each own `Settle` that no round has shown yet, with its payload.
        self._settles: OrderedDict[bytes, tuple[Settle, bytes]] = OrderedDict()
        self._settling_keys: set[bytes] = set()  # Their request keys.
        # By the log position of each recent own settlement of version 4.
        self._settlements: OrderedDict[int, _Settlement] = OrderedDict()

    def is_bound(self, request_key: bytes) -> bool:
        return self._reads.is_bound(request_key)

    def start_first_read(
        self, caller: Caller, read: Read, request: Request, *, is_bound_on_arrival: bool
    ) -> None:
        """`read` belongs to the call that admitted `request`, which is appended and executing.

        A request that is bound between its arrival and its settlement may have an outcome already.
        """
        if read.is_waiting and (is_bound_on_arrival or request.key in self._settling_keys):
            self.release_reads([request.key])
            self._submissions[request.key] = _Submission(caller, read, request, self.gap_count)
        else:
            self.start_read(caller, read, is_appended=True)

    def start_read(self, caller: Caller, read: Read, *, is_appended: bool) -> None:
        self._discard_submission(caller, read)
        self._reads.start_read(caller, read, is_appended=is_appended)

    def cancel_read(self, caller: Caller, call: Cancel) -> None:
        self._discard_submission(caller, call)
        self._reads.cancel_read(caller, call)

    def list_waiting_keys(self) -> list[bytes]:
        return [*self._submissions]

    def release_reads(self, request_keys: Iterable[bytes]) -> None:
        """Pass the reads of `request_keys` to the store."""
        for key in request_keys:
            if submission := self._submissions.pop(key, None):
                self._reads.start_read(submission.caller, submission.read, is_appended=False)

    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool:
        if isinstance(entry, Settle):
            if len(self._settles) == _MAX_SETTLE_COUNT:
                self._pop_payload(next(iter(self._settles)))
            self._settles[entry.payload_hash] = entry, payload
            self._settling_keys.update(entry.request_keys)
        elif isinstance(entry, Evict) and self._store.get_epoch().policy.rules_version >= 4:
            if (settlement := self._settlements.get(entry.settle_position)) is None:
                return False  # The batch has certified nothing, or precedes version 4.
            entry = EvictProven(**asdict(entry), **settlement._asdict())
        return await self._store.append_entry(entry, payload)

    def handle_round(self, update: RoundUpdate) -> None:
        for logged in update.completed.entries:
            entry = logged.entry
            if isinstance(entry, Commit) and logged.is_valid and entry.gateway == self._store.name:
                self._draws[entry.commitment] = update
                if len(self._draws) > _MAX_DRAW_COUNT:
                    self._draws.popitem(last=False)
            elif isinstance(entry, Settle) and entry.payload_hash in self._settles:
                payload = self._pop_payload(entry.payload_hash)
                draw = self._draws.pop(entry.evidence.compute_commitment(), None)
                if leaf := update.completed.settled_leaves.get(logged.position):
                    self._add_settlement(logged.position, entry, leaf, update)
                if draw and (tree := self._store.read_unerased_outcomes(update, [logged])):
                    with suppress(UnreadablePayloadError):
                        self._answer_batch(entry, payload, draw, update, tree, leaf)
                # An omitted round may have shown that the `Accept` of a key bound nothing.
                self.release_reads(
                    item.request.key
                    for item in filter(None, map(self._submissions.get, entry.request_keys))
                    if logged.is_valid and item.gap_count != self.gap_count
                )
        if self._submissions:
            self.release_reads(update.completed.finished_keys)

    def _add_settlement(
        self, position: int, entry: Settle, leaf: SettledLeaf, update: RoundUpdate
    ) -> None:
        outcome = Inclusion(
            update.completed.header, update.signature, leaf.outcome_index, leaf.path
        )
        self._settlements[position] = _Settlement(entry.evidence, leaf.certified, outcome)
        if len(self._settlements) > _MAX_DRAW_COUNT:
            self._settlements.popitem(last=False)

    def _pop_payload(self, payload_hash: bytes) -> bytes:
        entry, payload = self._settles.pop(payload_hash)
        self._settling_keys.difference_update(entry.request_keys)
        return payload

    def _discard_submission(self, caller: Caller, call: Read | Cancel) -> None:
        submission = self._submissions.get(call.request_key)
        if submission and (submission.caller, submission.read.call_id) == (caller, call.call_id):
            del self._submissions[call.request_key]

    def _answer_batch(
        self,
        entry: Settle,
        payload: bytes,
        draw: RoundUpdate,
        update: RoundUpdate,
        tree: MerkleTree,
        settled: SettledLeaf | None,
    ) -> None:
        evidence, header, commitments = (
            entry.evidence,
            update.completed.header,
            draw.completed.commitments,
        )
        commitment, manifest = (
            evidence.compute_commitment(),
            draw.epoch.manifests.get(evidence.model_id),
        )
        # A light gateway has these from its source.
        if manifest is None or commitment not in commitments:
            return
        batch = build_batch_proof(
            evidence,
            manifest,
            draw=SignedHeader(draw.completed.header, draw.signature),
            commitments=commitments,
            commitment_index=commitments.index(commitment),
        )
        outputs = self._keyring.open_outputs(payload, entry.request_keys)
        output_tree = MerkleTree(outputs.leaves)
        input_tree = build_input_tree(
            request_keys=entry.request_keys, input_commitments=entry.input_commitments
        )
        header_json, evidence_hash = msgspec.json.encode(header), evidence.compute_hash()
        outcome_indices = {leaf: index for index, leaf in enumerate(tree.leaves)}
        certified = settled_leaf = b""
        if header.rules_version >= 4:
            certified = settled.certified if settled else b""
            settled_leaf = compute_settled_leaf(evidence_hash=evidence_hash, certified=certified)
        mask = decode_mask(certified) if settled_leaf else -1
        for leaf_index, key in enumerate(entry.request_keys):
            if (submission := self._submissions.get(key)) is None or not mask >> leaf_index & 1:
                continue
            caller, read, request, _ = submission
            leaf = settled_leaf or compute_certified_leaf(
                request_key=key,
                input_commitment=request.input_commitment,
                evidence_hash=evidence_hash,
                leaf_index=leaf_index,
            )
            index = outcome_indices.get(leaf)
            binding = entry.input_commitments[leaf_index], evidence.model_id
            if index is None or binding != (request.input_commitment, request.model_id):
                continue
            output = CertifiedOutput(
                outputs.read_output(leaf_index),
                batch,
                leaf_index,
                input_tree.get_path(leaf_index),
                output_tree.get_path(leaf_index),
                certified,
            )
            proof = OutcomeProof(
                header.rules_version,
                request.salt,
                header_json,
                update.signature,
                index,
                tree.get_path(index),
                output,
            )
            del self._submissions[key]
            caller.send_result(Answer(read.call_id, None, proof))
