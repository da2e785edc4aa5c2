"""Downloads the public log into a directory, or brings an earlier export up to date."""

import asyncio
import fcntl
import os
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence
from contextlib import aclosing, asynccontextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, Final

import msgspec
from msgspec.structs import replace

from venire.client import public_log
from venire.client.config import parse_gateway_url, require_private_transport
from venire.client.endpoint import Endpoint, create_session
from venire.client.errors import GatewayError, PrunedError, UnavailableError
from venire.client.failover import compute_backoff_s
from venire.client.public_log import (
    EPOCHS,
    ROUNDS,
    LogManifest,
    PublicLogError,
    Series,
    format_page_name,
)
from venire.files import create_directory, write_file_atomically
from venire.protocol.api import MAX_LOG_PAGE_SIZE, CheckpointPart, LogHead
from venire.protocol.epochs import list_required_epochs
from venire.runtime import cancel_tasks, run_together

# Longer than the barrier timeout, after which a gateway reports a possibly stale head.
_READ_TIMEOUT_S: Final = 8.0
_DOWNLOADS_PER_GATEWAY: Final = 2
_ATTEMPTS_PER_GATEWAY: Final = 4
_LOCK_POLL_INTERVAL_S: Final = 0.1
# The manifest records the progress after this many pages, so an interruption costs no more.
_PAGES_PER_MANIFEST: Final = 256


async def export_public_log(
    urls: str | Sequence[str],
    output_directory: Path,
    *,
    include_rounds: bool = True,
    ca_path: Path | None = None,
    auditor_key: str | None = None,
    required_epochs: Mapping[int, bytes] | None = None,
) -> LogManifest:
    """Export from one gateway, or from several in parallel. Check `is_current` of the result.

    Verifying replies needs only the epoch records; an audit also needs the rounds. With
    `auditor_key`, the rounds include the request keys, so the export is confidential. Exports into
    one directory wait for each other. With the result of `read_required_epochs`, only the records
    of those epochs are added, and the manifest's `round` and `epoch` do not advance.
    """
    urls = list(map(parse_gateway_url, [urls] if isinstance(urls, str) else urls))
    if auditor_key:
        for url in urls:
            require_private_transport(url)
    create_directory(output_directory, mode=0o700 if auditor_key else 0o777)
    async with _lock_directory(output_directory):
        return await _update_export(
            urls, output_directory, include_rounds, ca_path, auditor_key, required_epochs
        )


