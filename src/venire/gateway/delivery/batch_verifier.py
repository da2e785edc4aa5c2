"""Verifies the signatures that arrive close together as one batch, which halves their cost."""

import asyncio
from collections.abc import Callable
from typing import Final

from venire.protocol import bls

_BATCH_DELAY_S: Final = 0.02


class BatchVerifier:
    def __init__(self) -> None:
        self._batch: list[tuple[tuple[bytes, bytes, bytes], Callable[[bool], None]]] = []

    def add_signature(
        self, triple: tuple[bytes, bytes, bytes], handle_verdict: Callable[[bool], None]
    ) -> None:
        """`triple` holds a public key, a message and a signature."""
        if not self._batch:
            asyncio.get_running_loop().call_later(_BATCH_DELAY_S, self._verify_batch)
        self._batch.append((triple, handle_verdict))

    def _verify_batch(self) -> None:
        batch, self._batch = self._batch, []
        are_all_valid = bls.verify_independent_signatures([triple for triple, _ in batch])
        for triple, handle_verdict in batch:
            handle_verdict(are_all_valid or bls.verify_signature(*triple))
