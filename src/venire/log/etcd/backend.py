"""The etcd back end."""

import asyncio
import contextlib
import ssl
from typing import Any, Final

from venire.log.backend import MAX_LISTED_WRITER_COUNT, Backend, Write
from venire.log.buffer import RecordBuffer
from venire.log.config import LogMemberConfig
from venire.log.etcd.channel import messages
from venire.log.etcd.layout import (
    CHECKSUM_KEY,
    MAX_BATCH_RECORD_COUNT,
    RECORD_KEY,
    REVISION_OFFSET,
    WRITER_KEY_PREFIX,
    build_raft_transaction,
    compute_checksum,
    encode_batch,
)
from venire.log.etcd.local import LocalEtcd, RevisionRangeError
from venire.log.etcd.maintenance import Maintenance
from venire.log.etcd.subscription import Subscription
from venire.log.messages import WriteId
from venire.runtime import run_together

# etcd allows 128 operations in a transaction.
_MAX_DELETION_COUNT: Final = 64


def _compare_version(request: Any, key: bytes, version: int) -> None:
    request.compare.add(
        key=key, target=messages.Compare.VERSION, result=messages.Compare.EQUAL, version=version
    )


def _get_position(response: Any) -> int:
    return (int(response.header.revision) - REVISION_OFFSET) * MAX_BATCH_RECORD_COUNT


class EtcdBackend(Backend):
    can_merge_writes = True

    def __init__(self, config: LogMemberConfig, context: ssl.SSLContext) -> None:
        self._etcd = LocalEtcd(config, context)
        self._maintenance = Maintenance(config, self._etcd)
        self._unused_writer_ids: list[bytes] = []

    async def run(self) -> None:
        await run_together(
            self._etcd.watch_leader(),
            self._maintenance.reclaim_space(),
            self._maintenance.limit_memory(),
        )

    async def write_records(self, write_id: WriteId | None, records: list[bytes]) -> int:
        request = self._build_transaction(records, has_writer=write_id is not None)
        if write_id is None:
            return _get_position(await self._etcd.send_request(request))
        return _get_position(await self._apply_once(write_id, request))

    async def write_together(self, writes: list[Write]) -> int | None:
        write_ids = [write.write_id for write in writes if write.write_id]
        records = [data for write in writes for data in write.records]
        request = self._build_transaction(records, has_writer=bool(write_ids))
        for write_id in write_ids:
            writer_key = WRITER_KEY_PREFIX + write_id.writer_id
            request.success.add().request_put.key = writer_key
            _compare_version(request, writer_key, write_id.sequence_number)
        response = await self._etcd.send_request(request)
        return _get_position(response) if response.succeeded else None

    def _build_transaction(self, records: list[bytes], *, has_writer: bool) -> Any:
        request = messages.TxnRequest()
        if not has_writer:
            # A transaction of their own would add a revision without a batch.
            for _ in range(min(len(self._unused_writer_ids), _MAX_DELETION_COUNT)):
                writer_key = WRITER_KEY_PREFIX + self._unused_writer_ids.pop()
                request.success.add().request_delete_range.key = writer_key
        batch = encode_batch(records)
        for key, value in ((CHECKSUM_KEY, compute_checksum(batch)), (RECORD_KEY, batch)):
            put = request.success.add().request_put
            put.key, put.value = key, value
        return request

    async def _apply_once(self, write_id: WriteId, request: Any) -> Any:
        """Apply the transaction `request`, unless an earlier attempt with `write_id` has."""
        writer_key = WRITER_KEY_PREFIX + write_id.writer_id
        request.success.add().request_put.key = writer_key
        request.failure.add().request_range.key = writer_key
        _compare_version(request, writer_key, write_id.sequence_number)
        response = await self._etcd.send_request(request)
        if not response.succeeded:
            counter = sum(item.version for item in response.responses[0].response_range.kvs)
            if counter < write_id.sequence_number:
                # Without a reply, the client's call times out, and it takes a new writer ID.
                raise TimeoutError(f"the counter of {write_id} was deleted")
        return response

    async def read_end_position(self) -> int:
        request = messages.RangeRequest(key=RECORD_KEY, keys_only=True)
        reads = [asyncio.create_task(self._etcd.send_request(request))]
        try:
            completed, _ = await asyncio.wait(reads, timeout=4 * self._etcd.poll_interval_s)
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
            await self._etcd.send_request(request)

    async def read_writer_counters(self) -> dict[bytes, int]:
        range_end = WRITER_KEY_PREFIX[:-1] + bytes([WRITER_KEY_PREFIX[-1] + 1])
        request = messages.RangeRequest(
            key=WRITER_KEY_PREFIX, range_end=range_end, limit=MAX_LISTED_WRITER_COUNT
        )
        response = await self._etcd.send_request(request)
        return {item.key.removeprefix(WRITER_KEY_PREFIX): item.version for item in response.kvs}

    async def delete_writers(self, writer_ids: list[bytes]) -> None:
        self._unused_writer_ids = writer_ids

    async def erase_trimmed_records(self) -> None:
        await self._maintenance.erase_trimmed_records()

    async def fill_buffer(self, buffer: RecordBuffer) -> None:
        await Subscription(self._etcd, buffer).fill_buffer()

    def is_responsive(self) -> bool:
        return self._etcd.is_responsive()

    def describe_failure(self) -> str:
        return self._etcd.failure

    async def _read_through_raft(self, read: Any) -> Any:
        response = await self._etcd.send_request(build_raft_transaction(read))
        return response.responses[0].response_range