@asynccontextmanager
async def _lock_directory(directory: Path) -> AsyncIterator[None]:
    """An overlapping export of an earlier head could shorten a page that the manifest covers."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        while True:
            with suppress(BlockingIOError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            await asyncio.sleep(_LOCK_POLL_INTERVAL_S)
        yield
    finally:
        os.close(descriptor)


async def _update_export(
    urls: list[str],
    output_directory: Path,
    include_rounds: bool,
    ca_path: Path | None,
    auditor_key: str | None,
    required_epochs: Mapping[int, bytes] | None,
) -> LogManifest:
    # An auditor's export must stay private in a directory that already existed too.
    mode = 0o600 if auditor_key else 0o644
    manifest_path = output_directory / public_log.MANIFEST_NAME
    previous = public_log.read_manifest(output_directory) if manifest_path.exists() else None
    if previous is None and any((output_directory / s.name).exists() for s in (EPOCHS, ROUNDS)):
        raise PublicLogError(f"{output_directory} has records but no {manifest_path.name}")

    if previous and previous.has_request_keys != bool(auditor_key):
        raise PublicLogError(
            f"{output_directory} was exported {'with' if previous.has_request_keys else 'without'} "
            "an auditor's key; use another directory"
        )

    def write_manifest(manifest: LogManifest) -> LogManifest:
        write_file_atomically(manifest_path, msgspec.json.encode(manifest) + b"\n", mode=mode)
        return manifest

    async with create_session(
        api_key=auditor_key,
        ca_path=ca_path,
        read_timeout_s=_READ_TIMEOUT_S,
        gateway_urls=urls,
    ) as session:
        endpoints = [Endpoint(session, url) for url in urls]
        head = await _fetch_head(endpoints)
        # An interrupted first export must already name the network of its pages.
        previous = previous or write_manifest(
            LogManifest(
                version=1,
                network_id=head.network_id,
                round=0,
                epoch=0,
                is_current=False,
                has_request_keys=bool(auditor_key),
            )
        )
        if previous.network_id != head.network_id:
            raise PublicLogError(
                f"{output_directory} holds the log of network {previous.network_id.hex()}, "
                f"but the gateway serves network {head.network_id.hex()}"
            )
        export_pages = partial(_export_pages, endpoints, output_directory, file_mode=mode)
        if required_epochs is not None:
            await export_pages(EPOCHS, _list_required_pages(required_epochs, head, previous.epoch))
            return previous
        pages = _iterate_missing_pages(output_directory, EPOCHS, head.epoch, previous.epoch)
        manifest = replace(previous, is_current=False)
        while chunk := list(islice(pages, _PAGES_PER_MANIFEST)):
            await export_pages(EPOCHS, chunk)
            manifest = write_manifest(replace(manifest, epoch=max(manifest.epoch, chunk[-1][-1])))
        last_round = head.round if include_rounds else 0
        while True:
            pages = _iterate_missing_pages(
                output_directory, ROUNDS, last_round, manifest.round, manifest.checkpoint_round + 1
            )
            try:
                while chunk := list(islice(pages, _PAGES_PER_MANIFEST)):
                    await export_pages(ROUNDS, chunk, is_unredacted=bool(auditor_key))
                    number = max(manifest.round, chunk[-1][-1])
                    manifest = write_manifest(replace(manifest, round=number))
                break
            except PrunedError as error:
                if manifest.round:
                    raise PublicLogError(
                        f"{output_directory} lacks a round that is now pruned ({error}); "
                        "export into a new directory"
                    ) from error
                number = await _export_checkpoint(
                    endpoints, output_directory, manifest.checkpoint_round + 1, file_mode=mode
                )
                manifest = write_manifest(replace(manifest, checkpoint_round=number))
    return write_manifest(replace(manifest, is_current=head.is_current))


async def _export_checkpoint(
    endpoints: list[Endpoint], output_directory: Path, min_round: int, *, file_mode: int
) -> int:
    """Return the round of the checkpoint at which the first responding gateway's log starts."""
    errors = []
    for endpoint in endpoints:
        parts: list[CheckpointPart] = []
        try:
            while not parts or len(parts) < parts[0].part_count:
                path = f"/v1/log/checkpoint?first={len(parts)}&count={MAX_LOG_PAGE_SIZE}"
                lines = [line async for line in endpoint.stream_lines(path)]
                parts += (endpoint.decode_value(line, CheckpointPart) for line in lines)
                if not lines or not min_round <= parts[0].round == parts[-1].round:
                    raise UnavailableError(f"{endpoint.url} has no checkpoint from {min_round=}")
        except GatewayError as error:
            errors.append(str(error))
            continue
        content = msgspec.json.Encoder().encode_lines(parts)
        write_file_atomically(
            output_directory / public_log.CHECKPOINT_NAME, content, mode=file_mode
        )
        return parts[0].round
    raise UnavailableError("; ".join(errors))


def _list_required_pages(
    required_epochs: Mapping[int, bytes], head: LogHead, last_exported_epoch: int
) -> list[range]:
    pages = {}
    for epoch, network_id in sorted(required_epochs.items()):
        if network_id != head.network_id:
            raise PublicLogError(
                f"an answer is from network {network_id.hex()}, "
                f"but the gateway serves network {head.network_id.hex()}"
            )
        if epoch > head.epoch:
            raise PublicLogError(f"an answer needs {epoch=}, but the log ends at {head.epoch}")
        numbers = list_required_epochs(epoch)
        # A later export skips an existing page through `last_exported_epoch`.
        stop = min(last_exported_epoch + 1, head.epoch + 1, numbers.start + EPOCHS.page_size)
        pages[numbers.start] = range(numbers.start, max(numbers.stop, stop))
    return list(pages.values())


