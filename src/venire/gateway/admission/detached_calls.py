"""Bounds the memory of the bulk items that await their admission after their call has ended."""

from collections import Counter
from typing import Final

from venire.feed.calls import Read
from venire.feed.interface import CallKey

# A tenant may hold as many bytes as remain free.
_MAX_SIZE_BYTES: Final = 256 * 1024 * 1024
# The memory of a submission besides its text.
_SUBMIT_SIZE_BYTES: Final = 1024


class DetachedCalls:
    def __init__(self) -> None:
        # The tenant ID and the size of each submission.
        self._reservations: dict[CallKey, tuple[bytes, int]] = {}
        self._tenant_sizes_bytes: Counter[bytes] = Counter()
        self._size_bytes = 0

    def reserve_memory(self, call_key: CallKey, read: Read) -> bool:
        """Return whether the submission of `read` may outlive its call."""
        tenant_id = read.tenant_id
        if self._tenant_sizes_bytes[tenant_id] + self._size_bytes >= _MAX_SIZE_BYTES:
            return False
        size_bytes = _SUBMIT_SIZE_BYTES + len(read.text or b"")
        self._reservations[call_key] = tenant_id, size_bytes
        self._tenant_sizes_bytes[tenant_id] += size_bytes
        self._size_bytes += size_bytes
        return True

    def release_memory(self, call_key: CallKey) -> None:
        if reservation := self._reservations.pop(call_key, None):
            tenant_id, size_bytes = reservation
            self._tenant_sizes_bytes[tenant_id] -= size_bytes
            self._size_bytes -= size_bytes
