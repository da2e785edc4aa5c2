"""A burst of Hello messages leaves a relay's event loop time for its other links."""

import asyncio

from venire.gateway.delivery.batch_verifier import BatchVerifier

INVALID_TRIPLE = (bytes(96), b"challenge", bytes(48))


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


async def test_signatures_of_closed_connections_are_not_verified():
    verifier, verdicts = BatchVerifier(), []
    for _ in range(100):
        verifier.add_signature(INVALID_TRIPLE, verdicts.append, lambda: True)
    verifier.add_signature(INVALID_TRIPLE, (future := asyncio.Future()).set_result)
    assert (await future, verdicts) == (False, [])
