"""Appends the entries that make every replica erase requests."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from itertools import filterfalse, islice
from typing import Final

from venire.archive.erasure.tenant_index import TenantIndex
from venire.archive.erasure.tenant_sweep import PAYLOADS_PER_STEP, TenantSweep
from venire.archive.follower import Follower
from venire.archive.usage import UsageMeter
from venire.feed.errors import UnavailableError, UnknownRequestError
from venire.feed.tenant_directory import TenantDirectory
from venire.ledger.ledger import Ledger
from venire.log.interface import MAX_RECORD_SIZE_BYTES, RecordTooLargeError
from venire.protocol.api import SweepProgress
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.entries import (
    Accept,
    Entry,
    Erase,
    ErasureTarget,
    Reseal,
    Settle,
    Void,
    encode_record,
    hash_payload,
)
from venire.protocol.limits import MAX_BATCH_SIZE
from venire.protocol.payloads import encode_mask, hash_items
from venire.runtime import run_together, split_chunks
from venire.tenancy.keyring import Keyring, UnreadablePayloadError

logger = logging.getLogger(__name__)

_SWEEP_INTERVAL_S: Final = 2.0
# Every gateway sweeps. Each waits this long per live gateway before it, and appends what is left.
# Once something was left, it leads, and waits no more until every backlog is erased.
_DELAY_PER_GATEWAY_S: Final = 3.0
_RESEALS_PER_STEP: Final = 16
# How long the erasure of one request lets others join its group.
_GROUP_DELAY_S: Final = 0.005


def build_reseal(
    ledger: Ledger, keyring: Keyring, position: int, *, gateway: str
) -> tuple[Reseal, bytes]:
    """Encrypt the single ciphertext at `position` item by item, with the dropped items empty."""
    entry, old_payload = ledger.tables.entries[position].entry, ledger.tables.payloads[position]
    assert isinstance(entry, Accept | Settle)
    mask, indices = ledger.erasures.get_dropped_mask(position), range(len(entry.request_keys))

    def read_items(read_item: Callable[[int], bytes]) -> list[bytes]:
        return [b"" if mask >> index & 1 else read_item(index) for index in indices]

    if isinstance(entry, Accept):
        texts = read_items(keyring.open_inputs(old_payload).read_text)
        payload = keyring.encrypt_inputs((), texts)
    else:
        outputs = keyring.open_outputs(old_payload, entry.request_keys)
        payload = keyring.itemize_outputs(outputs.leaves, read_items(outputs.read_output))
    reseal = Reseal(
        gateway=gateway,
        position=position,
        payload_hash=hash_payload(payload),
        items_hash=hash_items(payload),
    )
    # The writer of `old_payload` may have compressed its texts better than this gateway does.
    if (size_bytes := len(encode_record(reseal, payload))) > MAX_RECORD_SIZE_BYTES:
        raise RecordTooLargeError(size_bytes=size_bytes)
    return reseal, payload


class Eraser:
    def __init__(self, follower: Follower, keyring: Keyring, usage: UsageMeter) -> None:
        self._follower = follower
        self._usage = usage
        self._ledger = follower.ledger
        self._keyring = keyring
        self._tenant_index = TenantIndex(follower.ledger, keyring)
        self.progress = SweepProgress(0, 0)
        # A hostile gateway can append any number, so each is tried only once.
        self._unreadable_positions: set[int] = set()
        # The task that erases the next group of single requests, and their masks by position.
        self._group: asyncio.Task[None] | None = None
        self._group_masks: defaultdict[int, int] = defaultdict(int)
        # Likewise for the next group of unbound keys.
        self._void_task: asyncio.Task[None] | None = None
        self._voided_keys: list[bytes] = []

    async def void_key(self, request_key: bytes) -> None:
        """Return once any admitted request with `request_key` is erased whenever it is bound."""
        if self._void_task is None:
            self._void_task = asyncio.create_task(self._void_group())
        self._voided_keys.append(request_key)
        await asyncio.shield(self._void_task)

    async def _void_group(self) -> None:
        await asyncio.sleep(_GROUP_DELAY_S)
        keys, self._voided_keys, self._void_task = self._voided_keys, [], None
        chunks, name = split_chunks(keys, MAX_BATCH_SIZE), self._follower.name
        nonce = self._keyring.generate_bytes(HASH_SIZE_BYTES)
        await self._append_entries(
            [(Void(gateway=name, nonce=nonce, request_keys=tuple(chunk)), b"") for chunk in chunks]
        )
        # Otherwise the void could erase a request that is submitted after the response.
        await self._follower.wait_for_gateways(self._follower.signed_header.round)

    async def erase_request(self, request_key: bytes) -> None:
        """Return once a signed round has erased the request, and no gateway can still serve it."""
        state = self._ledger.requests.get_state(request_key)
        if state is None:
            raise UnknownRequestError("no request has been acknowledged under this ID")
        self._usage.require_erasable_payloads([state.accept_position])
        if self._group is None:
            self._group = asyncio.create_task(self._erase_group())
        self._group_masks[state.accept_position] |= 1 << state.accept_index
        await asyncio.shield(self._group)

    async def _erase_group(self) -> None:
        """Concurrent erasures share their entries and their wait for the leases."""
        await asyncio.sleep(_GROUP_DELAY_S)
        masks, self._group = sorted(self._group_masks.items()), None
        self._group_masks.clear()
        for chunk in split_chunks(self._select_targets(masks), PAYLOADS_PER_STEP):
            await self._erase_targets(tuple(chunk))
        await self._follower.wait_out_leases()

    async def _wait_for_sweep(self) -> None:
        while True:
            await asyncio.sleep(_SWEEP_INTERVAL_S)
            if self._follower.can_write() and not self._follower.is_backfilling():
                return

    async def _wait_for_preceding_gateways(self) -> None:
        rank = sum(name < self._follower.name for name in self._follower.get_gateway_statuses())
        await asyncio.sleep(rank * _DELAY_PER_GATEWAY_S)

    async def erase_expired_requests(self, directory: TenantDirectory) -> None:
        """Erase what is older than each tenant's `retention_ms` or `erased_before_ms`."""
        await run_together(self._tenant_index.run(self._follower), self._run_sweeps(directory))

    async def _run_sweeps(self, directory: TenantDirectory) -> None:
        while True:
            await self._wait_for_sweep()
            is_leading, has_remainder = False, True
            with suppress(UnavailableError):
                while has_remainder and self._follower.can_write():
                    round_number, round_ages = directory.round, self._follower.round_ages
                    sweep = TenantSweep(
                        self._ledger, directory.tenants, round_ages, self._tenant_index
                    )
                    is_leading = await self._run_sweep(sweep, directory, is_leading=is_leading)
                    self.progress = SweepProgress(round_number, sweep.find_incomplete_cutoff_ms())
                    has_remainder = sweep.has_remainder

    async def _run_sweep(
        self, sweep: TenantSweep, directory: TenantDirectory, *, is_leading: bool
    ) -> bool:
        """Return whether this gateway leads."""
        async for masks in sweep.scan_masks(self._keyring):
            if not is_leading and self._select_targets(masks):
                await self._wait_for_preceding_gateways()
            if targets := self._select_targets(masks):
                is_leading = True
                await self._usage.wait_for_erasable_payloads(
                    [target.accept_position for target in targets]
                )
                # The operator may have extended a retention period in the meantime.
                self._follower.lease.require_validity()
                if not directory.update() or not sweep.has_same_settings(directory.tenants):
                    raise UnavailableError("a tenant's settings changed during a sweep")
                await self._erase_targets(targets)
        await sweep.store_cursors()
        return is_leading

    def _select_targets(self, masks: Iterable[tuple[int, int]]) -> tuple[ErasureTarget, ...]:
        return tuple(
            ErasureTarget(position, encode_mask(remaining_mask))
            for position, mask in masks
            if mask and (remaining_mask := mask & ~self._ledger.get_erased_mask(position))
        )

    async def _erase_targets(self, targets: tuple[ErasureTarget, ...]) -> None:
        nonce = self._keyring.generate_bytes(HASH_SIZE_BYTES)
        await self._append_entries(
            [(Erase(gateway=self._follower.name, nonce=nonce, targets=targets), b"")]
        )

    async def _append_entries(self, records: Sequence[tuple[Entry, bytes]]) -> None:
        follower = self._follower
        if not all(await asyncio.gather(*(follower.append_entry(*record) for record in records))):
            raise UnavailableError("the log did not confirm the erasure")
        await follower.wait_for_barrier()
        if not follower.get_epoch().policy.has_gateway(follower.name):
            raise UnavailableError(f"the policy does not list {follower.name}, so it cannot erase")

    async def reseal_payloads(self) -> None:
        while True:
            await self._wait_for_sweep()
            start, is_leading = self._ledger.get_pruned_position() + 1, False
            with suppress(UnavailableError):
                while positions := self._list_due_reseals(start):
                    if not is_leading:
                        await self._wait_for_preceding_gateways()
                    if records := self._build_reseals(positions):
                        is_leading = True
                        await self._append_entries(records)
                    start = positions[-1] + 1

    def _list_due_reseals(self, start: int) -> list[int]:
        rows = self._ledger.tables.due_reseals.scan(range(start, self._ledger.position + 1))
        positions = (int.from_bytes(key) for key, _ in rows)
        remaining = filterfalse(self._unreadable_positions.__contains__, positions)
        return list(islice(remaining, _RESEALS_PER_STEP))

    def _build_reseals(self, positions: Iterable[int]) -> list[tuple[Reseal, bytes]]:
        ledger, records = self._ledger, []
        for position in positions:
            if ledger.tables.due_reseals.get(position):
                try:
                    records.append(
                        build_reseal(ledger, self._keyring, position, gateway=self._follower.name)
                    )
                except (UnreadablePayloadError, RecordTooLargeError) as error:
                    self._unreadable_positions.add(position)
                    logger.error("cannot reseal", extra={"position": position, "error": error})
        return records
