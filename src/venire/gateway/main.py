"""Starts a gateway and its child processes."""

from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.relay import fork_relays
from venire.gateway.frontend.server import fork_frontends
from venire.gateway.gateway import ChildProcesses
from venire.gateway.ledger_gateway import LedgerGateway
from venire.gateway.light_gateway import LightGateway
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.model.weights import read_shipped_model_id
from venire.protocol.policy import decode_genesis
from venire.replica.pools import VerifierPools
from venire.runtime import tune_garbage_collector
from venire.service import run_service


def run_gateway(config: GatewayConfig) -> None:
    network_id = decode_genesis(config.genesis_path.read_bytes()).compute_network_id()
    shipped_model_id = read_shipped_model_id()
    tune_garbage_collector()
    response_counts = ResponseCounts(config.frontend_count)
    frontend_sockets = fork_frontends(config, response_counts)
    pools = VerifierPools(config)
    relay_sockets = fork_relays(config, network_id=network_id)

    async def serve() -> None:
        children = ChildProcesses(frontend_sockets, response_counts, pools, relay_sockets)
        gateway_type = LedgerGateway if config.has_ledger else LightGateway
        await gateway_type(config, children, shipped_model_id).run()

    run_service(serve(), name=config.name)
