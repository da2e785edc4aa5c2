"""Request IDs for the texts of callers that choose none, such as `openai` and tritonclient.

A retry derives the same IDs, so it reuses what the failed call has bound and is billed once. See
journal/derived-request-ids.md.
"""

import hmac
from typing import Final

from venire.protocol.encoding import encode_tag

# A reused request is at most this much older than its call, which matters to retention.
_PERIOD_S: Final = 24 * 3600
# Covers the three attempts of `openai`, each of which waits for 10 minutes.
_OVERLAP_S: Final = 1800
# An erased or refused ID has a successor. Each costs a round trip, so the third ID is random.
GENERATION_COUNT: Final = 2
_ID_SIZE_BYTES: Final = 16


class IdDeriver:
    def __init__(self, credential: str, model_id: bytes, *, time_s: float) -> None:
        """The log keeps a hash of each ID after its erasure. The operator does not store
        `credential`, so that hash confirms no guess of the text.
        """
        self._key = hmac.digest(
            credential.encode(errors="surrogateescape"),
            encode_tag("derived-request-id") + model_id,
            "sha256",
        )
        self.period, elapsed_s = divmod(int(time_s), _PERIOD_S)
        # Whether the call may be the retry of one in the previous period.
        self.overlaps_previous_period = elapsed_s < _OVERLAP_S

    def derive_id(self, model_input: bytes, *, period: int, generation: int) -> str:
        message = period.to_bytes(8) + generation.to_bytes(1) + model_input
        return hmac.digest(self._key, message, "sha256")[:_ID_SIZE_BYTES].hex()
