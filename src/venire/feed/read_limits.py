"""Tenants' limits on reads, which each process enforces alone."""

import math
import time
from typing import Final

from venire.feed.errors import OverloadedError
from venire.feed.tenant_directory import TenantDirectory
from venire.transport.rates import TokenBucket

# A client may poll each request that it submits this many times, at each gateway.
_READS_PER_SUBMISSION: Final = 10


class ReadLimits:
    def __init__(self, tenant_directory: TenantDirectory) -> None:
        self._tenant_directory = tenant_directory
        self._buckets: dict[tuple[bytes, int], TokenBucket] = {}

    def take_token(self, tenant_id: bytes) -> None:
        if (limit := self._tenant_directory.rate_limits.get(tenant_id)) is None:
            return
        limit *= _READS_PER_SUBMISSION
        bucket = self._buckets.setdefault(
            (tenant_id, limit), TokenBucket(tokens_per_second=limit / 60, capacity=limit)
        )
        if not bucket.take_token(time.monotonic()):
            raise build_limit_error(limit, "reads", delay_s=(1 - bucket.token_count) * 60 / limit)


def build_limit_error(limit: int, unit: str, *, delay_s: float) -> OverloadedError:
    detail = f"the tenant exceeded its limit of {limit} {unit} per minute"
    return OverloadedError(detail, math.ceil(min(delay_s, 60)))
