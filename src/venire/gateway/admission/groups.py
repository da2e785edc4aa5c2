"""The state of the texts that one `Submit` carries."""

import asyncio
from collections import deque

from venire.feed.calls import Caller, Read, Submit
from venire.gateway.admission.inputs import BULK_DEADLINE_MS


class Group:
    """Each text is in `reads` until its admission, and then in `unappended_keys` if it is new."""

    __slots__ = (
        "admitted_count",
        "admitted_position",
        "arrival_log_time_ms",
        "caller",
        "expiry_timer",
        "is_bulk",
        "is_queue_full",
        "next_call_ids",
        "options",
        "outlives_call",
        "reads",
        "unappended_keys",
    )

    def __init__(self, caller: Caller, submit: Submit, *, admitted_position: int) -> None:
        self.caller = caller
        self.admitted_position = admitted_position  # As in `Request`.
        self.options = options = submit.options
        # Whether the executor treats its requests as bulk work.
        self.is_bulk = options.is_bulk or (
            options.timeout_ms > BULK_DEADLINE_MS and not options.is_reusable
        )
        # Nobody may know the IDs of an atomic call, so its texts end with it, whatever its size.
        self.outlives_call = options.is_bulk and not options.is_atomic
        self.reads: dict[int, Read] = {read.call_id: read for read in submit.reads}
        # Those of `reads` that the present pass has yet to examine. The others wait for tokens.
        self.next_call_ids = deque(self.reads)
        # The first new text sets both for the whole group.
        self.is_queue_full: bool | None = None
        self.arrival_log_time_ms = 0
        self.admitted_count = 0
        self.unappended_keys: dict[bytes, None] = {}
        self.expiry_timer: asyncio.TimerHandle | None = None

    def is_sheddable(self, read: Read) -> bool:
        """Return whether the request of `read` can still be shed after its admission."""
        options = self.options
        has_long_deadline = options.is_reusable and options.timeout_ms > BULK_DEADLINE_MS
        is_large_call = options.is_bulk and options.is_atomic
        return read.is_waiting and not (is_large_call or has_long_deadline)
