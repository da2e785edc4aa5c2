"""The tenants file: each tenant's ID, settings and API key hashes."""

import fcntl
import secrets
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from hashlib import sha256
from pathlib import Path
from typing import Annotated, Final, Literal, TypeAlias

import msgspec
from msgspec import Meta, Struct

from venire.errors import VenireError
from venire.files import write_file_atomically
from venire.protocol.api import format_api_key
from venire.protocol.certificate import TenantId
from venire.protocol.encoding import Hash, Name, Uint
from venire.protocol.limits import MAX_SHARED_RECORD_SIZE_BYTES
from venire.protocol.requests import TENANT_ID_SIZE_BYTES

# A random secret of this size needs no slow password hash.
_SECRET_SIZE_BYTES: Final = 24
_SETTING_NAMES: Final = ("requests_per_minute", "default_model", "retention_ms", "erased_before_ms")
# A gateway publishes its file as one shared record. This is about 2,500 tenants with one key each.
_MAX_ENCODED_SIZE_BYTES: Final = MAX_SHARED_RECORD_SIZE_BYTES * 3 // 4


class TenantsError(VenireError):
    """The tenants file, or a change to it, is invalid."""


_AwareTime: TypeAlias = Annotated[datetime, Meta(tz=True)]


class ApiKeyRecord(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    key_id: str
    key_hash: Hash
    creation_time: datetime
    expiry_time: _AwareTime | None = None
    # An auditor reads the public log with its request keys, and every tenant's usage.
    is_auditor: bool = False


class Tenant(Struct, omit_defaults=True, forbid_unknown_fields=True):
    name: Name
    tenant_id: TenantId
    keys: list[ApiKeyRecord]
    # New requests at all gateways together. None is unlimited.
    requests_per_minute: Annotated[int, Meta(ge=1, lt=2**53)] | None = None
    # A name, or an ID in hex. None is the first model of the policy.
    default_model: str | None = None
    # Requests are erased this long after they were bound. None keeps them.
    retention_ms: Uint | None = None
    # Requests that were bound before this log time are erased.
    erased_before_ms: Uint = 0
    revoked_key_hashes: list[Hash] = []
    # By name of each of _SETTING_NAMES that has been changed: the Unix time of the change.
    change_times_ms: dict[str, Uint] = {}


class _TenantsFile(Struct, forbid_unknown_fields=True):
    version: Literal[1, 2]
    tenants: list[Tenant]

    def __post_init__(self) -> None:
        for field_name in ("name", "tenant_id"):
            if len({getattr(tenant, field_name) for tenant in self.tenants}) != len(self.tenants):
                raise ValueError(f"two tenants have the same {field_name}")


def hash_api_key(api_key: str) -> bytes:
    return sha256(api_key.encode(errors="replace")).digest()


def decode_tenants(data: bytes) -> list[Tenant]:
    try:
        return msgspec.json.decode(data.decode("utf-8-sig"), type=_TenantsFile).tenants
    except (msgspec.DecodeError, UnicodeError) as error:
        raise TenantsError(f"invalid tenants file: {error}") from error


def list_tenants(tenants_path: Path) -> list[Tenant]:
    return decode_tenants(tenants_path.read_bytes()) if tenants_path.exists() else []


def merge_tenants(tenants: Iterable[Tenant]) -> list[Tenant]:
    """Combine the copies of each tenant.

    A key is valid if one copy lists it and none revokes it. Each setting has its latest value,
    and at equal times that of the first copy.
    """
    copies: defaultdict[bytes, list[Tenant]] = defaultdict(list)
    for tenant in tenants:
        copies[tenant.tenant_id].append(tenant)
    return [_merge_copies(copies[tenant_id]) for tenant_id in sorted(copies)]


def create_api_key(
    tenants_path: Path,
    tenant_name: str,
    *,
    requests_per_minute: int | None = None,
    lifetime_s: int | None = None,
    is_auditor: bool = False,
) -> str:
    """Return a new key, creating the tenant if needed. None keeps an existing rate limit."""
    with _edit_tenants(tenants_path) as tenants:
        tenant = _find_tenant(tenants, tenant_name)
        if tenant is None:
            tenant = Tenant(tenant_name, secrets.token_bytes(TENANT_ID_SIZE_BYTES), [])
            tenants.append(tenant)
        if requests_per_minute is not None:
            _change_settings(tenant, {"requests_per_minute": requests_per_minute})
        api_key = format_api_key(tenant.tenant_id, secrets.token_bytes(_SECRET_SIZE_BYTES))
        key_hash, now = hash_api_key(api_key), datetime.now(UTC).replace(microsecond=0)
        expiry_time = None if lifetime_s is None else now + timedelta(seconds=lifetime_s)
        tenant.keys.append(ApiKeyRecord(key_hash[:6].hex(), key_hash, now, expiry_time, is_auditor))
    return api_key


def revoke_api_key(tenants_path: Path, key: str) -> None:
    """Revoke the key whose `key_id` or full text is `key`. Its tenant keeps its request IDs."""
    with _edit_tenants(tenants_path) as tenants:
        for tenant in tenants:
            for record in tenant.keys:
                if key == record.key_id or hash_api_key(key) == record.key_hash:
                    tenant.keys.remove(record)
                    tenant.revoked_key_hashes.append(record.key_hash)
                    return
        raise TenantsError(f"{tenants_path} has no such API key or key ID")


def update_tenant(tenants_path: Path, tenant_name: str, **settings: int | str | None) -> Tenant:
    """Set the fields of `Tenant` that `settings` names, and return the tenant."""
    with _edit_tenants(tenants_path) as tenants:
        tenant = _find_tenant(tenants, tenant_name)
        if tenant is None:
            raise TenantsError(f"{tenants_path} has no tenant named {tenant_name!r}")
        _change_settings(tenant, settings)
    return tenant


def _change_settings(tenant: Tenant, settings: Mapping[str, int | str | None]) -> None:
    for name, value in settings.items():
        if name not in _SETTING_NAMES:
            raise ValueError(f"{name=} must be one of {_SETTING_NAMES}")
        setattr(tenant, name, value)
        previous_time_ms = tenant.change_times_ms.get(name, 0)
        tenant.change_times_ms[name] = max(time.time_ns() // 1_000_000, previous_time_ms + 1)


def _merge_copies(copies: list[Tenant]) -> Tenant:
    revoked = {key_hash for copy in copies for key_hash in copy.revoked_key_hashes}
    records = sorted({record for copy in copies for record in copy.keys}, key=repr)
    keys = {record.key_hash: record for record in records if record.key_hash not in revoked}
    merged = Tenant(min(copy.name for copy in copies), copies[0].tenant_id, list(keys.values()))
    merged.revoked_key_hashes = sorted(revoked)
    for name in _SETTING_NAMES:
        changes = [(copy.change_times_ms.get(name, 0), getattr(copy, name)) for copy in copies]
        time_ms, value = max(changes, key=lambda change: change[0])
        setattr(merged, name, value)
        if time_ms:
            merged.change_times_ms[name] = time_ms
    merged.erased_before_ms = max(copy.erased_before_ms for copy in copies)
    return merged


def _find_tenant(tenants: list[Tenant], tenant_name: str) -> Tenant | None:
    return next((tenant for tenant in tenants if tenant.name == tenant_name), None)


@contextmanager
def _edit_tenants(tenants_path: Path) -> Iterator[list[Tenant]]:
    tenants_path.parent.mkdir(parents=True, exist_ok=True)
    with tenants_path.with_name(f".{tenants_path.name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        tenants = list_tenants(tenants_path)
        yield tenants
        data = msgspec.json.format(msgspec.json.encode(_TenantsFile(2, tenants)))
        decode_tenants(data)  # msgspec checks constraints only when it decodes.
        if (size_bytes := len(msgspec.msgpack.encode(tenants))) > _MAX_ENCODED_SIZE_BYTES:
            raise TenantsError(
                f"the tenants have {size_bytes=}, expected at most {_MAX_ENCODED_SIZE_BYTES}"
            )
        write_file_atomically(tenants_path, data + b"\n")
