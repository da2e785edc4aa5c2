"""Reads the texts and outputs of bound requests. Each read follows `require_unerased`."""

from functools import lru_cache
from typing import Final

from venire.feed.errors import PrunedError, UnavailableError
from venire.ledger.ledger import Ledger
from venire.ledger.schema import Outcome, PendingRequest
from venire.protocol.api import InvalidRequestError, Submission
from venire.protocol.inputs import decode_input
from venire.protocol.merkle import MerkleTree
from venire.tenancy.keyring import Keyring, OpenedInputs, OpenedOutputs, UnreadablePayloadError

# A payload reaches 1 MiB.
_CACHED_PAYLOAD_COUNT: Final = 64


class PayloadReader:
    def __init__(self, ledger: Ledger, keyring: Keyring) -> None:
        self._ledger = ledger
        self._keyring = keyring
        self._get_inputs = lru_cache(_CACHED_PAYLOAD_COUNT)(self._load_inputs)
        self._get_outputs = lru_cache(_CACHED_PAYLOAD_COUNT)(self._load_outputs)

    def read_text(self, state: PendingRequest | Outcome) -> bytes:
        """The caller checks the text against the input commitment, with `Keyring.find_salt`."""
        text = self._get_inputs(state.accept_position).read_text(state.accept_index)
        # Any gateway can bind a text that no frontend admits, and on which workers fail.
        model_input = decode_input(text, errors="ignore")
        if model_input.encode() != text:
            raise UnreadablePayloadError("the stored text is not UTF-8")
        try:
            Submission("stored", **model_input._asdict()).check_limits()
        except InvalidRequestError as error:
            raise UnreadablePayloadError(f"the stored text exceeds a limit: {error}") from None
        return text

    def read_output(self, outcome: Outcome) -> tuple[bytes, tuple[bytes, ...]]:
        """Return the output of a certified request, and its path to the last root."""
        assert outcome.settle_position is not None
        outputs, tree = self._get_outputs(outcome.settle_position)
        return outputs.read_output(outcome.leaf_index), tree.get_path(outcome.leaf_index)

    def require_unerased(self, state: PendingRequest | Outcome) -> None:
        if self._ledger.get_erased_mask(state.accept_position) >> state.accept_index & 1:
            raise PrunedError("this request's text and output have been erased")

    def _read_payload(self, position: int) -> bytes:
        payload = self._ledger.tables.payloads.get(position)
        if payload is None or self._ledger.tables.payload_gaps.get(position):
            raise UnavailableError(f"this gateway lacks the payload at log {position=}")
        return payload

    def _load_inputs(self, position: int) -> OpenedInputs:
        return self._keyring.open_inputs(self._read_payload(position))

    def _load_outputs(self, position: int) -> tuple[OpenedOutputs, MerkleTree]:
        entry = self._ledger.outcomes.get_settle(position)
        outputs = self._keyring.open_outputs(self._read_payload(position), entry.request_keys)
        tree = MerkleTree(outputs.leaves)
        if tree.root != entry.evidence.roots[-1]:
            raise UnreadablePayloadError("the stored outputs do not match the certified root")
        return outputs, tree
