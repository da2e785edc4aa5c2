"""Creates a network's genesis file."""

from collections.abc import Sequence
from pathlib import Path

from venire.deploy.ceremony import Ceremony
from venire.deploy.operator import OperatorDirectory, build_policy
from venire.model.committee_span import get_default_span
from venire.model.weights import DEFAULT_MODEL_PATH, derive_model_name, load_model
from venire.protocol.limits import RULES_VERSION
from venire.protocol.policy import GatewaySpec, Genesis, ModelSettings


def write_genesis(
    operator: OperatorDirectory,
    ceremony: Ceremony,
    gateways: Sequence[GatewaySpec],
    *,
    planned_size: int,
    model_path: Path | None = None,
) -> Genesis:
    """Every signer must have confirmed `ceremony`. The default model is the shipped one."""
    transcript = ceremony.read_confirmed_transcript()
    model_path = model_path or DEFAULT_MODEL_PATH
    model = load_model(model_path)
    policy = build_policy(
        sequence=0,
        rules_version=RULES_VERSION,
        models=(model.manifest,),
        model_settings=(
            ModelSettings(
                model.model_id, derive_model_name(model_path), get_default_span(model.manifest)
            ),
        ),
        planned_size=planned_size,
        signers=transcript.signers,
        gateways=gateways,
    )
    return operator.create_genesis(transcript.beacon_key, policy)
