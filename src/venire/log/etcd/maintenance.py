"""Bounds an etcd member's memory, and removes trimmed records from its disk."""

import asyncio
import contextlib
import logging
import shutil
from pathlib import Path
from typing import Any, Final

from venire.log.config import LogMemberConfig
from venire.log.etcd.channel import CALL_ERRORS, messages
from venire.log.etcd.command import SNAPSHOT_INTERVAL_ENTRY_COUNT
from venire.log.etcd.layout import RECORD_KEY, build_raft_transaction
from venire.log.etcd.local import LocalEtcd

logger = logging.getLogger(__name__)

_POLL_INTERVAL_S: Final = 1.0
# Appends resume once the untrimmed data has fallen to this fraction of the quota.
_RECOVERY_QUOTA_FRACTION: Final = 0.75
_UNUSED_MEMBER_ID: Final = 1
# Defragmentation blocks the member while it copies the used pages.
_MAX_COPY_SIZE_BYTES: Final = 64 * 1024 * 1024
# Regular trims free less than half of the database, so they never cause a defragmentation.
_MIN_FREE_TO_USED_RATIO: Final = 3
_MIN_FREE_SIZE_BYTES: Final = 32 * 1024 * 1024
# A leader sends a snapshot only to a member that lacks more entries than this.
SNAPSHOT_CATCH_UP_ENTRY_COUNT: Final = 5_000
# etcd also keeps the entries since its latest snapshot in memory.
_RETAINED_ENTRY_COUNT: Final = SNAPSHOT_CATCH_UP_ENTRY_COUNT + SNAPSHOT_INTERVAL_ENTRY_COUNT
# The retained entries may fill this many WAL segments of 64 MB, besides the open one.
_MAX_RETAINED_SEGMENT_COUNT: Final = 8
# That gives at most 1,600 a second. Faster bursts delayed the appends that this process serves.
_CONCURRENT_PADDING_COUNT: Final = 16
# About 1,000 entries fill a WAL segment of 64 MB, and 1,000 more cause a snapshot.
_PADDING_SIZE_BYTES: Final = 64 * 1024
_PADDING_INTERVAL_S: Final = 0.01
# Copies that etcd leaves after it repairs its WAL, or if it crashes during a snapshot transfer or
# a defragmentation. It never reads them.
_LEFTOVER_PATTERNS: Final = ("wal/*.broken", "snap/tmp*", "snap/db.tmp*")


def delete_leftover_files(config: LogMemberConfig) -> None:
    """etcd must not be running."""
    for pattern in _LEFTOVER_PATTERNS:
        for path in (config.data_directory / "member").glob(pattern):
            path.unlink()


