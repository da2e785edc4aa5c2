"""Fetches the status of gateways."""

import asyncio
from collections.abc import Sequence
from pathlib import Path
from typing import Final

from venire.client.endpoint import Endpoint, create_session
from venire.client.errors import GatewayError
from venire.protocol.api import GatewayStatus

_READ_TIMEOUT_S: Final = 2.0


async def fetch_statuses(
    gateway_urls: Sequence[str], *, ca_path: Path | None = None, checks_revocations: bool = False
) -> dict[str, GatewayStatus | GatewayError]:
    """Return each gateway's status by URL, or the reason why it gave none."""
    async with create_session(
        ca_path=ca_path,
        read_timeout_s=_READ_TIMEOUT_S,
        gateway_urls=gateway_urls if checks_revocations else (),
    ) as session:

        async def fetch_status(url: str) -> GatewayStatus | GatewayError:
            try:
                return await Endpoint(session, url).fetch_value("/v1/status", GatewayStatus)
            except GatewayError as error:
                return error

        results = await asyncio.gather(*map(fetch_status, gateway_urls))
    return dict(zip(gateway_urls, results, strict=True))
