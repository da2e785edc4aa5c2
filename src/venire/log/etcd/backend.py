"""The etcd back end."""

import asyncio
import contextlib
import ssl
from typing import Any

from venire.log.backend import Backend
from venire.log.buffer import RecordBuffer
from venire.log.config import LogClientConfig, LogMemberConfig
from venire.log.etcd.channel import messages
from venire.log.etcd.layout import (
    MAX_BATCH_RECORD_COUNT,
    RECORD_KEY,
    REVISION_OFFSET,
    WRITER_KEY_PREFIX,
    encode_batch,
)
from venire.log.etcd.router import RevisionRangeError, Router
from venire.log.etcd.subscription import Subscription
from venire.log.messages import WriteId


class EtcdBackend(Backend):
    def __init__(self, config: LogMemberConfig, context: ssl.SSLContext) -> None:
        addresses = (peer.etcd_address for peer in config.get_other_peers())
        self._config = LogClientConfig(
            (config.get_etcd_listen_address(), *addresses),
            # An election timeout is at least ten round trips, and an attempt needs two.
            attempt_timeout_s=max(config.election_timeout_ms / 4, 100) / 1000,
        )
        self._router = Router(self._config, context)

    async def run(self) -> None:
        await self._router.run_probes()

    async def write_records(self, write_id: WriteId | None, records: list[bytes]) -> None:
        request = messages.TxnRequest()
        if write_id is not None:
            writer_key = WRITER_KEY_PREFIX + write_id.writer_id
            # The comparison fails only if an earlier attempt of this write was applied.
            request.compare.add(
                key=writer_key,
                target=messages.Compare.VERSION,
                result=messages.Compare.EQUAL,
                version=write_id.sequence_number,
            )
            request.success.add().request_put.key = writer_key
        put = request.success.add().request_put
        put.key, put.value = RECORD_KEY, encode_batch(records)
        await self._router.call_cluster(request)

    async def read_end_position(self) -> int:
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

    async def trim_records(self, through_position: int) -> None:
        version = through_position // MAX_BATCH_RECORD_COUNT
        request = messages.CompactionRequest(revision=version + REVISION_OFFSET)
        # The error means that the log is already trimmed at least this far.
        with contextlib.suppress(RevisionRangeError):
            await self._router.call_cluster(request)

    async def fill_buffer(self, buffer: RecordBuffer) -> None:
        await Subscription(self._router, buffer, self._config).fill_buffer()

    def describe_failure(self) -> str:
        return self._router.describe_failure()

    async def _read_through_raft(self, read: Any) -> Any:
        request = messages.TxnRequest(success=[{"request_range": read}])
        # The branch never runs, but it makes etcd order the transaction like a write.
        request.failure.add().request_delete_range.key = WRITER_KEY_PREFIX
        return (await self._router.call_cluster(request)).responses[0].response_range
