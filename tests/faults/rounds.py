"""Advances a local cluster through checkpoints."""

import asyncio

from venire.config import load_config
from venire.gateway.config import GatewayConfig
from venire.log.client import LogClient
from venire.protocol.entries import Sync, encode_record

DELETION_MESSAGE = "deleted the rounds through a checkpoint"


def count_messages(cluster, name, message):
    return cluster.layout.get_log_path(name).read_text().count(message)


async def append_rounds_until_deleted(cluster, names):
    """Signers drop the first rounds at the third checkpoint, after 12,288 rounds."""
    config = load_config(GatewayConfig, cluster.layout.get_config_path("gateway-0"))
    log = LogClient(config.log, config.tls)
    counts = {name: count_messages(cluster, name, DELETION_MESSAGE) for name in names}
    try:
        while any(
            count_messages(cluster, name, DELETION_MESSAGE) == counts[name] for name in names
        ):
            # Each record of the embedded log requests a round. This is 400 a second at most.
            appends = (log.append(encode_record(Sync(bytes(32)))) for _ in range(8))
            await asyncio.gather(*appends, asyncio.sleep(0.02))
    finally:
        await log.close()
