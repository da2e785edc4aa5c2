"""Resolves API keys to tenants."""

import base64
import math
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import Final, NamedTuple

from venire.clock import read_boot_time_ms
from venire.feed.lease import NO_LEASE_DETAIL
from venire.gateway.frontend.problems import HttpError
from venire.tenancy.tenants import Tenant, hash_api_key


class Identity(NamedTuple):
    tenant: Tenant
    is_auditor: bool = False
    error: HttpError | None = None  # Why the caller is anonymous.


_ANONYMOUS_TENANT: Final = Tenant("anonymous", b"", [])


class Authenticator:
    def __init__(self, tenants: Iterable[Tenant]) -> None:
        self.lease_end_ms = self.log_time_offset_ms = -math.inf
        self._keys = {key.key_hash: (tenant, key) for tenant in tenants for key in tenant.keys}

    def identify_caller(self, authorization: str) -> Identity:
        """Accept the key as a Bearer token or as the password of Basic authentication."""
        if authorization and read_boot_time_ms() >= self.lease_end_ms:
            return Identity(_ANONYMOUS_TENANT, error=HttpError(503, NO_LEASE_DETAIL))
        scheme, _, credentials = authorization.partition(" ")
        api_key = ""
        if scheme.lower() == "bearer":
            api_key = credentials.strip()
        elif scheme.lower() == "basic":
            with suppress(ValueError):
                api_key = base64.b64decode(credentials).decode().partition(":")[2]
        error = "the Authorization header must be 'Bearer <valid API key>'"
        if match := self._keys.get(hash_api_key(api_key)):
            tenant, key = match
            if key.expiry_time is None or self._read_time_s() < key.expiry_time.timestamp():
                return Identity(tenant, key.is_auditor)
            error = f"the API key expired at {key.expiry_time.isoformat()}"
        return Identity(_ANONYMOUS_TENANT, error=HttpError(401, error))

    def _read_time_s(self) -> float:
        """The wall clock or log time may be late, so the later one counts."""
        return max(time.time(), (read_boot_time_ms() + self.log_time_offset_ms) / 1000)
