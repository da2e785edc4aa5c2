"""A signer's health, readiness and metrics routes."""

import asyncio

from aiohttp import web
from prometheus_client import CollectorRegistry
from prometheus_client.aiohttp import make_aiohttp_handler

from venire.replica.metrics import register_replica_metrics
from venire.signer.config import MISSING_SHARE_STATUS, READY_STATUS
from venire.signer.signer import Signer
from venire.transport.dialing import parse_address


async def serve_monitoring(signer: Signer, address: str) -> None:
    async def get_health(request: web.Request) -> web.Response:
        return web.json_response({"status": "live"})

    async def get_readiness(request: web.Request) -> web.Response:
        if not signer.is_clock_confirmed:
            status = "too few signers confirm this clock"
        elif not signer.is_current():
            status = "catching up" if signer.is_beacon_advancing() else "the beacon is stalled"
        elif signer.is_share_missing():
            status = MISSING_SHARE_STATUS
        else:
            return web.json_response({"status": READY_STATUS})
        return web.json_response({"status": status}, status=503)

    registry = CollectorRegistry()
    register_replica_metrics(signer, registry)
    application = web.Application()
    application.router.add_get("/healthz", get_health)
    application.router.add_get("/readyz", get_readiness)
    application.router.add_get("/metrics", make_aiohttp_handler(registry))
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    try:
        await web.TCPSite(runner, *parse_address(address)).start()
        await asyncio.Event().wait()
    finally:
        await runner.cleanup()
