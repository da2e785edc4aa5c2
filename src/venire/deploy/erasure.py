"""Erases every request of one tenant, through a gateway on this machine."""

import asyncio
from typing import Final

from venire.deploy.errors import DeploymentError
from venire.gateway.config import GatewayConfig
from venire.gateway.tenants import list_tenants, update_tenant
from venire.replica.control import connect_to_replica
from venire.replica.messages import ErasureProgress, GetErasureProgress
from venire.replica.peers import OutboundPeer

_QUERY_TIMEOUT_S: Final = 30.0
_POLL_INTERVAL_S: Final = 0.2
# Covers requests that another gateway has acknowledged in a round that this one has yet to apply.
_LAG_ALLOWANCE_MS: Final = 1_000


async def erase_tenant(config: GatewayConfig, tenant_name: str) -> ErasureProgress:
    """Return once the log has erased the tenant's requests. An interruption does not stop that."""
    tenant_ids = {tenant.name: tenant.tenant_id for tenant in list_tenants(config.tenants_path)}
    if tenant_name not in tenant_ids:
        raise DeploymentError(f"{config.tenants_path} has no tenant named {tenant_name!r}")
    query = GetErasureProgress(tenant_ids[tenant_name])
    async with connect_to_replica(config, "gateway") as peer:
        progress = await _fetch_progress(peer, query)
        if not progress.is_current:
            raise DeploymentError(f"{config.name} is not ready, so it does not know the log time")
        if progress.header.rules_version == 1:
            raise DeploymentError(
                "erasure needs rules_version 2; run `venire admin policy upgrade`"
            )
        before_ms = progress.header.time_ms + _LAG_ALLOWANCE_MS
        update_tenant(config.tenants_path, tenant_name, erased_before_ms=before_ms)
        while progress.erased_before_ms < before_ms:
            await asyncio.sleep(_POLL_INTERVAL_S)
            progress = await _fetch_progress(peer, query)
    return progress


async def _fetch_progress(peer: OutboundPeer, query: GetErasureProgress) -> ErasureProgress:
    progress = await peer.send_query(query, timeout_s=_QUERY_TIMEOUT_S)
    if not isinstance(progress, ErasureProgress):
        raise DeploymentError("the gateway did not report its progress; repeat the command")
    return progress
