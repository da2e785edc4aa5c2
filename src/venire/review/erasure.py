"""Erasure of the requests of every review in an output directory."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final

from venire.client import AsyncClient
from venire.client.errors import UnknownRequestError
from venire.files import InvalidFileError, read_json
from venire.review.bundle import format_request_id, read_bundle, verify_bundle
from venire.review.checkpoint import Checkpoint
from venire.review.errors import BundleError
from venire.review.tasks import NoProgress, ProgressSink
from venire.runtime import run_together

# A bundle, the bundle of a file's earlier content, or the checkpoint of an interrupted review.
_RECORD_NAME: Final = re.compile(r".+\.(?:bundle(?:\.[0-9a-f]{16})?|(checkpoint))\.json", re.DOTALL)
_RUN_COUNT: Final = re.compile("[0-9]{1,4}")
# Each erasure waits for a signed round.
_CONCURRENCY: Final = 256


@dataclass
class ErasureResult:
    review_count: int = 0
    request_count: int = 0
    # The cause for each file or directory whose requests remain.
    failures: dict[Path, str] = field(default_factory=dict)


async def erase_reviews(
    client: AsyncClient, directory: Path | str, *, progress: ProgressSink | None = None
) -> ErasureResult:
    """Erase the network's texts and outputs of each review under `directory`. No file changes."""
    result, progress = ErasureResult(), progress or NoProgress()

    def record_failure(error: OSError) -> None:
        result.failures[Path(error.filename)] = str(error)

    def iterate_request_ids() -> Iterator[str]:
        for parent, _, names in os.walk(directory, onerror=record_failure):
            for match in filter(None, map(_RECORD_NAME.fullmatch, names)):
                path = Path(parent, match[0])
                try:
                    yield from (
                        _list_pending_ids(path) if match[1] else _list_bundle_ids(path, client)
                    )
                    result.review_count += 1
                except (BundleError, InvalidFileError, OSError) as error:
                    result.failures[path] = str(error)

    async def erase_requests() -> None:
        for request_id in request_ids:
            # An interrupted review has not submitted every clause.
            with suppress(UnknownRequestError):
                await client.erase_request(request_id)
                result.request_count += 1
                progress.advance(1)

    request_ids = iterate_request_ids()
    progress.start_stage("Erasing requests")
    await run_together(*(erase_requests() for _ in range(_CONCURRENCY)))
    return result


def _list_bundle_ids(path: Path, client: AsyncClient) -> Iterator[str]:
    """Only a verified bundle counts, so that another party's file selects no other request."""
    bundle = verify_bundle(read_bundle(path), client.genesis, tenant_id=client.tenant_id)
    review_id = bundle.compute_review_id()
    for index, reply in enumerate(bundle.list_all_replies()):
        prefix = format_request_id(review_id, index)
        # The earlier runs' requests were refused, and hold the text too.
        if match := _RUN_COUNT.match(reply.request_id, len(prefix)):
            yield from (f"{prefix}{run_count}" for run_count in range(int(match[0])))
        yield reply.request_id


def _list_pending_ids(path: Path) -> Iterator[str]:
    checkpoint = read_json(path, Checkpoint)
    if not checkpoint.clause_counts:
        raise InvalidFileError("the checkpoint names no request: finish the review first")
    for review_id, clause_count in checkpoint.clause_counts.items():
        for index in range(clause_count):
            for run_count in range(checkpoint.failed_run_counts.get(index, 0) + 1):
                yield f"{format_request_id(review_id, index)}{run_count}"