def _iterate_missing_pages(
    output_directory: Path,
    series: Series[Any],
    last_number: int,
    last_exported_number: int,
    first_number: int = 0,
) -> Iterator[range]:
    names = set()
    with suppress(FileNotFoundError):
        names = {entry.name for entry in os.scandir(output_directory / series.name)}
    for numbers in series.iterate_pages(last_number, from_number=first_number):
        if numbers[-1] > last_exported_number or format_page_name(numbers.start) not in names:
            yield numbers


async def _fetch_head(endpoints: list[Endpoint]) -> LogHead:
    """Return the first current head, or else the most recent one."""
    tasks = [asyncio.create_task(e.fetch_value("/v1/log/head", LogHead)) for e in endpoints]
    stale_heads, errors = [], []
    try:
        for completion in asyncio.as_completed(tasks):
            try:
                head = await completion
            except GatewayError as error:
                errors.append(str(error))
                continue
            if head.is_current:
                return head
            stale_heads.append(head)
    finally:
        await cancel_tasks(*tasks)
    if not stale_heads:
        raise UnavailableError("; ".join(errors))
    return max(stale_heads, key=lambda head: head.round)


async def _export_pages(
    endpoints: list[Endpoint],
    output_directory: Path,
    series: Series[Any],
    pages: Iterable[range],
    *,
    file_mode: int,
    is_unredacted: bool = False,
) -> None:
    remaining_pages = iter(pages)

    async def export_pages(endpoint_index: int) -> None:
        for numbers in remaining_pages:
            path = series.get_page_path(output_directory, numbers.start)
            lines = _read_valid_lines(path, series, numbers.start)
            failure_count = 0
            while len(lines) < len(numbers):
                endpoint = endpoints[endpoint_index % len(endpoints)]
                try:
                    lines += await _fetch_lines(
                        endpoint, series, numbers[len(lines) :], is_unredacted
                    )
                except (UnavailableError, PublicLogError, PrunedError) as error:
                    failure_count += 1
                    attempt_count = 1 if isinstance(error, PrunedError) else _ATTEMPTS_PER_GATEWAY
                    if failure_count >= attempt_count * len(endpoints):
                        raise
                    endpoint_index += 1
                    await asyncio.sleep(compute_backoff_s(error, failure_count))
            content = b"\n".join([*lines, b""])
            await asyncio.to_thread(write_file_atomically, path, content, mode=file_mode)

    await run_together(*map(export_pages, range(_DOWNLOADS_PER_GATEWAY * len(endpoints))))


def _read_valid_lines(path: Path, series: Series[Any], first_number: int) -> list[bytes]:
    """Return the lines of a page up to its first damaged one."""
    lines = public_log.read_page(path)
    for index, line in enumerate(lines):
        try:
            series.decode_record(line, first_number + index, path)
        except PublicLogError:
            return lines[:index]
    return lines


async def _fetch_lines(
    endpoint: Endpoint, series: Series[Any], numbers: range, is_unredacted: bool
) -> list[bytes]:
    path = f"/v1/log/{series.name}?first={numbers.start}&count={len(numbers)}"
    if is_unredacted:
        path += "&unredacted=1"
    lines: list[bytes] = []
    async with aclosing(endpoint.stream_lines(path)) as stream:
        async for line in stream:
            if len(lines) == len(numbers):
                break
            series.decode_record(line, numbers[len(lines)], endpoint.url)
            lines.append(line)
    if len(lines) < len(numbers):
        raise UnavailableError(f"{endpoint.url} has no {series.name} from {numbers[len(lines)]}")
    return lines
