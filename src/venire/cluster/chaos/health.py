"""Asks a local cluster's operator processes, over the network, whether they are ready."""

import asyncio
from contextlib import closing, suppress
from email.utils import parsedate_to_datetime
from typing import Final

import aiohttp
import psutil

from venire.client.config import load_client_config
from venire.client.endpoint import create_session
from venire.cluster.bench.crashes import open_member_channel
from venire.cluster.launcher import LocalCluster
from venire.cluster.ports import format_address
from venire.log.etcd.channel import CALL_ERRORS, messages

_TIMEOUT_S: Final = 2.0


def get_probe_url(cluster: LocalCluster, name: str) -> str:
    assert cluster.settings.network is not None
    role, _, index = name.partition("-")
    if role == "gateway":
        return cluster.gateway_urls[int(index)]
    first_port = cluster.settings.network.first_port
    return f"http://{format_address(first_port, 'signer-monitoring', int(index))}"


async def probe_readiness(cluster: LocalCluster, name: str) -> bool:
    status = cluster.processes.get_status(name)
    with suppress(aiohttp.ClientError, psutil.NoSuchProcess, TimeoutError, *CALL_ERRORS):
        async with asyncio.timeout(_TIMEOUT_S):
            if status.role != "log":
                return (await _fetch_route(cluster, name, "/readyz")).status == 200
            with closing(open_member_channel(cluster, name)) as channel:
                await channel.send_request(messages.RangeRequest(key=b"health", count_only=True))
            # Until the launcher has become etcd, a temporary child of it answers.
            return psutil.Process(status.pid).name() == "etcd"
    return False


async def fetch_wall_time_s(cluster: LocalCluster, name: str) -> float:
    response = await _fetch_route(cluster, name, "/healthz")
    return parsedate_to_datetime(response.headers["Date"]).timestamp()


async def _fetch_route(cluster: LocalCluster, name: str, path: str) -> aiohttp.ClientResponse:
    url = get_probe_url(cluster, name) + path
    ca_path = load_client_config(cluster.config_path).ca_path
    async with (
        create_session(ca_path=ca_path, read_timeout_s=_TIMEOUT_S) as session,
        session.get(url) as response,
    ):
        return response
