"""The tenants in force and their rate limits."""

import logging
import math
import time
from contextlib import suppress
from pathlib import Path
from typing import Final

from venire.gateway.errors import OverloadedError
from venire.gateway.tenants import TenantsError, list_tenants
from venire.transport.rates import TokenBucket

logger = logging.getLogger(__name__)

# A client may poll each request that it submits this many times.
_READS_PER_SUBMISSION: Final = 10


class Accounts:
    def __init__(self, tenants_path: Path) -> None:
        self._tenants_path = tenants_path
        self._file_version = self._read_file_version()
        self._buckets: dict[tuple[bytes, int, bool], TokenBucket] = {}
        self._load_tenants()

    def reload_tenants(self) -> None:
        try:
            if (file_version := self._read_file_version()) != self._file_version:
                self._file_version = file_version
                self._load_tenants()
        except (OSError, TenantsError) as error:
            logger.error("keeping the previous API keys", extra={"error": error})

    def consume_token(self, tenant_id: bytes, *, is_read: bool) -> None:
        if (limit := self._limits.get(tenant_id)) is None:
            return
        limit *= _READS_PER_SUBMISSION if is_read else 1
        bucket = self._buckets.setdefault(
            (tenant_id, limit, is_read), TokenBucket(tokens_per_second=limit / 60, capacity=limit)
        )
        if not bucket.take_token(time.monotonic()):
            raise OverloadedError(
                f"the tenant exceeded its limit of {limit} requests per minute",
                math.ceil((1 - bucket.token_count) * 60 / limit),
            )

    def _read_file_version(self) -> tuple[int, int, int] | None:
        with suppress(FileNotFoundError):
            metadata = self._tenants_path.stat()
            return metadata.st_ino, metadata.st_ctime_ns, metadata.st_size
        return None

    def _load_tenants(self) -> None:
        self.tenants = list_tenants(self._tenants_path)
        self._limits = {tenant.tenant_id: tenant.requests_per_minute for tenant in self.tenants}
