"""Exports each gateway's public log into a history, and checks the promises about it."""

import asyncio
import base64
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

from venire.analysis.audit.replay import audit_log
from venire.client.config import ClientConfig
from venire.client.errors import GatewayError
from venire.client.export import export_public_log
from venire.client.public_log import (
    MANIFEST_NAME,
    create_epoch_loader,
    iterate_rounds,
)
from venire.cluster.chaos.history import ChaosError
from venire.cluster.chaos.promises import RequestHistory
from venire.errors import VenireError
from venire.protocol.entries import Accept
from venire.protocol.policy import decode_genesis
from venire.protocol.requests import compute_request_key


def export_logs(client: ClientConfig, directory: Path) -> None:
    """Export the log of every gateway that responds."""

    async def export_log(index: int, url: str) -> str | None:
        try:
            await export_public_log(url, directory / "logs" / str(index), ca_path=client.ca_path)
        except GatewayError as error:
            return str(error)
        return None

    async def export_all_logs() -> list[str | None]:
        return await asyncio.gather(*(export_log(*item) for item in enumerate(client.gateway_urls)))

    if all(errors := asyncio.run(export_all_logs())):
        raise ChaosError(f"no gateway exported the public log: {errors}")


def list_log_directories(directory: Path) -> list[Path]:
    return sorted(path.parent for path in directory.glob(f"logs/*/{MANIFEST_NAME}"))


def collect_bound_keys(log_directory: Path) -> set[bytes]:
    return {
        key
        for public_round in iterate_rounds(log_directory)
        for logged in public_round.entries
        if logged.is_valid and isinstance(logged.entry, Accept)
        for key in logged.entry.request_keys
    }


def check_audit(log_directory: Path, genesis_path: Path, *, process_count: int) -> Iterator[str]:
    genesis = decode_genesis(genesis_path.read_bytes())
    rounds, load_record = iterate_rounds(log_directory), create_epoch_loader(log_directory)
    try:
        audit_log(genesis, rounds, load_record, process_count=process_count)
    except VenireError as error:
        yield str(error)


def check_durability(request: RequestHistory, bound_keys: Collection[bytes]) -> Iterator[str]:
    key = compute_request_key(request.calls[0].tenant_id, request.calls[0].request_id)
    if request.is_acknowledged() and key not in bound_keys:
        yield "acknowledged, but no signed round binds it"


def check_privacy(log_directory: Path, private_values: Iterable[bytes]) -> Iterator[str]:
    """Search for each value as it is, in hex, and in base64 at each of the three alignments."""
    patterns = {
        pattern: value
        for value in private_values
        for pattern in (
            value,
            value.hex().encode(),
            *(base64.b64encode(value[offset : offset + 12]) for offset in range(3)),
        )
    }
    for path in sorted(log_directory.glob("*/*.jsonl")):
        content = path.read_bytes()
        for value in {value for pattern, value in patterns.items() if pattern in content}:
            yield f"{path} contains {value!r}"
