"""Finds out which requests this gateway's `Accept` entries have bound, however late they land."""

from collections.abc import Callable, Sequence
from typing import Final, NamedTuple, TypeAlias

from venire.gateway.executor.request import Request
from venire.ledger.ledger import CompletedRound
from venire.protocol.entries import Accept

# An entry that has not appeared after this much log time never reached the log.
_APPEND_TIMEOUT_MS: Final = 600_000

# Returns the stored entry that bound a request key, or None if there is none or no ledger.
AcceptFinder: TypeAlias = Callable[[bytes], Accept | None]


class BilledRequest(NamedTuple):
    key: bytes
    tenant_id: bytes
    text_size_bytes: int


class _Append(NamedTuple):
    requests: list[BilledRequest]
    time_ms: int


class OwnBindings:
    """Returns each binding once."""

    def __init__(self, find_accept: AcceptFinder) -> None:
        self._find_accept = find_accept
        self.time_ms = 0  # Of the latest round.
        # By payload hash, which a random key makes unique: the entries that no round has shown.
        self._appends: dict[bytes, _Append] = {}
        # A light gateway's source reports these as bound by a repeated entry too.
        self._pending_keys: set[bytes] = set()

    def add_append(self, entry: Accept, requests: Sequence[Request]) -> None:
        billed = [BilledRequest(item.key, item.tenant_id, len(item.text)) for item in requests]
        self._appends[entry.payload_hash] = _Append(billed, self.time_ms)

    def take_round_bindings(self, completed: CompletedRound) -> list[BilledRequest]:
        self.time_ms = completed.header.time_ms
        accepts = [
            logged.entry
            for logged in (completed.entries if self._appends else ())
            if logged.is_valid and isinstance(logged.entry, Accept)
        ]
        requests: list[BilledRequest] = []
        if any(entry.payload_hash in self._appends for entry in accepts):
            bound_keys = set(completed.bound_keys) - self._pending_keys
            for entry in accepts:
                if append := self._appends.pop(entry.payload_hash, None):
                    requests += (item for item in append.requests if item.key in bound_keys)
                bound_keys.difference_update(entry.request_keys)  # The first entry binds a key.
        self._pending_keys.update(item.key for item in requests)
        if self._pending_keys:
            self._pending_keys.difference_update(completed.finished_keys)
        return requests

    def take_stored_bindings(self) -> list[BilledRequest]:
        """Consult the ledger, because the summary of a catch-up omits the entries."""
        requests: list[BilledRequest] = []
        for payload_hash, append in list(self._appends.items()):
            bound_requests = [
                item
                for item in append.requests
                if (entry := self._find_accept(item.key)) and entry.payload_hash == payload_hash
            ]
            if bound_requests or append.time_ms + _APPEND_TIMEOUT_MS < self.time_ms:
                del self._appends[payload_hash]
            requests += bound_requests
        return requests
