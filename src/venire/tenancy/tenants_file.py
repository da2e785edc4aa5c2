"""Reads the tenants of releases up to 0.2.0, which apply until the log has a `ChangeTenants`.

Each gateway had a file, and under rules version 2 published it as a shared record.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Final, Literal

import msgspec
from msgspec import Struct

from venire.protocol.encoding import Hash, Uint
from venire.protocol.messages import Message
from venire.tenancy.tenants import Tenant, TenantsError

_SETTING_NAMES: Final = ("requests_per_minute", "default_model", "retention_ms")


class FileTenant(Tenant):
    revoked_key_hashes: list[Hash] = []  # noqa: RUF012 (msgspec copies the default)
    # By name of each setting that has been changed: the Unix time of the change.
    change_times_ms: dict[str, Uint] = {}  # noqa: RUF012


class TenantsRecord(Message, frozen=True, tag="tenants/1"):
    gateway: str
    tenants: list[FileTenant]


class _TenantsFile(Struct, forbid_unknown_fields=True):
    version: Literal[1, 2]
    tenants: list[FileTenant]


def read_tenants_file(path: Path) -> list[FileTenant]:
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=_TenantsFile).tenants
    except FileNotFoundError:
        return []
    except (msgspec.DecodeError, UnicodeError) as error:
        raise TenantsError(f"invalid tenants file {path}: {error}") from error


def merge_tenants(tenants: Iterable[FileTenant]) -> list[FileTenant]:
    """A key is valid if one copy lists it and none revokes it. A setting has its latest value."""
    copies: defaultdict[bytes, list[FileTenant]] = defaultdict(list)
    for tenant in tenants:
        copies[tenant.tenant_id].append(tenant)
    return [_merge_copies(copies[tenant_id]) for tenant_id in sorted(copies)]


def convert_tenants(file_tenants: Iterable[FileTenant]) -> list[Tenant]:
    """Two files can give one name to different tenants, whose IDs then extend that name."""
    merged = merge_tenants(file_tenants)
    name_counts = Counter(tenant.name for tenant in merged)
    return [
        Tenant(
            item.name
            if name_counts[item.name] == 1
            else f"{item.name:.54}-{item.tenant_id.hex():.8}",
            item.tenant_id,
            item.keys,
            **{name: getattr(item, name) for name in _SETTING_NAMES},
            erased_before_ms=item.erased_before_ms,
        )
        for item in merged
    ]


def _merge_copies(copies: list[FileTenant]) -> FileTenant:
    revoked = {key_hash for copy in copies for key_hash in copy.revoked_key_hashes}
    records = sorted({record for copy in copies for record in copy.keys}, key=repr)
    keys = {record.key_hash: record for record in records if record.key_hash not in revoked}
    merged = FileTenant(min(copy.name for copy in copies), copies[0].tenant_id, [*keys.values()])
    merged.revoked_key_hashes = sorted(revoked)
    for name in _SETTING_NAMES:
        changes = [(copy.change_times_ms.get(name, 0), getattr(copy, name)) for copy in copies]
        merged.change_times_ms[name], value = max(changes, key=lambda change: change[0])
        setattr(merged, name, value)
    merged.erased_before_ms = max(copy.erased_before_ms for copy in copies)
    return merged
