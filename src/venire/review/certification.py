"""Certification of a document's clauses by the network, resumable at any point."""

import asyncio
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from random import SystemRandom
from typing import Final

from venire.client import AsyncClient
from venire.client.errors import PrunedError
from venire.protocol.policy import DEFAULT_MODEL_ALIAS
from venire.review.bundle import (
    Bundle,
    build_bundle,
    compute_review_id,
    format_request_id,
    read_bundle,
    verify_bundle,
)
from venire.review.checkpoint import load_or_create_checkpoint
from venire.review.document import Document
from venire.review.errors import BundleError, IncompleteReviewError
from venire.review.findings import Finding
from venire.review.outputs import OutputPaths, store_review
from venire.review.redaction import Redaction

_MODEL_ID: Final = re.compile("[0-9a-f]{64}")


async def certify_document(
    client: AsyncClient,
    document: Document,
    clauses: Sequence[Redaction],
    paths: OutputPaths,
    *,
    deadline_ms: int,
    advance_progress: Callable[[int], None],
    model: str | None = None,
    min_confidence: float | None = None,
    handle_stored: Callable[[Bundle, list[Finding]], None] | None = None,
) -> Bundle:
    """Return the verified bundle, creating it unless an earlier run did, and write its reports.

    `advance_progress` receives the number of clauses finished since its last call.
    """
    model = await pin_model(client, model)
    bundle = await asyncio.to_thread(
        _load_matching_bundle, paths.bundle, document, clauses, client, model
    )
    is_reused = bundle is not None
    if bundle is None:
        bundle = await _request_bundle(
            client, document, clauses, paths.checkpoint, deadline_ms, advance_progress, model
        )
    else:
        advance_progress(len(clauses))
    await asyncio.to_thread(
        store_review,
        bundle,
        paths,
        document,
        is_reused=is_reused,
        handle_stored=handle_stored,
        min_confidence=min_confidence,
    )
    paths.checkpoint.unlink(missing_ok=True)
    return bundle


async def pin_model(client: AsyncClient, model: str | None) -> str | None:
    """Return the ID for a name. The operator can move a name, which a bundle does not show."""
    if model and not _MODEL_ID.fullmatch(model):
        return (await _resolve_classifier(client, model)).hex()
    return model


def _load_matching_bundle(
    path: Path,
    document: Document,
    clauses: Sequence[Redaction],
    client: AsyncClient,
    model: str | None,
) -> Bundle | None:
    try:
        bundle = read_bundle(path)
        # Submitting a version 1 review again would not take back what it disclosed.
        if bundle.version == 1:
            clauses = [Redaction(clause.text, ()) for clause in clauses]
        if (bundle.document, list(bundle.list_redactions())) != (document.identity, list(clauses)):
            return None
        if bundle.reading not in (None, document.reading):
            return None
        return verify_bundle(bundle, client.genesis, tenant_id=client.tenant_id, model=model)
    except (FileNotFoundError, BundleError):
        return None


async def _request_bundle(
    client: AsyncClient,
    document: Document,
    clauses: Sequence[Redaction],
    checkpoint_path: Path,
    deadline_ms: int,
    advance_progress: Callable[[int], None],
    model: str | None,
) -> Bundle:
    # Pinned by its ID, because a name or the tenant's default can change during the review.
    model_id = await _resolve_classifier(client, model)
    checkpoint = await asyncio.to_thread(load_or_create_checkpoint, checkpoint_path)
    run_counts = checkpoint.failed_run_counts
    review_id = compute_review_id(checkpoint.nonce, model_id, document, clauses)
    # The nonce must be durable before the first request. The network stores the answers.
    if review_id not in checkpoint.clause_counts:
        checkpoint.clause_counts[review_id] = len(clauses)
        await asyncio.to_thread(checkpoint.save, checkpoint_path)
    # Neighbors in a batch, and consecutive batches, must not be neighbors in the document.
    indices = SystemRandom().sample(range(len(clauses)), len(clauses))
    try:
        shuffled_replies = await client.infer_many(
            [clauses[index].redacted_text for index in indices],
            request_ids=(
                f"{format_request_id(review_id, index)}{run_counts.get(index, 0)}"
                for index in indices
            ),
            deadline_ms=deadline_ms,
            model=model_id.hex(),
            handle_reply=lambda _index, _reply: advance_progress(1),
        )
    except PrunedError as error:
        checkpoint_path.unlink(missing_ok=True)
        message = "the operator has deleted the interrupted review's answers: run the command again"
        raise IncompleteReviewError(message) from error
    replies = [reply for _, reply in sorted(zip(indices, shuffled_replies, strict=True))]
    refused_indices = [index for index, reply in enumerate(replies) if reply.status == "refused"]
    if refused_indices:
        run_counts.update({index: run_counts.get(index, 0) + 1 for index in refused_indices})
        checkpoint.save(checkpoint_path)
        raise IncompleteReviewError(
            f"the network refused {len(refused_indices)} of {len(replies)} clauses at "
            f"{deadline_ms=}: run the command again to retry only those"
        )
    records = {record.epoch: record for record in await client.fetch_epoch_records(replies)}
    return build_bundle(document, checkpoint.nonce, model_id, clauses, replies, records.get)


async def _resolve_classifier(client: AsyncClient, model: str | None) -> bytes:
    descriptions = await client.list_models()
    # As at the gateways, a model with that name takes precedence over the alias.
    if model == DEFAULT_MODEL_ALIAS and all(item.id != model for item in descriptions):
        model = None
    for description in descriptions:
        if model in (description.id, description.model_id) if model else description.is_default:
            if not (manifest := description.manifest).is_classifier:
                kind = "embeddings" if manifest.is_embedding else "spans or scores"
                raise IncompleteReviewError(
                    f"the model returns {kind}: a review needs a classifier"
                )
            return bytes.fromhex(description.model_id)
    raise IncompleteReviewError(
        f"the network has no {f'{model=}' if model else 'default model for this tenant'}: "
        f"pass --model with one of {[description.id for description in descriptions]}"
    )
