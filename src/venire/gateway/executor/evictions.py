"""Verifies the proofs against forgers, and appends each until the log has it."""

from dataclasses import dataclass
from typing import Final

from venire.gateway.executor.effects import AppendEntry, Effect, RunJob
from venire.gateway.executor.failure_detector import FailureDetector
from venire.gateway.executor.signatures import find_valid_eviction
from venire.protocol.entries import Evict

# The ID of a job that belongs to no batch.
_JOB_ID: Final = 0
# For the whole network, since every signer checks every proof. An offender is quarantined at once,
# so a fifth of the pool turning dishonest need not queue its pairings before settlements.
_INTERVAL_MS: Final = 7
# A failed append is repeated after a delay that doubles between these limits.
_MIN_RETRY_DELAY_MS: Final = 1_000
_MAX_RETRY_DELAY_MS: Final = 32_000


@dataclass(slots=True)
class _Retry:
    proof: Evict | None  # None while it is being appended.
    delay_ms: float
    time_ms: float


class Evictions:
    def __init__(self, detector: FailureDetector, network_id: bytes) -> None:
        self._detector = detector
        self._network_id = network_id
        self.unverified: dict[bytes, list[Evict]] = {}  # By public key.
        self._retries: dict[bytes, _Retry] = {}  # By public key.
        self._next_time_ms = 0.0

    def add_proof(self, proof: Evict, now_ms: float) -> None:
        self._detector.quarantine_node(self._detector.get_record(proof.public_key), now_ms)
        self.unverified.setdefault(proof.public_key, []).append(proof)

    def handle_eviction(self, public_key: bytes, now_ms: float) -> None:
        """The ledger has accepted a proof, which may be any gateway's."""
        self._detector.quarantine_node(self._detector.get_record(public_key), now_ms)
        self.unverified.pop(public_key, None)
        self._retries.pop(public_key, None)

    def handle_append_failure(self, proof: Evict, now_ms: float) -> None:
        """A settlement that has certified nothing cannot be proven, so the retries end.

        The forger is then drawn again, and its next forgery evicts it.
        """
        previous = self._retries.pop(proof.public_key, None)
        delay_ms = 2 * previous.delay_ms if previous else _MIN_RETRY_DELAY_MS
        if delay_ms <= _MAX_RETRY_DELAY_MS:
            self._retries[proof.public_key] = _Retry(proof, delay_ms, now_ms + delay_ms)
        else:
            self._detector.end_quarantine(self._detector.get_record(proof.public_key), now_ms)

    def collect_effects(self, *, gateway_count: int, now_ms: float) -> list[Effect]:
        """Return the next verification or repeated append, if one is due."""
        if now_ms < self._next_time_ms or not (self.unverified or self._retries):
            return []
        self._next_time_ms = now_ms + _INTERVAL_MS * gateway_count
        if self.unverified:
            proofs = self.unverified.pop(next(iter(self.unverified)))
            return [RunJob(_JOB_ID, find_valid_eviction, (proofs, self._network_id))]
        for public_key, retry in list(self._retries.items()):
            if (proof := retry.proof) and retry.time_ms <= now_ms:
                retry.proof, retry.time_ms = None, now_ms + _MAX_RETRY_DELAY_MS
                return [AppendEntry(proof)]
            if retry.time_ms <= now_ms:  # The log has the entry, and the ledger has rejected it.
                del self._retries[public_key]
        return []
