"""The tenants file: each tenant's ID, rate limit and API key hashes."""

import fcntl
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from hashlib import sha256
from pathlib import Path
from typing import Annotated, Final, Literal

import msgspec
from msgspec import Meta, Struct

from venire.errors import VenireError
from venire.files import write_file_atomically
from venire.protocol.api import format_api_key
from venire.protocol.certificate import TenantId
from venire.protocol.encoding import Hash, Name
from venire.protocol.requests import TENANT_ID_SIZE_BYTES

# A random secret of this size needs no slow password hash.
_SECRET_SIZE_BYTES: Final = 24


class TenantsError(VenireError):
    """The tenants file, or a change to it, is invalid."""


class ApiKeyRecord(Struct, frozen=True, forbid_unknown_fields=True):
    key_id: str
    key_hash: Hash
    creation_time: datetime


class Tenant(Struct, omit_defaults=True, forbid_unknown_fields=True):
    name: Name
    tenant_id: TenantId
    keys: list[ApiKeyRecord]
    # At each gateway. None is unlimited.
    requests_per_minute: Annotated[int, Meta(ge=1)] | None = None
    # A name, or an ID in hex. None is the first model of the policy.
    default_model: str | None = None


class _TenantsFile(Struct, forbid_unknown_fields=True):
    version: Literal[1]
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


def create_api_key(
    tenants_path: Path, tenant_name: str, *, requests_per_minute: int | None = None
) -> str:
    """Return a new key, creating the tenant if needed. None keeps an existing rate limit."""
    with _edit_tenants(tenants_path) as tenants:
        tenant = _find_tenant(tenants, tenant_name)
        if tenant is None:
            tenant = Tenant(tenant_name, secrets.token_bytes(TENANT_ID_SIZE_BYTES), [])
            tenants.append(tenant)
        if requests_per_minute is not None:
            tenant.requests_per_minute = requests_per_minute
        api_key = format_api_key(tenant.tenant_id, secrets.token_bytes(_SECRET_SIZE_BYTES))
        key_hash, now = hash_api_key(api_key), datetime.now(UTC).replace(microsecond=0)
        tenant.keys.append(ApiKeyRecord(key_hash[:6].hex(), key_hash, now))
    return api_key


def revoke_api_key(tenants_path: Path, key: str) -> None:
    """Remove the key whose `key_id` or full text is `key`. Its tenant keeps its request IDs."""
    with _edit_tenants(tenants_path) as tenants:
        for tenant in tenants:
            for record in tenant.keys:
                if key == record.key_id or hash_api_key(key) == record.key_hash:
                    tenant.keys.remove(record)
                    return
        raise TenantsError(f"{tenants_path} has no such API key or key ID")


def set_rate_limit(tenants_path: Path, tenant_name: str, requests_per_minute: int | None) -> None:
    with _edit_tenants(tenants_path) as tenants:
        tenant = _find_tenant(tenants, tenant_name)
        if tenant is None:
            raise TenantsError(f"{tenants_path} has no tenant named {tenant_name!r}")
        tenant.requests_per_minute = requests_per_minute


def _find_tenant(tenants: list[Tenant], tenant_name: str) -> Tenant | None:
    return next((tenant for tenant in tenants if tenant.name == tenant_name), None)


@contextmanager
def _edit_tenants(tenants_path: Path) -> Iterator[list[Tenant]]:
    tenants_path.parent.mkdir(parents=True, exist_ok=True)
    with tenants_path.with_name(f".{tenants_path.name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        tenants = list_tenants(tenants_path)
        yield tenants
        data = msgspec.json.format(msgspec.json.encode(_TenantsFile(1, tenants)))
        decode_tenants(data)  # msgspec checks constraints only when it decodes.
        write_file_atomically(tenants_path, data + b"\n")
