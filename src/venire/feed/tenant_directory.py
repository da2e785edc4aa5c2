"""The network's tenants, which only entries with the operator's signature change."""

import asyncio
import logging
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from venire.errors import VenireError
from venire.feed.calls import ReadLog
from venire.feed.interface import Operations, Store
from venire.feed.messages import TenantsProof
from venire.feed.records import SharedRecords
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord
from venire.protocol.api import StoredTenants
from venire.protocol.authorization import verify_entry_signatures
from venire.protocol.entries import ChangeTenants, PublicRound, hash_payload
from venire.protocol.errors import VerificationError
from venire.protocol.inclusion import has_valid_entry, is_signed_round
from venire.protocol.policy import Genesis
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import Tenant, decrypt_tenants
from venire.tenancy.tenants_file import (
    FileTenant,
    TenantsRecord,
    convert_tenants,
    merge_tenants,
    read_tenants_file,
)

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
        self.rate_limits: dict[bytes, int] = {}  # Of the tenants that have one, by ID.
        self._source: object = None
        self._unreadable_row: SharedRecord | None = None
        # The source's latest row that needs a proof, and the latest that a signed round holds.
        self._unproven_row: SharedRecord | None = None
        self._proven_row: SharedRecord | None = None

    def update(self) -> bool:
        """Return False if the store's tenants cannot be read, so that `tenants` is stale."""
        row = self._store.get_records().get(TENANTS_RECORD_KEY)
        if self._proven_row and (row is None or row.version <= self._proven_row.version):
            row = self._proven_row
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
        self.rate_limits = {
            item.tenant_id: limit for item in self.tenants if (limit := item.requests_per_minute)
        }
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

    def add_proof(self, proof: TenantsProof) -> None:
        """Accept no change that is earlier than that of `proof`, or raise VerificationError."""
        header, previous = proof.signed.header, proof.previous
        if self._proven_row and header.round <= self._proven_row.version:
            return
        # With an earlier header as `previous`, the entries of earlier rounds would pass as these.
        if not (
            is_signed_round(proof.signed, header.round, self._genesis)
            and header.previous_hash == previous.compute_hash()
            and has_valid_entry(proof.signed, proof.entry, previous=previous)
        ):
            raise VerificationError(
                f"signed round {header.round} has no such change of the tenants"
            )
        self._proven_row = SharedRecord(header.round, proof.entry.encode(), "")
        self._source = None

    async def prove_entries(self, operations: Operations) -> None:
        """Fetch the proof of a row from a source of 0.3.0, which sends none.

        An earlier operator key's signature would not do, because that key may have leaked.
        """
        while True:
            await asyncio.sleep(_PROOF_INTERVAL_S)
            row, self._unproven_row = self._unproven_row, None
            try:
                if row:
                    self.add_proof(await self._fetch_proof(row, operations))
            except (VenireError, msgspec.DecodeError, UnicodeError) as error:
                if row != self._unreadable_row:
                    logger.error("cannot verify the tenants", extra={"error": error})
                self._unreadable_row = row

    async def _fetch_proof(self, row: SharedRecord, operations: Operations) -> TenantsProof:
        async def fetch_round(round_number: int) -> PublicRound:
            query = ReadLog("rounds", round_number, round_number + 1, is_redacted=True)
            line = await operations.perform_operation(query, is_authenticated=True)
            return msgspec.json.decode(line, type=PublicRound)

        entry = msgspec.msgpack.decode(row.value, type=ChangeTenants)
        previous = await fetch_round(max(row.version - 1, 0))
        return TenantsProof(entry, await fetch_round(row.version), previous.header)

    def _is_authorized(self, entry: ChangeTenants) -> bool:
        """A ledger has checked the entry itself, but a light gateway has it from its source.

        The round in the source's row is unproven, so only `previous_hash` shows that it is later.
        """
        if self._proven_row and entry.previous_hash != hash_payload(self._proven_row.value):
            return False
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
