"""Decides which pending requests this gateway executes. No I/O.

The gateway that bound a request executes it. If that gateway is not serving, the serving ones
divide its requests. Two gateways may briefly execute the same request, which is harmless.
While none is serving, none takes over: the likely cause is a slow pool, which duplicates would
slow further.
"""

from collections.abc import Iterable, Iterator
from typing import Final

from venire.gateway.errors import PrunedError
from venire.gateway.keyring import UnreadablePayloadError
from venire.gateway.scheduling.queue import Request
from venire.gateway.scheduling.scheduler import Scheduler
from venire.gateway.store.answers import AnswerReader, Input
from venire.ledger.ledger import Ledger

# A request with more time than this is bulk work, which yields to interactive requests.
BULK_DEADLINE_MS: Final = 30_000


def build_request(
    key: bytes, stored: Input, *, model_id: bytes, deadline_ms: int, time_ms: int
) -> Request:
    return Request(
        key=key,
        salt=stored.salt,
        input_commitment=stored.commitment,
        text=stored.text,
        model_id=model_id,
        deadline_ms=deadline_ms,
        is_bulk=deadline_ms - time_ms > BULK_DEADLINE_MS,
    )


class Takeover:
    def __init__(
        self, gateway_name: str, ledger: Ledger, reader: AnswerReader, scheduler: Scheduler
    ) -> None:
        self._gateway_name = gateway_name
        self._ledger = ledger
        self._reader = reader
        self._scheduler = scheduler
        self._serving_names: list[str] | None = None

    def set_serving_gateways(self, names: list[str] | None) -> Iterator[Request]:
        """Take the sorted serving gateways, or None while this one is behind the log.

        Return the requests to add to the scheduler.
        """
        is_changed, self._serving_names = names != self._serving_names, names
        request_keys = self._ledger.requests.pending if is_changed else ()
        return self.reconcile_requests(request_keys, is_new_binding=False)

    def reconcile_requests(
        self, request_keys: Iterable[bytes], *, is_new_binding: bool = True
    ) -> Iterator[Request]:
        """Drop scheduled requests that lost their binding, and yield those to add.

        A retry that arrives before its binding is admitted as a new request, and is dropped when
        a serving gateway turns out to have bound it. A takeover continues if that gateway returns.
        """
        names, pending_requests = self._serving_names, self._ledger.requests.pending
        for key in request_keys:
            state = pending_requests.get(key)
            if state is None:
                continue
            if scheduled := self._scheduler.requests.get(key):
                binding = (state.input_commitment, state.model_id)
                is_duplicate = is_new_binding and self._is_serving_peer(state.gateway)
                if binding == (scheduled.input_commitment, scheduled.model_id) and not is_duplicate:
                    continue
                self._scheduler.remove_requests([key])
            if names is None:
                continue
            executor = state.gateway
            if names and executor != self._gateway_name and executor not in names:
                executor = names[state.accept_position % len(names)]
            if executor == self._gateway_name:
                try:
                    stored = self._reader.read_input(key, state)
                except (UnreadablePayloadError, PrunedError):
                    continue  # The ledger refuses it at its deadline.
                yield build_request(
                    key,
                    stored,
                    model_id=state.model_id,
                    deadline_ms=state.deadline_ms,
                    time_ms=self._ledger.time_ms,
                )

    def _is_serving_peer(self, gateway_name: str) -> bool:
        return gateway_name != self._gateway_name and gateway_name in (self._serving_names or ())
