"""The network's tenants, which only entries with the operator's signature change."""

import logging
from pathlib import Path

import msgspec
from msgspec.structs import replace

from venire.errors import VenireError
from venire.feed.interface import RecordStore
from venire.feed.messages import TenantsProof
from venire.feed.records import SharedRecords
from venire.ledger.schema import TENANTS_RECORD_KEY, SharedRecord
from venire.protocol.api import StoredTenants
from venire.protocol.entries import ChangeTenants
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


def find_latest_row(first: SharedRecord | None, second: SharedRecord | None) -> SharedRecord | None:
    """Return `first` unless `second` has a later version."""
    return second if second and (first is None or second.version > first.version) else first


class TenantDirectory:
    """Holds the result of the latest `update`, so that a request costs one lookup."""

    def __init__(
        self,
        store: RecordStore,
        records: SharedRecords,
        keyring: Keyring,
        *,
        genesis: Genesis,
        tenants_path: Path | None,
    ) -> None:
        self._genesis = genesis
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
        # The latest row that a `TenantsProof` has proven.
        self._proven_row: SharedRecord | None = None

    def update(self) -> bool:
        """Return False if the store's tenants cannot be read, so that `tenants` is stale."""
        row = self._store.get_records().get(TENANTS_RECORD_KEY)
        trusted = find_latest_row(self._proven_row, self._store.get_trusted_tenants())
        # From version 4, a lease proves that there is no later row.
        if (
            self._store.get_epoch().policy.rules_version >= 4
            or find_latest_row(trusted, row) is trusted
        ):
            row = trusted
        source = row or self._list_published_files()
        if source == self._source:
            return True
        if isinstance(source, SharedRecord):
            if source is not trusted:
                return False  # An honest source sends the proof first.
            try:
                entry = msgspec.msgpack.decode(source.value, type=ChangeTenants)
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
