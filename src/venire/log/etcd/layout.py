"""How the ordered log is stored: as the revision history of one etcd key.

Each value is a batch: a MessagePack array of records. The key's version counts the batches, and the
last record of a batch has the position `version * MAX_BATCH_RECORD_COUNT`. The `1` in each key is
the format version.
"""

import zlib
from typing import Annotated, Any, Final

import msgspec

from venire.log.etcd.channel import messages
from venire.log.messages import MAX_WRITE_RECORD_COUNT

RECORD_KEY: Final = b"venire/1/record"
# Written before each batch, in its revision. A batch stored without one is not checked.
CHECKSUM_KEY: Final = b"venire/1/checksum"
# The arguments of a read or a watch of exactly these two keys, in this order.
BATCH_KEY_RANGE: Final = {"key": CHECKSUM_KEY, "range_end": RECORD_KEY + b"\0"}
# Followed by a writer ID. The version of such a key is the writer's next sequence number.
WRITER_KEY_PREFIX: Final = b"venire/1/writer/"
# An empty store has revision 1 and each write adds one, so a batch's revision is its version
# plus this. Foreign writes make that a lower bound: subscribers then skip some known records, and
# a trim retains some more.
REVISION_OFFSET: Final = 1
MAX_BATCH_RECORD_COUNT: Final = MAX_WRITE_RECORD_COUNT

_BATCH_DECODER: Final[msgspec.msgpack.Decoder[list[bytes]]] = msgspec.msgpack.Decoder(
    Annotated[list[bytes], msgspec.Meta(min_length=1, max_length=MAX_BATCH_RECORD_COUNT)]
)


def build_raft_transaction(*reads: Any, padding_size_bytes: int = 0) -> Any:
    """Return a transaction that adds no revision, but that etcd logs and orders like a write."""
    request = messages.TxnRequest(success=[{"request_range": read} for read in reads])
    # Without a comparison, this branch never runs.
    request.failure.add().request_delete_range.key = WRITER_KEY_PREFIX + bytes(padding_size_bytes)
    return request


def encode_batch(records: list[bytes]) -> bytes:
    return msgspec.msgpack.encode(records)


def compute_checksum(value: bytes) -> bytes:
    return zlib.crc32(value).to_bytes(4)


def decode_batch(value: bytes) -> list[bytes]:
    """A malformed value is one record, so that a faulty writer cannot stop every subscriber."""
    try:
        return _BATCH_DECODER.decode(value)
    except msgspec.DecodeError:
        return [value]
