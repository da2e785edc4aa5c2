"""Starts a signer."""

from venire.replica.pools import VerifierPools
from venire.restart_approval import consume_restart_approval
from venire.runtime import tune_garbage_collector
from venire.service import run_service
from venire.signer.config import SignerConfig
from venire.signer.monitoring import serve_monitoring
from venire.signer.signer import Signer


def run_signer(config: SignerConfig, *, trust_data: bool = False) -> None:
    trust_data |= consume_restart_approval(config.data_directory)
    tune_garbage_collector()
    run_service(_serve(config, VerifierPools(config), trust_data=trust_data), name=config.name)


async def _serve(config: SignerConfig, pools: VerifierPools, *, trust_data: bool) -> None:
    signer = Signer(config, pools, trust_data=trust_data)
    address = config.monitoring_address
    await signer.serve(*([serve_monitoring(signer, address)] if address else []))
