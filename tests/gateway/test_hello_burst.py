"""A burst of Hello messages leaves a relay's event loop time for its other links."""

import asyncio

import pytest

from venire.gateway.delivery.batch_verifier import BatchVerifier

INVALID_TRIPLE = (bytes(96), b"challenge", bytes(48))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one callback verifies the burst")
async def test_burst_is_verified_over_many_iterations_of_the_loop():
    verifier, verdicts, counts = BatchVerifier(), [], []
    for _ in range(1500):
        verifier.add_signature(INVALID_TRIPLE, verdicts.append)
    while len(verdicts) < 1500:
        previous_count = len(verdicts)
        await asyncio.sleep(0)
        counts.append(len(verdicts) - previous_count)
    assert verdicts == [False] * 1500
    assert max(counts) <= 32
