"""The ordered log as the revision history of one etcd key.

A record's position is the key's version, which counts its writes. An empty store has revision 1
and each append adds one, so a record's revision is its position plus 1. Writes to other keys make
that a lower bound: subscribers then skip some known records, and a trim retains some more.
"""

import asyncio
import logging
from typing import Any, Final

from grpclib.const import Cardinality
from grpclib.exceptions import GRPCError

from venire.log.buffer import LogContinuityError, RecordBuffer
from venire.log.client import LogClient
from venire.log.config import LogClientConfig
from venire.log.etcd.channel import CALL_ERRORS, create_channel_context, messages, start_call
from venire.log.etcd.router import Router
from venire.log.interface import LogRecord, LogTrimmedError
from venire.transport.tls import TlsFiles

logger = logging.getLogger(__name__)

RECORD_KEY: Final = b"venire/1/record"
_WRITER_KEY_PREFIX: Final = b"venire/1/writer/"
# etcd serves a lagging watch by decoding its whole backlog every 100 ms, under a lock that blocks
# writes. A subscriber that is further behind than this reads pages of revisions instead.
MAX_WATCH_LAG_REVISIONS: Final = 512
# A page holds at most this many times MAX_RECORD_SIZE_BYTES.
_PAGE_REVISION_COUNT: Final = 64


class EtcdLog(LogClient):
    def __init__(self, config: LogClientConfig, tls: TlsFiles) -> None:
        context = create_channel_context(tls)
        super().__init__(config, tls, context)
        self._router = Router(config, context)
        self._start_task(self._router.run_probes())

    async def _append_record(self, writer_id: bytes, sequence_number: int, data: bytes) -> None:
        writer_key = _WRITER_KEY_PREFIX + writer_id
        request = messages.TxnRequest()
        request.compare.add(
            key=writer_key,
            target=messages.Compare.VERSION,
            result=messages.Compare.EQUAL,
            version=sequence_number,
        )
        request.success.add().request_put.key = writer_key
        put = request.success.add().request_put
        put.key, put.value = RECORD_KEY, data
        # The comparison fails only if an earlier attempt of this append was applied.
        await self._router.call_cluster(request)

    async def _read_end_position(self) -> int:
        request = messages.RangeRequest(key=RECORD_KEY, keys_only=True)
        response = await self._router.call_cluster(request)
        return int(response.kvs[0].version) if response.kvs else 0

    async def _trim_records(self, through_position: int) -> None:
        request = messages.CompactionRequest(revision=through_position + 1)
        try:
            await self._router.call_cluster(request)
        except GRPCError:
            logger.debug("already trimmed", extra={"through_position": through_position})

    async def _fill_buffer(self, buffer: RecordBuffer) -> None:
        subscription = _Subscription(self._router, buffer)
        # The log is never idle for long, so silence is a sign of a paused or partitioned member.
        silence_timeout_s = 1.5 * self._config.attempt_timeout_s
        while True:
            route_change = self._router.route_change
            reader = start_call(subscription.read_records())
            try:
                while not (reader.done() or route_change.done()):
                    previous_position = buffer.end_position
                    await asyncio.wait(
                        (reader, route_change),
                        timeout=silence_timeout_s,
                        return_when=asyncio.FIRST_COMPLETED,
                    )
                    if buffer.end_position == previous_position and not buffer.is_full:
                        self._router.request_probes()
                if reader.done():
                    reader.result()
            except (*CALL_ERRORS, LogContinuityError) as error:
                if isinstance(error, LogContinuityError):
                    logger.warning("restarting the watch", extra={"error": error})
                self._router.request_probes()
                await asyncio.wait((route_change,), timeout=self._config.attempt_timeout_s)
            finally:
                reader.cancel()

    def _describe_failure(self) -> str:
        return self._router.describe_failure()


class _Subscription:
    def __init__(self, router: Router, buffer: RecordBuffer) -> None:
        self._router = router
        self._buffer = buffer
        self._next_revision = buffer.end_position + 2

    async def read_records(self) -> None:
        """Catch up, then watch the selected member. Return if the watch falls behind."""
        await self._buffer.wait_for_space()
        try:
            await self._read_pages()
        except GRPCError:
            # The revision was compacted. Only a watch reports up to which revision.
            logger.debug("page was trimmed", extra={"revision": self._next_revision})
        await self._watch_records()

    async def _read_pages(self) -> None:
        request = messages.RangeRequest(key=RECORD_KEY, count_only=True, serializable=True)
        response = await self._router.call_cluster(request)
        while self._is_lagging(response):
            await self._buffer.wait_for_space()
            revisions = range(self._next_revision, self._next_revision + _PAGE_REVISION_COUNT)
            request = messages.TxnRequest()
            for revision in revisions:
                read = request.success.add().request_range
                read.key, read.revision, read.serializable = RECORD_KEY, revision, True
            response = await self._router.call_cluster(request)
            for result in response.responses:
                for key_value in result.response_range.kvs:
                    self._add_record(key_value)
            self._next_revision = revisions.stop

    async def _watch_records(self) -> None:
        request = messages.WatchRequest(
            create_request=messages.WatchCreateRequest(
                key=RECORD_KEY, start_revision=self._next_revision, fragment=True
            )
        )
        async with self._router.channel.open_stream(request, Cardinality.STREAM_STREAM) as stream:
            await stream.send_message(request)
            while (response := await stream.recv_message()) is not None:
                if response.compact_revision:
                    raise LogTrimmedError(
                        after_position=self._buffer.end_position,
                        trimmed_position=response.compact_revision - 1,
                    )
                if response.canceled:
                    break
                for event in response.events:
                    self._add_record(event.kv)
                if response.events and self._is_lagging(response):
                    await stream.cancel()
                    return
                await self._buffer.wait_for_space()
            raise ConnectionError("the member ended the watch")

    def _is_lagging(self, response: Any) -> bool:
        return bool(response.header.revision - self._next_revision > MAX_WATCH_LAG_REVISIONS)

    def _add_record(self, key_value: Any) -> None:
        if key_value.version > self._buffer.end_position:
            self._buffer.add_record(LogRecord(key_value.version, key_value.value))
            self._next_revision = key_value.mod_revision + 1
