"""A tombstone binds an erased request ID, of which some gateway may hold an unbound submission.

The first `Accept` of a key wins, so no replica stores a text that follows the tombstone.
"""

from collections.abc import Sequence

from venire.ledger.schema import Outcome, PendingRequest
from venire.protocol.encoding import ZERO_HASH
from venire.protocol.entries import Accept, hash_payload
from venire.protocol.payloads import hash_items
from venire.tenancy.keyring import Keyring


def build_tombstones(
    request_keys: Sequence[bytes], keyring: Keyring, *, gateway: str
) -> tuple[Accept, bytes]:
    """Return an entry and its payload. Its deadlines have passed, so no key becomes pending."""
    payload = keyring.encrypt_inputs((), [b""] * len(request_keys))
    entry = Accept(
        gateway=gateway,
        model_id=ZERO_HASH,
        request_keys=tuple(request_keys),
        input_commitments=(ZERO_HASH,) * len(request_keys),
        deadlines_ms=(0,) * len(request_keys),
        payload_hash=hash_payload(payload),
        items_hash=hash_items(payload),
    )
    return entry, payload


def is_tombstone(state: PendingRequest | Outcome) -> bool:
    return state.input_commitment == ZERO_HASH
