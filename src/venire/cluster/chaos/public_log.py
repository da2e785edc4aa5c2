"""Exports each gateway's public log into a history, and checks the promises about it."""

import asyncio
import base64
import re
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from itertools import starmap
from pathlib import Path
from typing import Final

from venire.analysis.audit.replay import audit_log
from venire.archive.reads.public_log import LAGGING_DETAIL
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
from venire.protocol.entries import Accept, RedactedAccept
from venire.protocol.policy import decode_genesis
from venire.protocol.requests import compute_request_key

ANONYMOUS_LOG_NAME: Final = "anonymous-log"
_LAG_ERRORS_NAME: Final = "lag-errors.txt"
_BASE64_HASH_PATTERN: Final = re.compile(rb"[A-Za-z0-9+/]{43}=")


def export_logs(client: ClientConfig, directory: Path, *, auditor_key: str | None) -> None:
    """Export the log of every gateway that responds, and once more without any key."""
    export_log = partial(export_public_log, ca_path=client.ca_path)

    async def export_gateway_log(index: int, url: str) -> str | None:
        try:
            await export_log(url, directory / "logs" / str(index), auditor_key=auditor_key)
        except GatewayError as error:
            return str(error)
        return None

    async def export_all_logs() -> None:
        errors = await asyncio.gather(*starmap(export_gateway_log, enumerate(client.gateway_urls)))
        if all(errors):
            raise ChaosError(f"no gateway exported the public log: {errors}")
        lag_errors = [error for error in errors if error and LAGGING_DETAIL in error]
        (directory / _LAG_ERRORS_NAME).write_text("\n".join(lag_errors))
        await export_log(client.gateway_urls, directory / ANONYMOUS_LOG_NAME)

    asyncio.run(export_all_logs())


def read_lag_errors(directory: Path) -> list[str]:
    """Return the error of each gateway that responded, but lagged and so exported no log."""
    path = directory / _LAG_ERRORS_NAME
    return path.read_text().splitlines() if path.exists() else []


def list_log_directories(directory: Path) -> list[Path]:
    return sorted(path.parent for path in directory.glob(f"logs/*/{MANIFEST_NAME}"))


def collect_bound_keys(log_directory: Path) -> set[bytes] | None:
    """Return None if the log was exported without an auditor's key."""
    keys: set[bytes] = set()
    for public_round in iterate_rounds(log_directory):
        for logged in public_round.entries:
            if isinstance(logged.entry, RedactedAccept):
                return None
            if logged.is_valid and isinstance(logged.entry, Accept):
                keys.update(logged.entry.request_keys)
    return keys


def collect_hashes(log_directory: Path) -> set[bytes]:
    """Return every 32-byte value in an export, whatever its field."""
    return {
        base64.b64decode(encoded)
        for path in log_directory.glob("*/*.jsonl")
        for encoded in _BASE64_HASH_PATTERN.findall(path.read_bytes())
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


def check_key_privacy(request: RequestHistory, public_hashes: Collection[bytes]) -> Iterator[str]:
    key = compute_request_key(request.calls[0].tenant_id, request.calls[0].request_id)
    if key in public_hashes:
        yield "the anonymous export contains its request key"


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
