"""The etcd log's client."""

import asyncio
import contextlib
from typing import Any

from venire.log.buffer import RecordBuffer
from venire.log.client import LogClient
from venire.log.config import LogClientConfig
from venire.log.etcd.channel import create_channel_context, messages
from venire.log.etcd.layout import RECORD_KEY, REVISION_OFFSET, WRITER_KEY_PREFIX
from venire.log.etcd.router import RevisionRangeError, Router
from venire.log.etcd.subscription import Subscription
from venire.transport.tls import TlsFiles


class EtcdLog(LogClient):
    def __init__(self, config: LogClientConfig, tls: TlsFiles) -> None:
        context = create_channel_context(tls)
        super().__init__(config, tls, context)
        self._router = Router(config, context)
        self._start_task(self._router.run_probes())

    async def _append_record(self, writer_id: bytes, sequence_number: int, data: bytes) -> None:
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
        put.key, put.value = RECORD_KEY, data
        # The comparison fails only if an earlier attempt of this append was applied.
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
        return int(response.kvs[0].version) if response.kvs else 0

    async def _trim_records(self, through_position: int) -> None:
        request = messages.CompactionRequest(revision=through_position + REVISION_OFFSET)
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
