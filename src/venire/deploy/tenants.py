"""Signed changes to a running network's tenants. Each returns once every gateway applies it."""

import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec

from venire.client.errors import ConflictError
from venire.deploy.errors import DeploymentError
from venire.deploy.keyrings import load_checked_keyring, load_keyring
from venire.deploy.network import RemoteNetwork
from venire.deploy.operator import OperatorDirectory
from venire.errors import VenireError
from venire.feed.upgrades import NO_VOIDS_DETAIL, has_voids
from venire.protocol.api import parse_tenant_id
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import ChangeTenants
from venire.tenancy.keyring import Keyring, UnreadablePayloadError
from venire.tenancy.tenants import (
    ApiKeyRecord,
    Tenant,
    TenantsError,
    decrypt_tenants,
    encrypt_tenants,
    generate_api_key,
    hash_api_key,
)
from venire.tenancy.tenants_file import TenantsRecord, convert_tenants

Result = TypeVar("Result")

# An attempt fails only if a concurrent command succeeds.
_MAX_ATTEMPT_COUNT: Final = 32
_POLL_INTERVAL_S: Final = 0.5


class TenantAdministrator:
    def __init__(self, operator: OperatorDirectory, network: RemoteNetwork) -> None:
        self._operator = operator
        self._network = network
        self._secret_path = operator.gateway_secret_path
        self._had_files = network.genesis.policy.rules_version < 3

    def list_tenants(self) -> list[Tenant]:
        return self._decrypt_tenants(self._network.fetch_tenants(), load_keyring(self._secret_path))

    def create_api_key(
        self,
        tenant_name: str,
        *,
        requests_per_minute: int | None = None,
        lifetime_s: int | None = None,
        is_auditor: bool = False,
    ) -> str:
        """Return a new key, creating the tenant if needed. None keeps an existing rate limit."""

        def add_key(tenants: list[Tenant]) -> str:
            if all(tenant.name != tenant_name for tenant in tenants):
                tenants.append(Tenant(tenant_name, parse_tenant_id(generate_api_key()), []))
            tenant = _get_tenant(tenants, tenant_name)
            tenant.requests_per_minute = requests_per_minute or tenant.requests_per_minute
            api_key = generate_api_key(tenant.tenant_id)
            tenant.keys.append(_build_key_record(api_key, lifetime_s, is_auditor))
            return api_key

        return self._edit_tenants(add_key)[0]

    def create_tenants(self, names: list[str], *, requests_per_minute: int | None) -> list[str]:
        """Add new tenants in one change, and return a key of each."""
        api_keys = [generate_api_key() for _ in names]
        added = [
            Tenant(name, parse_tenant_id(key), [_build_key_record(key)], requests_per_minute)
            for name, key in zip(names, api_keys, strict=True)
        ]

        def add_tenants(tenants: list[Tenant]) -> None:
            if used_names := {tenant.name for tenant in tenants}.intersection(names):
                raise TenantsError(f"the network already has a tenant named {min(used_names)!r}")
            tenants += added

        self._edit_tenants(add_tenants)
        return api_keys

    def add_first_tenant(self, tenant_name: str, api_key: str) -> None:
        """Register a key that was generated before the network ran, if it never had a tenant."""
        if not self._had_files and self._network.fetch_tenants() is None:
            tenant = Tenant(tenant_name, parse_tenant_id(api_key), [_build_key_record(api_key)])
            self._store_tenants([tenant], None, self._load_checked_keyring())

    def revoke_api_key(self, key: str) -> None:
        """Revoke the key whose `key_id` or full text is `key`. Its tenant keeps its request IDs."""

        def remove_key(tenants: list[Tenant]) -> None:
            for tenant in tenants:
                for record in tenant.keys:
                    if key == record.key_id or hash_api_key(key) == record.key_hash:
                        return tenant.keys.remove(record)
            raise TenantsError("the network has no such API key or key ID")

        self._edit_tenants(remove_key)

    def update_tenant(self, tenant_name: str, **settings: Any) -> None:
        """Set the fields of `Tenant` that `settings` names."""

        def change_settings(tenants: list[Tenant]) -> None:
            for name, value in settings.items():
                setattr(_get_tenant(tenants, tenant_name), name, value)

        self._edit_tenants(change_settings)

    def erase_tenant(self, tenant_name: str) -> bool:
        """Return whether that covers every request: those of rules version 1 name no tenant.

        Gateways complete the erasure even if this call is interrupted.
        """
        network = self._network
        if not has_voids(network.fetch_latest_header()):
            raise DeploymentError(NO_VOIDS_DETAIL)

        def advance_cutoff(tenants: list[Tenant]) -> int:
            tenant = _get_tenant(tenants, tenant_name)
            time_ms = network.fetch_latest_header().time_ms
            tenant.erased_before_ms = max(tenant.erased_before_ms, time_ms + 1)
            return time_ms + 1

        # The second cutoff covers each request that precedes the first entry, which voids the rest.
        self._edit_tenants(advance_cutoff, waits_for_leases=False, voided_name=tenant_name)
        # The final wait for the leases is for a later round, so it covers these.
        cutoff_ms, tenants_round = self._edit_tenants(advance_cutoff, waits_for_leases=False)
        while True:
            reports = [item.sweep for item in network.fetch_progress() if item.sweep]
            if not reports:
                raise DeploymentError(
                    "no gateway with a ledger reports the erasure's progress; repeat the command"
                )
            complete_count = sum(item.covers_erasure(tenants_round, cutoff_ms) for item in reports)
            if 2 * complete_count > len(reports):
                break
            time.sleep(_POLL_INTERVAL_S)
        network.wait_out_leases(max(network.fetch_latest_header().round, tenants_round))
        return not network.has_version_1_requests()

    def import_files(self) -> list[Tenant] | None:
        """Move the gateways' tenants files into the log. Return None if nothing is left to move."""
        network = self._network
        if not self._had_files or network.fetch_tenants():
            return None
        policy = network.fetch_policy()
        # Decrypting the gateways' records checks the active generation.
        keyring = load_keyring(self._secret_path, policy.secret_generation)
        records = {item.name: item.file_record for item in network.fetch_stored_tenants()}
        if missing_names := [spec.name for spec in policy.gateways if spec.name not in records]:
            raise DeploymentError(
                f"no tenants from {', '.join(missing_names)}; repeat the command with every "
                "gateway's URL. Until then the gateways keep serving the tenants of their files."
            )
        file_tenants = []
        for spec in policy.gateways:
            try:
                data = keyring.decrypt_record(records[spec.name])
                file_tenants += msgspec.msgpack.decode(data, type=TenantsRecord).tenants
            except (VenireError, msgspec.DecodeError, UnicodeError) as error:
                raise DeploymentError(f"{spec.name} sent invalid tenants: {error}") from error
        self._store_tenants(tenants := convert_tenants(file_tenants), None, keyring)
        return tenants

    def reencrypt_tenants(self, wrong_secret_path: Path) -> list[Tenant]:
        """Repair tenants that were encrypted with the file `wrong_secret_path`."""
        keyring, previous = self._load_checked_keyring(), self._network.fetch_tenants()
        with suppress(DeploymentError):
            return self._decrypt_tenants(previous, keyring)
        tenants = self._decrypt_tenants(previous, load_keyring(wrong_secret_path))
        self._store_tenants(tenants, previous, keyring)
        return tenants

    def _edit_tenants(
        self,
        edit: Callable[[list[Tenant]], Result],
        *,
        waits_for_leases: bool = True,
        voided_name: str | None = None,
    ) -> tuple[Result, int]:
        """Return the result of `edit`, and the round that holds the change."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            previous = self._network.fetch_tenants()
            keyring = self._load_checked_keyring()
            tenants = self._decrypt_tenants(previous, keyring)
            result = edit(tenants)
            voided_keys = tuple(
                keyring.derive_tenant_key(item.tenant_id)
                for item in tenants
                if item.name == voided_name
            )
            with suppress(ConflictError):
                return result, self._store_tenants(
                    tenants,
                    previous,
                    keyring,
                    waits_for_leases=waits_for_leases,
                    voided_keys=voided_keys,
                )
        raise DeploymentError(f"other commands changed the tenants {_MAX_ATTEMPT_COUNT} times")

    def _store_tenants(
        self,
        tenants: list[Tenant],
        previous: ChangeTenants | None,
        keyring: Keyring,
        *,
        waits_for_leases: bool = True,
        voided_keys: tuple[bytes, ...] = (),
    ) -> int:
        # A gateway's file or a leaked operator key may have set a time that erases future requests.
        time_ms = self._network.fetch_latest_header().time_ms
        for tenant in tenants:
            tenant.erased_before_ms = min(tenant.erased_before_ms, time_ms + 1)
        entry = sign_tenants(
            encrypt_tenants(tenants, keyring),
            previous,
            network_id=self._network.network_id,
            operator_secret=self._operator.read_keys().operator_secret,
            voided_keys=voided_keys,
        )
        round_number = self._network.submit_tenants(entry)
        if waits_for_leases:
            self._network.wait_out_leases(round_number)
        return round_number

    def _decrypt_tenants(self, entry: ChangeTenants | None, keyring: Keyring) -> list[Tenant]:
        if entry is None and self._had_files:
            raise DeploymentError("the log holds no tenants yet; run `venire admin policy upgrade`")
        try:
            return decrypt_tenants(entry.value, keyring) if entry else []
        except UnreadablePayloadError as error:
            raise DeploymentError(
                "another secret encrypted the log's tenants. If the gateways serve, copy "
                f"gateway.secret from one to {self._secret_path}. Otherwise pass the file that "
                "encrypted them to `venire admin key reencrypt`."
            ) from error

    def _load_checked_keyring(self) -> Keyring:
        return load_checked_keyring(self._secret_path, self._network, self._network.fetch_policy())


def _get_tenant(tenants: list[Tenant], tenant_name: str) -> Tenant:
    for tenant in tenants:
        if tenant.name == tenant_name:
            return tenant
    raise TenantsError(f"the network has no tenant named {tenant_name!r}")


def _build_key_record(
    api_key: str, lifetime_s: int | None = None, is_auditor: bool = False
) -> ApiKeyRecord:
    key_hash, now = hash_api_key(api_key), datetime.now(UTC).replace(microsecond=0)
    expiry_time = None if lifetime_s is None else now + timedelta(seconds=lifetime_s)
    return ApiKeyRecord(key_hash[:6].hex(), key_hash, now, expiry_time, is_auditor)
