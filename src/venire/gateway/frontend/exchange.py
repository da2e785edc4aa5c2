"""The messages that one HTTP call exchanges with the main process."""

import asyncio
from typing import Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from venire.errors import VenireError
from venire.feed.calls import Answer, Failure, Read, Submit, SubmitOptions
from venire.feed.errors import OverloadedError, UnavailableError, UnknownRequestError
from venire.gateway.frontend.backend import CALL_TIMEOUT_S, TIMEOUT_DETAIL, Backend, Mailbox
from venire.gateway.frontend.replies import build_reply
from venire.protocol.certificate import Reply
from venire.protocol.inputs import ModelInput

# A refusal is signed well within this time of the deadline, unless the beacon is down.
_REFUSAL_GRACE_MS: Final = 3_000
# Items that a call prepares or encodes before it yields to the loop: about 1 ms of work.
SLICE_SIZE: Final = 48

# Pairs of an item's index and its result.
ItemResults: TypeAlias = list[tuple[int, Reply | VenireError]]


class Item(NamedTuple):
    item_index: int
    request_id: str
    read: Read
    # The next fields are those of a submission.
    model_input: ModelInput | None = None
    timeout_ms: int = 0
    model_id: bytes = b""  # Empty if the submission can only be a retry.
    # The result of such a submission if its ID is not bound. `read` lacks the text until the ID is
    # known to be bound.
    unbound_error: VenireError | None = None


class Exchange:
    """The items of one call. Waiting for outcomes alternates with reading the present state."""

    def __init__(self, backend: Backend, wait_ms: int | None) -> None:
        self._backend = backend
        self._waits_for_deadline = wait_ms is None
        self._mailbox = Mailbox()
        self.items: dict[int, Item] = {}  # The unfinished ones, by call ID.
        # The present phase. A wait of 0 reads the present state.
        self._start_time_s = asyncio.get_running_loop().time()
        self._wait_ms = wait_ms or 0
        # For each item that an earlier submission bound with a later deadline, the time to wait.
        self._next_waits_ms: list[int] = []
        self.rejection: Failure | None = None  # The latest 429.
        self.latest_answer: Answer | None = None

    def send_items(self, items: list[Item], options: SubmitOptions | None) -> None:
        """Submit `items`, which have one timeout, or without `options` only read them."""
        reads = []
        for item in items:
            self.items[item.read.call_id] = item
            reads.append(item.read)
        if options:
            self._backend.send_submit(Submit(reads, options), self._mailbox)
        else:
            for read in reads:
                self._backend.send_call(read, self._mailbox)
        if self._waits_for_deadline and items[0].timeout_ms:
            self._wait_ms = max(self._wait_ms, items[0].timeout_ms + _REFUSAL_GRACE_MS)

    def cancel_items(self) -> None:
        for item in self.items.values():
            self._backend.cancel_read(item.read)

    async def receive_reply(self) -> Reply:
        """Return the reply of the only item, or raise its error."""
        while not (results := await self.receive_results()):
            pass
        [(_, result)] = results
        if isinstance(result, VenireError):
            raise result
        return result

    async def receive_results(self) -> ItemResults:
        """Return the next slice of results, which may be empty."""
        end_time_s = self._start_time_s + (self._wait_ms / 1000 or CALL_TIMEOUT_S)
        results = await self._mailbox.take_results(end_time_s, max_count=SLICE_SIZE)
        if not results and self._wait_ms:
            self._start_phase(0)
        elif not results:
            error = UnavailableError(TIMEOUT_DETAIL)
            results = [Failure.from_error(call_id, error) for call_id in self.items]
            self.cancel_items()
        finished: ItemResults = []
        for result in results:
            assert isinstance(result, Answer | Failure)
            item = self.items[result.call_id]
            if item.unbound_error and isinstance(result, Answer):
                self._compare_retry(item)
            elif (
                self._waits_for_deadline and isinstance(result, Answer) and result.remaining_ms > 0
            ):
                self._next_waits_ms.append(result.remaining_ms + _REFUSAL_GRACE_MS)
            else:
                finished.append(self._finish_item(self.items.pop(result.call_id), result))
        if self.items and len(self._next_waits_ms) == len(self.items):
            self._start_phase(max(self._next_waits_ms))
        return finished

    def _compare_retry(self, item: Item) -> None:
        text, is_waiting = (item.model_input or ModelInput("")).encode(), self._wait_ms > 0
        read = replace(item.read, text=text, is_waiting=is_waiting, is_repeated=True)
        self.items[read.call_id] = item._replace(read=read, unbound_error=None)
        self._backend.send_call(read, self._mailbox)

    def _start_phase(self, wait_ms: int) -> None:
        self._start_time_s = asyncio.get_running_loop().time()
        self._wait_ms, self._next_waits_ms = wait_ms, []
        for item in self.items.values():
            read = replace(item.read, is_waiting=wait_ms > 0, is_repeated=True)
            self._backend.send_call(read, self._mailbox)

    def _finish_item(self, item: Item, result: Answer | Failure) -> tuple[int, Reply | VenireError]:
        if isinstance(result, Answer):
            self.latest_answer, tenant_id = result, item.read.tenant_id
            return item.item_index, build_reply(
                result,
                tenant_id=tenant_id,
                request_id=item.request_id,
                model_input=item.model_input,
            )
        error = result.to_error()
        if isinstance(error, OverloadedError):
            self.rejection = result
        if item.unbound_error and isinstance(error, UnknownRequestError):
            return item.item_index, item.unbound_error
        return item.item_index, error
