import pytest

from tests.protocol.test_bls import KEYS, MESSAGE, SIGNATURES
from tests.support.waiting import wait_until_async
from venire.gateway.delivery.batch_verifier import BatchVerifier


@pytest.mark.parametrize(
    ("signature", "is_valid"),
    [(SIGNATURES[1], True), (SIGNATURES[0], False), (bytes(48), False)],
    ids=["valid", "other_key", "malformed"],
)
async def test_each_signature_of_a_batch_gets_its_own_verdict(signature, is_valid):
    verifier, verdicts = BatchVerifier(), []
    for key, item in zip(KEYS, [SIGNATURES[0], signature, SIGNATURES[2]], strict=True):
        verifier.add_signature((key, MESSAGE, item), verdicts.append)
    await wait_until_async(lambda: verdicts)
    assert verdicts == [True, is_valid, True]
