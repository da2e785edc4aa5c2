"""Certification of a document's clauses by the network, resumable at any point."""

import asyncio
from collections.abc import Callable
from pathlib import Path

import msgspec

from venire.client import AsyncClient
from venire.client.errors import PrunedError
from venire.files import write_file_atomically
from venire.review.bundle import (
    Bundle,
    build_bundle,
    compute_review_id,
    format_request_id,
    read_bundle,
    verify_bundle,
)
from venire.review.checkpoint import load_or_create_checkpoint
from venire.review.document import Document, hash_file
from venire.review.errors import BundleError, IncompleteReviewError
from venire.review.outputs import OutputPaths


async def certify_document(
    client: AsyncClient,
    document: Document,
    paths: OutputPaths,
    *,
    deadline_ms: int,
    advance_progress: Callable[[int], None],
) -> Bundle:
    """Return the verified bundle at `paths.bundle`, creating it unless an earlier run did.

    `advance_progress` receives the number of clauses finished since its last call.
    """
    bundle = await asyncio.to_thread(_load_matching_bundle, paths.bundle, document, client)
    if bundle is None:
        bundle = await _request_bundle(
            client, document, paths.checkpoint, deadline_ms, advance_progress
        )
        await asyncio.to_thread(_store_bundle, bundle, paths.bundle)
    else:
        advance_progress(len(document.clauses))
    paths.checkpoint.unlink(missing_ok=True)
    return bundle


def _load_matching_bundle(path: Path, document: Document, client: AsyncClient) -> Bundle | None:
    try:
        bundle = read_bundle(path)
        if Document(bundle.document, bundle.list_clauses()) != document:
            return None
        verify_bundle(bundle, client.genesis, tenant_id=client.tenant_id)
    except (FileNotFoundError, BundleError):
        return None
    return bundle


async def _request_bundle(
    client: AsyncClient,
    document: Document,
    checkpoint_path: Path,
    deadline_ms: int,
    advance_progress: Callable[[int], None],
) -> Bundle:
    # The nonce must be durable before the first request. The network stores the answers.
    checkpoint = await asyncio.to_thread(load_or_create_checkpoint, checkpoint_path)
    run_counts = checkpoint.failed_run_counts
    review_id = compute_review_id(checkpoint.nonce, document.identity, document.clauses)
    try:
        replies = await client.infer_many(
            document.clauses,
            request_ids=(
                f"{format_request_id(review_id, index)}{run_counts.get(index, 0)}"
                for index in range(len(document.clauses))
            ),
            deadline_ms=deadline_ms,
            handle_reply=lambda _index, _reply: advance_progress(1),
        )
    except PrunedError as error:
        checkpoint_path.unlink()
        message = "the operator has deleted the interrupted review's answers: run the command again"
        raise IncompleteReviewError(message) from error
    refused_indices = [index for index, reply in enumerate(replies) if reply.status == "refused"]
    if refused_indices:
        run_counts.update({index: run_counts.get(index, 0) + 1 for index in refused_indices})
        checkpoint.save(checkpoint_path)
        raise IncompleteReviewError(
            f"the network refused {len(refused_indices)} of {len(replies)} clauses at "
            f"{deadline_ms=}: run the command again to retry only those"
        )
    records = {record.epoch: record for record in await client.fetch_epoch_records(replies)}
    return build_bundle(document.identity, checkpoint.nonce, replies, records.get)


def _store_bundle(bundle: Bundle, path: Path) -> None:
    if path.exists():
        # It may be the only evidence for an earlier version of the document.
        path.rename(path.with_suffix(f".{hash_file(path).hex()[:16]}.json"))
    write_file_atomically(path, msgspec.json.encode(bundle))
