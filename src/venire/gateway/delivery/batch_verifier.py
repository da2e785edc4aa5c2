"""Verifies the signatures that arrive close together as one batch, which halves their cost."""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Final, NamedTuple

from venire.protocol import bls

_BATCH_DELAY_S: Final = 0.02
# The event loop polls its sockets between two batches. An invalid signature costs about 3 ms.
_MAX_BATCH_SIZE: Final = 16


class _QueuedSignature(NamedTuple):
    triple: tuple[bytes, bytes, bytes]
    handle_verdict: Callable[[bool], None]
    is_cancelled: Callable[[], bool]


class BatchVerifier:
    def __init__(self) -> None:
        self._queue: deque[_QueuedSignature] = deque()

    def add_signature(
        self,
        triple: tuple[bytes, bytes, bytes],
        handle_verdict: Callable[[bool], None],
        is_cancelled: Callable[[], bool] = lambda: False,
    ) -> None:
        """`triple` holds a public key, a message and a signature.

        If `is_cancelled()` holds when its batch is formed, it is dropped without a verdict.
        """
        if not self._queue:
            asyncio.get_running_loop().call_later(_BATCH_DELAY_S, self._verify_batch)
        self._queue.append(_QueuedSignature(triple, handle_verdict, is_cancelled))

    def _verify_batch(self) -> None:
        batch: list[_QueuedSignature] = []
        while self._queue and len(batch) < _MAX_BATCH_SIZE:
            if not (item := self._queue.popleft()).is_cancelled():
                batch.append(item)
        if self._queue:
            asyncio.get_running_loop().call_soon(self._verify_batch)
        if batch:
            are_all_valid = bls.verify_independent_signatures([item.triple for item in batch])
            for item in batch:
                item.handle_verdict(are_all_valid or bls.verify_signature(*item.triple))