class Maintenance:
    def __init__(self, config: LogMemberConfig, etcd: LocalEtcd) -> None:
        self._config = config
        self._etcd = etcd
        self._directory = config.data_directory / "member"

    async def reclaim_space(self) -> None:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            status = await self._read_status()
            if any("NOSPACE" in error for error in status.errors):
                await self._clear_space_alarm(status)
            else:
                await self._shrink_database(status)

    async def limit_memory(self) -> None:
        """etcd retains a fixed number of entries of any size, so empty ones displace large ones.

        Every member receives them, so only the leader appends them.
        """
        # By the number of a WAL segment, the index of its first entry. etcd deletes old segments.
        first_indices: dict[int, int] = {}
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            for path in self._directory.glob("wal/*.wal"):
                number, _, index = path.stem.partition("-")
                first_indices[int(number, 16)] = int(index, 16)
            first_number = max(first_indices, default=0) - _MAX_RETAINED_SEGMENT_COUNT
            first_indices = {
                key: first_indices[key] for key in first_indices if key >= first_number
            }
            if first_number in first_indices:
                await self._pad_log(first_indices[first_number] + _RETAINED_ENTRY_COUNT)

    async def _pad_log(self, min_index: int) -> None:
        status = await self._read_status()
        while status.leader == status.header.member_id and status.raftIndex < min_index:
            await asyncio.gather(
                *(self._append_padding(0) for _ in range(_CONCURRENT_PADDING_COUNT))
            )
            status = await self._read_status()

    async def erase_trimmed_records(self) -> None:
        applied_index = await self._read_current_index()
        await self.defragment_database()
        # etcd keeps a leader's snapshot that it has received and did not need.
        for path in self._directory.glob("snap/*.snap.db"):
            if int(path.name.partition(".")[0], 16) < applied_index:
                path.unlink(missing_ok=True)
        await self._replace_wal_segments()

    async def defragment_database(self) -> None:
        """Replace the database file with a copy of its used pages.

        Before 3.4.38 and 3.5.23, a defragmentation that overlaps the installation of a leader's
        snapshot renames the old database over the new one, and etcd then fails at its next start.
        One therefore starts only on a current member. If the member may have fallen behind since,
        another follows, which copies the database that etcd has open back to its path.
        """
        while True:
            await self._wait_for_disk_space()
            first_index = await self._read_current_index()
            with contextlib.suppress(*CALL_ERRORS):
                await self._etcd.channel.send_request(messages.DefragmentRequest())
                if await self._read_current_index() - first_index < SNAPSHOT_CATCH_UP_ENTRY_COUNT:
                    logger.info("defragmented the database")
                    return
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _replace_wal_segments(self) -> None:
        """Return once etcd has deleted the present segments.

        It starts a new segment only when one is full, and deletes that after a later snapshot, so
        an idle log is padded with transactions that change nothing.
        """
        last_path = self._find_last_segment()
        while self._find_last_segment() == last_path:
            await self._append_padding(_PADDING_SIZE_BYTES)
        while last_path.exists():
            await self._append_padding(0)

    def _find_last_segment(self) -> Path:
        return max(self._directory.glob("wal/*.wal"))

    async def _append_padding(self, size_bytes: int) -> None:
        await self._etcd.send_request(build_raft_transaction(padding_size_bytes=size_bytes))
        await asyncio.sleep(_PADDING_INTERVAL_S)

    async def _wait_for_disk_space(self) -> None:
        """Before 3.4.35 and 3.5.17, etcd panics if a defragmentation fails."""
        while shutil.disk_usage(self._directory).free < 2 * (await self._read_status()).dbSizeInUse:
            logger.warning("the disk lacks the space to defragment the database")
            await asyncio.sleep(10 * _POLL_INTERVAL_S)

    async def _read_status(self) -> Any:
        return await self._etcd.send_request(messages.StatusRequest())

    async def _read_current_index(self) -> int:
        """Return the applied Raft index, after a linearizable read."""
        await self._etcd.send_request(messages.RangeRequest(key=RECORD_KEY, count_only=True))
        return int((await self._read_status()).raftAppliedIndex)

    async def _shrink_database(self, status: Any) -> None:
        """etcd reuses the pages that a trim frees, but only defragmentation shrinks the file."""
        used_size_bytes = status.dbSizeInUse
        min_free_size_bytes = max(_MIN_FREE_SIZE_BYTES, _MIN_FREE_TO_USED_RATIO * used_size_bytes)
        if used_size_bytes <= min(_MAX_COPY_SIZE_BYTES, status.dbSize - min_free_size_bytes):
            await self.defragment_database()

    async def _clear_space_alarm(self, status: Any) -> None:
        """Over its quota, etcd rejects writes until it is defragmented and the alarm is cleared."""
        max_size_bytes = _RECOVERY_QUOTA_FRACTION * self._config.quota_size_bytes
        if status.dbSizeInUse > max_size_bytes:
            # The pages that a trim freed count as used until the next database write, and an alarm
            # is the only harmless write that etcd still accepts.
            for action in ("ACTIVATE", "DEACTIVATE"):
                await self._change_space_alarm(action, _UNUSED_MEMBER_ID)
            return
        if status.dbSize > max_size_bytes:
            await self.defragment_database()
        # An alarm of a member that is down must not block the rest. One that is still over its
        # quota raises the alarm again.
        response = await self._etcd.send_request(messages.AlarmRequest(action="GET"))
        for alarm in response.alarms:
            if alarm.alarm == messages.NOSPACE:
                await self._change_space_alarm("DEACTIVATE", alarm.memberID)
        logger.info("cleared the space alarm", extra={"used_size_bytes": status.dbSizeInUse})

    async def _change_space_alarm(self, action: str, member_id: int) -> None:
        request = messages.AlarmRequest(action=action, memberID=member_id, alarm="NOSPACE")
        await self._etcd.send_request(request)
