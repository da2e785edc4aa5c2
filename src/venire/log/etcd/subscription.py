"""A subscription to the etcd log: past revisions are read in pages, new ones are watched.

etcd serves a watch that starts in the past from a loop that runs every 100 ms and decodes the whole
backlog while it blocks writes. Watches therefore always start at the current revision.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from typing import Any, Final

from grpclib.client import Stream
from grpclib.const import Cardinality

from venire.log.buffer import LogContinuityError, RecordBuffer
from venire.log.etcd.channel import CALL_ERRORS, messages, start_call
from venire.log.etcd.layout import (
    BATCH_KEY_RANGE,
    CHECKSUM_KEY,
    MAX_BATCH_RECORD_COUNT,
    RECORD_KEY,
    REVISION_OFFSET,
    compute_checksum,
    decode_batch,
)
from venire.log.etcd.local import LocalEtcd, QuotaExceededError, RevisionRangeError
from venire.log.interface import LogError, LogRecord, LogTrimmedError

logger = logging.getLogger(__name__)

# A subscriber that is further behind than this has no watch and only reads pages.
_MAX_WATCH_LAG_REVISIONS: Final = 512
# A page holds at most this many times MAX_RECORD_SIZE_BYTES.
_PAGE_REVISION_COUNT: Final = 64
_DAMAGE_RETRY_INTERVAL_S: Final = 1.0


class _DamagedBatchError(LogError):
    """A stored batch does not match its checksum."""


class Subscription:
    def __init__(self, etcd: LocalEtcd, buffer: RecordBuffer) -> None:
        self._etcd = etcd
        self._buffer = buffer
        self._next_revision = buffer.end_position // MAX_BATCH_RECORD_COUNT + 1 + REVISION_OFFSET
        self._latest_checksum = (0, b"")  # With its revision.

    async def fill_buffer(self) -> None:
        """Run until cancelled, or raise LogTrimmedError."""
        while True:
            reader = start_call(self._read_records())
            try:
                await asyncio.wait((reader,))
                reader.result()
            except (*CALL_ERRORS, LogContinuityError, RevisionRangeError) as error:
                if isinstance(error, LogContinuityError):
                    logger.warning("restarting the watch", extra={"error": error})
                await asyncio.sleep(self._etcd.poll_interval_s)
            except _DamagedBatchError as error:
                logger.error("sending clients to other members", extra={"error": error})
                self._etcd.report_damage()
                await asyncio.sleep(_DAMAGE_RETRY_INTERVAL_S)
            finally:
                reader.cancel()

    async def _read_records(self) -> None:
        """Catch up, then watch. Return if the watch falls behind."""
        await self._buffer.wait_for_space()
        while self._is_lagging(revision := await self._read_current_revision()):
            await self._read_pages(revision)
        async with self._open_watch(start_revision=0) as stream:
            # The watch covers every revision after the one that is read here.
            await self._read_pages(await self._read_current_revision())
            while (response := await stream.recv_message()) is not None:
                if response.canceled:
                    break
                for event in response.events:
                    self._handle_key(event.kv)
                if self._is_lagging(response.header.revision) or self._buffer.is_full:
                    await stream.cancel()
                    return
            raise ConnectionError("the member ended the watch")

    async def _read_current_revision(self) -> int:
        request = messages.RangeRequest(key=RECORD_KEY, count_only=True, serializable=True)
        return int((await self._etcd.send_request(request)).header.revision)

    async def _read_pages(self, last_revision: int) -> None:
        while self._next_revision <= last_revision:
            await self._buffer.wait_for_space()
            revisions = range(self._next_revision, last_revision + 1)[:_PAGE_REVISION_COUNT]
            try:
                responses = await self._read_revisions(revisions)
            except RevisionRangeError:
                await self._raise_if_trimmed()
                raise
            for response in responses:
                for key_value in response.kvs:
                    self._handle_key(key_value)
            self._next_revision = revisions.start + len(responses)

    async def _read_revisions(self, revisions: range) -> list[Any]:
        """Return the responses for a non-empty prefix of `revisions`."""
        reads = [
            messages.RangeRequest(**BATCH_KEY_RANGE, revision=revision, serializable=True)
            for revision in revisions
        ]
        request = messages.TxnRequest(success=[{"request_range": read} for read in reads])
        try:
            response = await self._etcd.send_request(request, wait_for_space=False)
        except QuotaExceededError:
            # A full member rejects even read-only transactions, and the log can be trimmed only
            # after its subscribers have caught up.
            return [await self._etcd.send_request(reads[0])]
        return [result.response_range for result in response.responses]

    async def _raise_if_trimmed(self) -> None:
        """Only a watch reports up to which revision the history is compacted."""
        async with self._open_watch(start_revision=self._next_revision) as stream:
            response = await stream.recv_message()
            await stream.cancel()
        if response is not None and response.compact_revision:
            version = response.compact_revision - REVISION_OFFSET
            raise LogTrimmedError(
                after_position=self._buffer.end_position,
                trimmed_position=version * MAX_BATCH_RECORD_COUNT,
            )

    @contextlib.asynccontextmanager
    async def _open_watch(self, *, start_revision: int) -> AsyncIterator[Stream[Any, Any]]:
        """Yield the stream once the member has registered the watch."""
        request = messages.WatchRequest(
            create_request=messages.WatchCreateRequest(
                **BATCH_KEY_RANGE, start_revision=start_revision, fragment=True
            )
        )
        async with self._etcd.channel.open_stream(request, Cardinality.STREAM_STREAM) as stream:
            await stream.send_message(request)
            await stream.recv_message()
            yield stream

    def _is_lagging(self, current_revision: int) -> bool:
        return current_revision - self._next_revision > _MAX_WATCH_LAG_REVISIONS

    def _handle_key(self, key_value: Any) -> None:
        if key_value.key == CHECKSUM_KEY:
            self._latest_checksum = (key_value.mod_revision, key_value.value)
        elif key_value.key == RECORD_KEY:
            revision, checksum = self._latest_checksum
            if revision == key_value.mod_revision and checksum != compute_checksum(key_value.value):
                raise _DamagedBatchError(f"the batch of {revision=} fails its checksum")
            self._add_batch(key_value)

    def _add_batch(self, key_value: Any) -> None:
        last_position = key_value.version * MAX_BATCH_RECORD_COUNT
        batch = decode_batch(key_value.value)
        for position, data in enumerate(batch, start=last_position - len(batch) + 1):
            if position > self._buffer.end_position:
                # No batch was missed if the buffer has reached the end of the previous one. It
                # can be further: inside this batch, or in the unused positions before it.
                previous_position = max(
                    last_position - MAX_BATCH_RECORD_COUNT, self._buffer.end_position
                )
                record = LogRecord(position, data, is_deferred=position < last_position)
                self._buffer.add_record(record, previous_position=previous_position)
                self._next_revision = key_value.mod_revision + 1
