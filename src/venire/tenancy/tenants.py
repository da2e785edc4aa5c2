"""Tenants, their settings and the hashes of their API keys, as the log stores them."""

import secrets
from datetime import datetime
from hashlib import sha256
from typing import Annotated, Final, TypeAlias

import msgspec
from msgspec import Meta, Struct

from venire.errors import VenireError
from venire.protocol.api import format_api_key
from venire.protocol.certificate import TenantId
from venire.protocol.encoding import Hash, Name, Uint
from venire.protocol.limits import MAX_SHARED_RECORD_SIZE_BYTES
from venire.protocol.messages import Message
from venire.protocol.requests import TENANT_ID_SIZE_BYTES
from venire.tenancy.keyring import Keyring

# A random secret of this size needs no slow password hash.
_SECRET_SIZE_BYTES: Final = 24


class TenantsError(VenireError):
    """The tenants, or a change to them, are invalid."""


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


class _TenantList(Message, frozen=True, tag="tenants/2"):
    tenants: list[Tenant]


def generate_api_key(tenant_id: bytes | None = None) -> str:
    """Return a key of the tenant `tenant_id`, or for None of a new tenant."""
    tenant_id = tenant_id or secrets.token_bytes(TENANT_ID_SIZE_BYTES)
    return format_api_key(tenant_id, secrets.token_bytes(_SECRET_SIZE_BYTES))


def hash_api_key(api_key: str) -> bytes:
    return sha256(api_key.encode(errors="replace")).digest()


def encrypt_tenants(tenants: list[Tenant], keyring: Keyring) -> bytes:
    """Return the `value` of a `ChangeTenants`."""
    value = keyring.encrypt_record(msgspec.msgpack.encode(_TenantList(tenants)))
    decrypt_tenants(value, keyring)  # msgspec checks constraints only when it decodes.
    if (size_bytes := len(value)) > MAX_SHARED_RECORD_SIZE_BYTES:
        raise TenantsError(
            f"the tenants have {size_bytes=}, expected at most {MAX_SHARED_RECORD_SIZE_BYTES}"
        )
    return value


def decrypt_tenants(value: bytes, keyring: Keyring) -> list[Tenant]:
    try:
        return msgspec.msgpack.decode(keyring.decrypt_record(value), type=_TenantList).tenants
    except (msgspec.DecodeError, UnicodeError) as error:
        raise TenantsError(f"invalid tenants: {error}") from error
