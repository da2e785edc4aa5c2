"""Starts a gateway and its child processes."""

from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.relay import fork_relays
from venire.gateway.frontend.drain import run_with_drain
from venire.gateway.frontend.https import HttpsContext
from venire.gateway.frontend.server import serve_api
from venire.gateway.frontend.tls_proxy import TlsProxyPool
from venire.gateway.gateway import Gateway
from venire.model.weights import DEFAULT_MODEL_PATH, decode_model
from venire.protocol.policy import decode_genesis
from venire.replica.replica import VerifierPools
from venire.runtime import tune_garbage_collector
from venire.service import run_service


def run_gateway(config: GatewayConfig) -> None:
    network_id = decode_genesis(config.genesis_path.read_bytes()).compute_network_id()
    shipped_model_id = decode_model(DEFAULT_MODEL_PATH.read_bytes()).model_id
    tune_garbage_collector()
    proxies = None
    if config.https:
        proxies = TlsProxyPool(
            HttpsContext(config.https),
            listen_address=config.api_listen_address,
            gateway_name=config.name,
        )
    pools = VerifierPools(config)
    relay_sockets = fork_relays(config, network_id=network_id, shipped_model_id=shipped_model_id)

    async def serve() -> None:
        gateway = Gateway(config, pools, relay_sockets)
        await run_with_drain(gateway, gateway.run(serve_api(gateway, shipped_model_id, proxies)))

    run_service(serve(), name=config.name)
