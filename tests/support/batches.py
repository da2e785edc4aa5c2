"""Builds the entries of a batch step by step, with every choice that a gateway has."""

from itertools import islice

from tests.support.entries import prove_eviction
from tests.support.network import TENANT_ID
from venire.protocol import bls
from venire.protocol.committee import encode_bitmap
from venire.protocol.eligibility import EligibleSet
from venire.protocol.entries import Accept, Bind, Certify, Evict, Settle, hash_payload
from venire.protocol.evidence import (
    Draw,
    Evidence,
    Execution,
    build_execution,
    compute_commitment,
)
from venire.protocol.limits import DEFAULT_DEADLINE_MS, SEGMENT_COUNT
from venire.protocol.payloads import ItemizedPayload, hash_items
from venire.protocol.requests import build_input_tree, compute_input_commitment, compute_request_key

PAYLOAD = b"ciphertext"


class ManualBatch:
    """Its activation roots are random: the ledger never sees what they stand for."""

    def __init__(
        self,
        log,
        request_ids=("a",),
        *,
        text=b"text",
        tenant_id=TENANT_ID,
        model_id=None,
        excluded_keys=(),
        is_itemized=False,
    ):
        self._log, self._keys = log, log.keys
        random = log.keys.random
        self.model_id = model_id or log.keys.model_id
        self.request_keys = tuple(compute_request_key(tenant_id, item) for item in request_ids)
        self.inputs = {
            "request_keys": self.request_keys,
            "input_commitments": tuple(
                compute_input_commitment(salt=key, text=text) for key in self.request_keys
            ),
        }
        self.roots = (
            build_input_tree(**self.inputs).root,
            *(random.randbytes(32) for _ in range(SEGMENT_COUNT)),
        )
        self._worker_key = log.ledger.membership.epoch.roster[0]
        self._is_version_4 = log.ledger.header.rules_version >= 4
        self._opening = {
            "nonce": random.randbytes(32),
            "model_id": self.model_id,
            "roots": self.roots,
            "excluded": log.ledger.membership.epoch.encode_excluded(excluded_keys),
            "worker_signatures": self._collect_signatures(
                self._sign_execution(self._worker_key, self.build_execution(index), None)
                for index in range(SEGMENT_COUNT)
            ),
        }
        self.commitment = compute_commitment(**self._opening)
        self.draw_round = None
        self._admitted_position = log.ledger.header.log_position
        self.payload = PAYLOAD
        if self._is_version_4 or is_itemized:
            self.payload = ItemizedPayload(b"", [PAYLOAD] * len(request_ids)).encode()
        self._hashes = {
            "payload_hash": hash_payload(self.payload),
            "items_hash": hash_items(self.payload),
        }

    def get_states(self):
        return [self._log.ledger.requests.get_state(key) for key in self.request_keys]

    def accept(self, **options):
        return self._log.append_entry(self.build_accept(**options), self.payload)

    def build_accept(self, *, deadline_ms=DEFAULT_DEADLINE_MS, gateway="gateway-0"):
        count = len(self.request_keys)
        fields = {
            "gateway": gateway,
            "model_id": self.model_id,
            "deadlines_ms": (self._log.ledger.time_ms + deadline_ms,) * count,
            **self._hashes,
            **self.inputs,
        }
        if not self._is_version_4:
            return Accept(**fields)
        positions = (self._admitted_position,) * count
        return Bind(
            **fields, admitted_positions=positions, tenant_tags=bytes(8 * count), billing=b""
        )

    def commit(self):
        draw_round = self._log.ledger.header.round + 1
        if is_valid := self._log.append_entry(self._log.build_commit(self.commitment)):
            self.draw_round = draw_round
        return is_valid

    def settle(self, **options):
        return self._log.append_entry(self.build_settle(**options), self.payload)

    def build_settle(self, *, ranks=None, randomness=None, span=None):
        """The members at `ranks` of every committee sign. The default is the shortest quorum."""
        ledger = self._log.ledger
        header = ledger.tables.rounds[self.draw_round].header
        epoch = ledger.epochs.get_epoch(header.epoch)
        eligible = EligibleSet(epoch, header, self._opening["excluded"])
        draw = Draw(self.commitment, randomness or ledger.tables.signatures[header.round])
        ranks = ranks or range(eligible.rule.compute_quorum_size(0))
        aggregates, span = [], span or epoch.policy.get_span(self.model_id)
        for index in range(0, SEGMENT_COUNT, span):
            members = list(islice(eligible.rank_committee(draw, index), max(ranks) + 1))
            execution = build_execution(self.model_id, self.roots, range(index, index + span))
            votes = [self._sign_execution(members[rank], execution, draw) for rank in ranks]
            aggregates.append(bls.aggregate_signatures(map(bls.uncompress_signature, votes)))
        evidence = Evidence(
            workers=(epoch.indices[self._worker_key],) * SEGMENT_COUNT,
            bitmaps=(encode_bitmap(ranks),) * len(aggregates),
            aggregates=self._collect_signatures(aggregates),
            **self._opening,
        )
        fields = {
            "evidence": evidence,
            "randomness": draw.randomness,
            **self._hashes,
            **self.inputs,
        }
        if self._is_version_4:
            return Certify(**fields, draw_position=header.log_position)
        return Settle(**fields)

    def build_execution(self, segment_index, **fields):
        defaults = {
            "model_id": self.model_id,
            "input_root": self.roots[segment_index],
            "output_root": self.roots[segment_index + 1],
        }
        return Execution(segment_index=segment_index, **defaults | fields)

    def build_eviction(self, public_key, execution, *, settle_position, draw=None):
        fields = {
            "public_key": public_key,
            "settle_position": settle_position,
            "execution": execution,
            "draw": draw,
            "signature": self._sign_execution(public_key, execution, draw),
        }
        return prove_eviction(self._log.ledger, Evict(**fields))

    def _collect_signatures(self, signatures):
        return (bls.sum_signatures(signatures),) if self._is_version_4 else tuple(signatures)

    def _sign_execution(self, public_key, execution, draw):
        message = execution.compute_message(self._keys.network_id, draw)
        return bls.sign_message(self._keys.nodes[public_key].secret_key, message)
