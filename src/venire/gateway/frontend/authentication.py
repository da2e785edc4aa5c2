"""Resolves API keys to tenants, from a tenants file that may change at any time."""

import base64
import logging
from contextlib import suppress
from pathlib import Path
from typing import Final

from venire.gateway.frontend.budgets import RateLimit
from venire.gateway.tenants import TenantsError, hash_api_key, list_tenants

logger = logging.getLogger(__name__)

# A client may poll each request that it submits this many times.
_READS_PER_SUBMISSION: Final = 10


class Account:
    def __init__(self, tenant_id: bytes, requests_per_minute: int | None) -> None:
        self.tenant_id = tenant_id
        self.submission_limit = RateLimit(requests_per_minute)
        self.read_limit = RateLimit(
            requests_per_minute and requests_per_minute * _READS_PER_SUBMISSION
        )


ANONYMOUS_ACCOUNT: Final = Account(b"", None)


class Authenticator:
    def __init__(self, tenants_path: Path) -> None:
        self._tenants_path = tenants_path
        self._accounts: dict[bytes, Account] = {}  # By key hash.
        self._file_version = self._read_file_version()
        self._load_accounts()

    def find_account(self, authorization: str) -> Account:
        """Accept the key as a Bearer token or as the password of Basic authentication."""
        scheme, _, credentials = authorization.partition(" ")
        api_key = ""
        if scheme.lower() == "bearer":
            api_key = credentials.strip()
        elif scheme.lower() == "basic":
            with suppress(ValueError):
                api_key = base64.b64decode(credentials).decode().partition(":")[2]
        return self._accounts.get(hash_api_key(api_key), ANONYMOUS_ACCOUNT)

    def reload_accounts(self) -> None:
        try:
            if (file_version := self._read_file_version()) != self._file_version:
                self._file_version = file_version
                self._load_accounts()
        except (OSError, TenantsError) as error:
            logger.error("keeping the previous API keys", extra={"error": error})

    def _read_file_version(self) -> tuple[int, int, int] | None:
        with suppress(FileNotFoundError):
            metadata = self._tenants_path.stat()
            return metadata.st_ino, metadata.st_ctime_ns, metadata.st_size
        return None

    def _load_accounts(self) -> None:
        # An unchanged tenant keeps its token buckets.
        previous = {
            (account.tenant_id, account.submission_limit.requests_per_minute): account
            for account in self._accounts.values()
        }
        accounts: dict[bytes, Account] = {}
        for tenant in list_tenants(self._tenants_path):
            settings = (tenant.tenant_id, tenant.requests_per_minute)
            account = previous.get(settings) or Account(*settings)
            accounts |= {record.key_hash: account for record in tenant.keys}
        self._accounts = accounts
        logger.info("loaded API keys", extra={"key_count": len(accounts)})
