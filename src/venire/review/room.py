"""The files of a whole room: its table, its index page and its manifest."""

import asyncio
import hashlib
import os
import secrets
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec

from venire.client import AsyncClient
from venire.files import write_file_atomically
from venire.review.categories import CATEGORIES
from venire.review.errors import BundleError, IncompleteReviewError
from venire.review.manifest import (
    INDEX_NAME,
    MANIFEST_NAME,
    TABLE_NAME,
    Contract,
    Manifest,
    Room,
    encode_path,
    verify_manifest,
)
from venire.review.outputs import get_output_paths
from venire.review.report import load_template
from venire.review.summaries import StoredSummary

# Only the request's ID matters.
_MANIFEST_TEXT: Final = "This is the list of contracts."


async def store_room(
    client: AsyncClient,
    directory: Path,
    outcomes: Mapping[Path, StoredSummary | str],
    deadline_ms: int,
) -> bytes:
    """Return the room ID. `outcomes` has each contract's summary or failure, by relative path."""
    room = await asyncio.to_thread(_write_table_and_index, directory, outcomes)
    with suppress(BundleError):
        if verify_manifest(directory, client.genesis, tenant_id=client.tenant_id).room == room:
            return room.compute_room_id()
    model_id = next(
        item.summary.model_id for item in outcomes.values() if not isinstance(item, str)
    )
    # The operator may have retired the model of a finished review.
    is_served = any(item.model_id == model_id.hex() for item in await client.list_models())
    (reply,) = await client.infer_many(
        [_MANIFEST_TEXT],
        request_ids=[room.format_request_prefix() + secrets.token_hex(8)],
        deadline_ms=deadline_ms,
        model=model_id.hex() if is_served else None,
    )
    if reply.status != "certified":
        raise IncompleteReviewError("the network refused the manifest: run the command again")
    epochs = tuple(await client.fetch_epoch_records([reply]))
    manifest = Manifest("venire-room", 1, room, reply, epochs)
    write_file_atomically(directory / MANIFEST_NAME, msgspec.json.encode(manifest))
    return room.compute_room_id()


def _write_table_and_index(directory: Path, outcomes: Mapping[Path, StoredSummary | str]) -> Room:
    items = sorted(outcomes.items())
    reviews = {path: item for path, item in items if isinstance(item, StoredSummary)}
    failures = {path: _format_text(item) for path, item in items if isinstance(item, str)}
    table_hash = hashlib.sha256()

    def read_rows() -> Iterator[bytes]:
        for path in reviews:
            table_hash.update(rows := get_output_paths(directory / path).rows.read_bytes())
            yield rows

    write_file_atomically(directory / TABLE_NAME, read_rows())
    summaries = [item.summary for item in reviews.values()]
    counts = Counter(label for summary in summaries for label in summary.category_counts)
    index = load_template("index.html").render(
        contracts=[
            (_format_text(path.as_posix()), encode_path(get_output_paths(path).report), summary)
            for path, summary in zip(reviews, summaries, strict=True)
        ],
        failures=[(_format_text(path.as_posix()), cause) for path, cause in failures.items()],
        contract_counts=dict(sorted(counts.items())),
        label_numbers={label: number for number, label in enumerate(sorted(counts))},
        unreliable_labels={
            label
            for model_id in {summary.model_id for summary in summaries}
            for label in CATEGORIES.unreliable_labels.get(model_id.hex(), ())
        },
        clause_count=sum(summary.clause_count for summary in summaries),
    )
    write_file_atomically(directory / INDEX_NAME, index.encode())
    contracts = (
        Contract(encode_path(path), None, failures[path], ())
        if isinstance(item, str)
        else Contract(encode_path(path), item.summary.review_id, "", item.output_hashes)
        for path, item in items
    )
    return Room(tuple(contracts), table_hash.digest(), hashlib.sha256(index.encode()).digest())


def _format_text(text: str) -> str:
    """A file name can have bytes that are not UTF-8."""
    return os.fsencode(text).decode(errors="replace")
