"""The API keys of a run's further tenants, and the share of the load that each one sends."""

from bisect import bisect
from collections.abc import Sequence
from itertools import accumulate
from secrets import token_hex
from typing import Final
from zlib import crc32

from msgspec import Struct

from venire.cluster.bench.scenarios import Workload
from venire.cluster.launcher import LocalCluster


class TenantKeys(Struct, frozen=True):
    # The senders of the timed load, busiest first. If empty, the client configuration's tenant.
    timed: tuple[str, ...] = ()
    background: str | None = None

    def list_keys(self) -> list[str]:
        return list(filter(None, (*self.timed, self.background)))


NO_TENANT_KEYS: Final = TenantKeys()


def create_tenants(cluster: LocalCluster, workload: Workload) -> TenantKeys:
    timed_keys, background_key = [], None
    if workload.tenant_count > 1 or workload.tenant_rate_limit:
        run_id = token_hex(3)
        timed_keys = cluster.tenants.create_tenants(
            [f"bench-{run_id}-{rank}" for rank in range(workload.tenant_count)],
            requests_per_minute=workload.tenant_rate_limit,
        )
    if workload.is_other_tenant or workload.scenario == "noisy-tenant":
        background_key = cluster.tenants.create_api_key("background")
    return TenantKeys(tuple(timed_keys), background_key)


class KeySelector:
    """By Zipf's law, the key of rank k gets a share of the request IDs proportional to 1/k."""

    def __init__(self, api_keys: Sequence[str]) -> None:
        self._api_keys = api_keys
        self._bounds = list(accumulate(1 / rank for rank in range(1, len(api_keys) + 1)))

    def select_key(self, request_id: str) -> str:
        quantile = crc32(request_id.encode()) / 2**32
        return self._api_keys[bisect(self._bounds, quantile * self._bounds[-1])]
