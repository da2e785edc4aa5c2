"""The etcd log's client."""

import asyncio
import contextlib
import itertools
import secrets
from collections import OrderedDict
from typing import Any

from venire.log.buffer import RecordBuffer
from venire.log.client import WRITER_ID_SIZE_BYTES, LogClient
from venire.log.config import LogClientConfig
from venire.log.etcd.channel import create_channel_context, messages
from venire.log.etcd.layout import (
    MAX_BATCH_RECORD_COUNT,
    RECORD_KEY,
    REVISION_OFFSET,
    WRITER_KEY_PREFIX,
    encode_batch,
)
from venire.log.etcd.router import RevisionRangeError, Router
from venire.log.etcd.subscription import Subscription
from venire.log.interface import MAX_RECORD_SIZE_BYTES
from venire.transport.tls import TlsFiles


class EtcdLog(LogClient):
    def __init__(self, config: LogClientConfig, tls: TlsFiles) -> None:
        context = create_channel_context(tls)
        super().__init__(config, tls, context)
        self._router = Router(config, context)
        self._start_task(self._router.run_probes())
        self._queued_appends: OrderedDict[asyncio.Event, bytes] = OrderedDict()
        self._queued_event = asyncio.Event()
        for _ in range(config.max_concurrent_writes):
            self._start_task(self._run_writer())

    async def _append_record(self, data: bytes) -> None:
        durable_event = asyncio.Event()
        self._queued_appends[durable_event] = data
        self._queued_event.set()
        try:
            await durable_event.wait()
        finally:
            self._queued_appends.pop(durable_event, None)

    async def _run_writer(self) -> None:
        """etcd's cost is mostly per write, so batches grow and the load falls when it is slow."""
        writer_id = secrets.token_bytes(WRITER_ID_SIZE_BYTES)
        for sequence_number in itertools.count():
            while not self._queued_appends:
                self._queued_event.clear()
                await self._queued_event.wait()
            batch = self._take_batch()
            await self._send_write(writer_id, sequence_number, encode_batch(list(batch.values())))
            for durable_event in batch:
                durable_event.set()

    def _take_batch(self) -> dict[asyncio.Event, bytes]:
        batch = {}
        size_bytes = 0
        for durable_event in list(itertools.islice(self._queued_appends, MAX_BATCH_RECORD_COUNT)):
            size_bytes += len(self._queued_appends[durable_event])
            if size_bytes > MAX_RECORD_SIZE_BYTES:
                break
            batch[durable_event] = self._queued_appends.pop(durable_event)
        return batch

    async def _send_write(self, writer_id: bytes, sequence_number: int, value: bytes) -> None:
        writer_key = WRITER_KEY_PREFIX + writer_id
        request = messages.TxnRequest()
        request.compare.add(
            key=writer_key,
            target=messages.Compare.VERSION,
            result=messages.Compare.EQUAL,
            version=sequence_number,
        )
        request.success.add().request_put.key = writer_key
        put = request.success.add().request_put
        put.key, put.value = RECORD_KEY, value
        # The comparison fails only if an earlier attempt of this write was applied, so a repeated
        # attempt is a no-op however late it arrives, even after a trim.
        await self._router.call_cluster(request)

    async def _read_end_position(self) -> int:
        request = messages.RangeRequest(key=RECORD_KEY, keys_only=True)
        reads = [asyncio.create_task(self._router.call_cluster(request))]
        try:
            completed, _ = await asyncio.wait(reads, timeout=self._config.attempt_timeout_s)
            if not completed:
                # If a read reaches a new leader before its first commit, etcd 3.4.16 blocks all
                # linearizable reads on that member for over 5 s. Writes are unaffected.
                reads.append(asyncio.create_task(self._read_through_raft(request)))
                completed, _ = await asyncio.wait(reads, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for read in reads:
                read.cancel()
        response = completed.pop().result()
        return int(response.kvs[0].version) * MAX_BATCH_RECORD_COUNT if response.kvs else 0

    async def _trim_records(self, through_position: int) -> None:
        version = through_position // MAX_BATCH_RECORD_COUNT
        request = messages.CompactionRequest(revision=version + REVISION_OFFSET)
        # The error means that the log is already trimmed at least this far.
        with contextlib.suppress(RevisionRangeError):
            await self._router.call_cluster(request)

    async def _fill_buffer(self, buffer: RecordBuffer) -> None:
        await Subscription(self._router, buffer, self._config).fill_buffer()

    def _describe_failure(self) -> str:
        return self._router.describe_failure()

    async def _read_through_raft(self, read: Any) -> Any:
        request = messages.TxnRequest(success=[{"request_range": read}])
        # The branch never runs, but it makes etcd order the transaction like a write.
        request.failure.add().request_delete_range.key = WRITER_KEY_PREFIX
        return (await self._router.call_cluster(request)).responses[0].response_range
