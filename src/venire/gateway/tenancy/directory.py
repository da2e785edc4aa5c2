"""The network's tenants, which only entries with the operator's signature change."""

import asyncio
import logging
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from venire.errors import VenireError
from venire.gateway.keyring import Keyring
from venire.gateway.messages import ReadLog
from venire.gateway.store.interface import Operations, Store
from venire.gateway.store.records import SharedRecords
from venire.gateway.tenancy.migration import (
    FileTenant,
    TenantsRecord,
    convert_tenants,
    merge_tenants,
    read_tenants_file,
)
from venire.gateway.tenants import Tenant, decrypt_tenants
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord
from venire.protocol.api import StoredTenants
from venire.protocol.authorization import verify_entry_signatures
from venire.protocol.entries import ChangeTenants, PublicRound
from venire.protocol.errors import VerificationError
from venire.protocol.inclusion import has_valid_entry, is_signed_round
from venire.protocol.policy import Genesis

logger = logging.getLogger(__name__)

_PROOF_INTERVAL_S: Final = 0.2


class TenantDirectory:
    """Holds the result of the latest `update`, so that a request costs one lookup."""

    def __init__(
        self,
        store: Store,
        records: SharedRecords,
        keyring: Keyring,
        *,
        genesis: Genesis,
        tenants_path: Path | None,
        has_ledger: bool,
    ) -> None:
        self._genesis = genesis
        self._has_ledger = has_ledger
        self._store = store
        self._records = records
        self._keyring = keyring
        self._had_files = genesis.policy.rules_version < 3
        self._file_tenants: list[FileTenant] = []
        if tenants_path and self._had_files and TENANTS_RECORD_KEY not in store.get_records():
            self._file_tenants = read_tenants_file(tenants_path)
        # That of the `ChangeTenants` which holds `tenants`, or 0.
        self.round = 0
        self.tenants: list[Tenant] = []
        # The latest change and its round, even if it cannot be decrypted: a repair must name it.
        self._entry: ChangeTenants | None = None
        self._entry_round = 0
        self._rate_limits: dict[bytes, int | None] = {}
        self._source: object = None
        self._unreadable_row: SharedRecord | None = None
        # The latest row that lacks the present operator key's signature, and one that the log has.
        self._unproven_row: SharedRecord | None = None
        self._proven_row: SharedRecord | None = None

    def get_rate_limit(self, tenant_id: bytes) -> int | None:
        return self._rate_limits.get(tenant_id)

    def update(self) -> bool:
        """Return False if the store's tenants cannot be read, so that `tenants` is stale."""
        row = self._store.get_records().get(TENANTS_RECORD_KEY)
        source = row or self._list_published_files()
        if source == self._source:
            return True
        if isinstance(source, SharedRecord):
            try:
                entry = msgspec.msgpack.decode(source.value, type=ChangeTenants)
                if not (source == self._proven_row or self._is_authorized(entry)):
                    self._unproven_row = source
                    return False
                self._entry_round, self._entry = source.version, entry
                self.tenants = decrypt_tenants(entry.value, self._keyring)
            except (VenireError, msgspec.DecodeError, UnicodeError) as error:
                if source != self._unreadable_row:
                    logger.error("cannot read the tenants", extra={"error": error})
                self._unreadable_row = source
                return False
            self.round = source.version
        else:
            self.round, self._entry_round, self._entry = 0, 0, None
            self.tenants = convert_tenants(self._merge_files(source))
        self._source = source
        self._rate_limits = {item.tenant_id: item.requests_per_minute for item in self.tenants}
        return True

    def describe_tenants(self) -> StoredTenants:
        self._store.lease.require_validity()
        self.update()
        file_record = b""
        if self._entry is None:
            tenants = self._merge_files(self._list_published_files())
            file_record = self._keyring.encrypt_record(
                msgspec.msgpack.encode(TenantsRecord(self._store.name, tenants))
            )
        fingerprints = list(self._keyring.fingerprints.values())
        return StoredTenants(
            self._store.name, self._entry_round, self._entry, file_record, fingerprints
        )

    async def prove_entries(self, operations: Operations) -> None:
        """Accept an entry of an earlier operator key once a signed round shows that it was valid.

        That key's signature would not do: no policy lists the key, and it may have leaked.
        """
        while True:
            await asyncio.sleep(_PROOF_INTERVAL_S)
            row, self._unproven_row = self._unproven_row, None
            try:
                if row:
                    await self._verify_inclusion(row, operations)
                    self._proven_row = row
            except (VenireError, msgspec.DecodeError, UnicodeError) as error:
                if row != self._unreadable_row:
                    logger.error("cannot verify the tenants", extra={"error": error})
                self._unreadable_row = row

    async def _verify_inclusion(self, row: SharedRecord, operations: Operations) -> None:
        async def fetch_round(round_number: int) -> PublicRound:
            query = ReadLog("rounds", round_number, round_number + 1, is_redacted=True)
            line = await operations.perform_operation(query, is_authenticated=True)
            signed = msgspec.json.decode(line, type=PublicRound)
            if not is_signed_round(signed, round_number, self._genesis):
                raise VerificationError(f"the source sent an invalid round {round_number}")
            return signed

        entry = msgspec.msgpack.decode(row.value, type=ChangeTenants)
        previous = await fetch_round(max(row.version - 1, 0))
        if not has_valid_entry(await fetch_round(row.version), entry, previous=previous.header):
            raise VerificationError("the source sent tenants without the operator's signature")

    def _is_authorized(self, entry: ChangeTenants) -> bool:
        """A ledger has checked the entry itself, but a light gateway has it from its source."""
        operator_key = self._store.get_epoch().policy.operator_key or self._genesis.operator_key
        network_id = self._genesis.compute_network_id()
        return self._has_ledger or verify_entry_signatures(entry, network_id, operator_key)

    def _list_published_files(self) -> list[tuple[TenantsRecord, bool]]:
        """Return each record, and whether the policy lists the gateway that wrote it."""
        policy = self._store.get_epoch().policy
        return [
            (stored.value, policy.has_gateway(stored.gateway))
            for stored in (self._records.iterate_values() if self._had_files else ())
            if isinstance(stored.value, TenantsRecord)
        ]

    def _merge_files(self, records: list[tuple[TenantsRecord, bool]]) -> list[FileTenant]:
        # A retired gateway's revocations stay, because its file may have been the only one edited.
        published = (
            tenant if is_listed else replace(tenant, keys=[], erased_before_ms=0)
            for record, is_listed in records
            for tenant in record.tenants
        )
        return merge_tenants([*self._file_tenants, *published])
