"""Resolves API keys to tenants."""

import base64
from collections.abc import Iterable
from contextlib import suppress
from typing import Final

from venire.gateway.tenants import Tenant, hash_api_key

ANONYMOUS_TENANT: Final = Tenant("anonymous", b"", [])


class Authenticator:
    def __init__(self, tenants: Iterable[Tenant]) -> None:
        self._tenants = {record.key_hash: tenant for tenant in tenants for record in tenant.keys}

    def find_tenant(self, authorization: str) -> Tenant:
        """Accept the key as a Bearer token or as the password of Basic authentication."""
        scheme, _, credentials = authorization.partition(" ")
        api_key = ""
        if scheme.lower() == "bearer":
            api_key = credentials.strip()
        elif scheme.lower() == "basic":
            with suppress(ValueError):
                api_key = base64.b64decode(credentials).decode().partition(":")[2]
        return self._tenants.get(hash_api_key(api_key), ANONYMOUS_TENANT)
