"""Certification of a document's clauses by the network, resumable at any point."""

import asyncio
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from random import SystemRandom
from typing import Final

from venire.client import AsyncClient
from venire.client.errors import PrunedError
from venire.protocol.certificate import Reply
from venire.protocol.inputs import ModelInput
from venire.protocol.policy import DEFAULT_MODEL_ALIAS
from venire.protocol.token_estimate import estimate_token_count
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
from venire.review.questions import Questions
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
    questions: Questions | None = None,
    min_confidence: float | None = None,
    handle_stored: Callable[[Bundle, list[Finding]], None] | None = None,
) -> Bundle:
    """Return the verified bundle, creating it unless an earlier run did, and write its reports.

    `advance_progress` receives the number of requests finished since its last call.
    """
    model = await pin_model(client, model)
    bundle = await asyncio.to_thread(
        _load_matching_bundle, paths.bundle, document, clauses, questions, client, model
    )
    is_reused = bundle is not None
    if bundle is None:
        bundle = await _request_bundle(
            client,
            document,
            clauses,
            questions,
            paths.checkpoint,
            deadline_ms,
            advance_progress,
            model,
        )
    else:
        advance_progress(len(bundle.list_all_replies()))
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


async def pin_question_model(client: AsyncClient, model: str | None, texts: Sequence[str]) -> str:
    """Return the ID of the model that answers `texts`. Without `model`, there must be only one."""
    descriptions = [
        item for item in await client.list_models() if item.manifest.output_kind == "answer"
    ]
    matches = [item for item in descriptions if model in (None, item.id, item.model_id)]
    if len(matches) != 1:
        raise IncompleteReviewError(
            f"pass --question-model with one of {[item.id for item in descriptions]}"
            if descriptions
            else "the network has no model for question answering, which --questions needs"
        )
    profile = matches[0].manifest.profile
    assert profile is not None
    for text in texts:
        if estimate_token_count(text.encode()) > profile.max_token_count // 2:
            raise _create_length_error(text)
    return matches[0].model_id


def _create_length_error(question: str | None) -> IncompleteReviewError:
    return IncompleteReviewError(f"the question {question!r:.80} is too long for the model")


def _load_matching_bundle(
    path: Path,
    document: Document,
    clauses: Sequence[Redaction],
    questions: Questions | None,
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
        if bundle.reading not in (None, document.reading) or bundle.questions != questions:
            return None
        return verify_bundle(bundle, client.genesis, tenant_id=client.tenant_id, model=model)
    except (FileNotFoundError, BundleError):
        return None


async def _request_bundle(
    client: AsyncClient,
    document: Document,
    clauses: Sequence[Redaction],
    questions: Questions | None,
    checkpoint_path: Path,
    deadline_ms: int,
    advance_progress: Callable[[int], None],
    model: str | None,
) -> Bundle:
    # Pinned by its ID, because a name or the tenant's default can change during the review.
    model_id = await _resolve_classifier(client, model)
    checkpoint = await asyncio.to_thread(load_or_create_checkpoint, checkpoint_path)
    run_counts = checkpoint.failed_run_counts
    review_id = compute_review_id(checkpoint.nonce, model_id, document, clauses, questions)
    inputs: list[str | ModelInput] = [clause.redacted_text for clause in clauses]
    inputs += questions.list_inputs(clauses) if questions else ()
    # The nonce must be durable before the first request. The network stores the answers.
    if review_id not in checkpoint.clause_counts:
        checkpoint.clause_counts[review_id] = len(inputs)
        await asyncio.to_thread(checkpoint.save, checkpoint_path)

    async def request_replies(indices: range, model_id: bytes) -> list[Reply]:
        # Neighbors in a batch, and consecutive batches, must not be neighbors in the document.
        order = SystemRandom().sample(indices, len(indices))
        shuffled_replies = await client.infer_many(
            [inputs[index] for index in order],
            request_ids=(
                f"{format_request_id(review_id, index)}{run_counts.get(index, 0)}"
                for index in order
            ),
            deadline_ms=deadline_ms,
            model=model_id.hex(),
            handle_reply=lambda _index, _reply: advance_progress(1),
        )
        return [reply for _, reply in sorted(zip(order, shuffled_replies, strict=True))]

    try:
        replies = await request_replies(range(len(clauses)), model_id)
        if questions:
            replies += await request_replies(range(len(clauses), len(inputs)), questions.model_id)
    except PrunedError as error:
        checkpoint_path.unlink(missing_ok=True)
        message = "the operator has deleted the interrupted review's answers: run the command again"
        raise IncompleteReviewError(message) from error
    refused_indices = [index for index, reply in enumerate(replies) if reply.status == "refused"]
    if refused_indices:
        run_counts.update({index: run_counts.get(index, 0) + 1 for index in refused_indices})
        checkpoint.save(checkpoint_path)
        noun = "requests" if questions else "clauses"
        raise IncompleteReviewError(
            f"the network refused {len(refused_indices)} of {len(replies)} {noun} at "
            f"{deadline_ms=}: run the command again to retry only those"
        )
    for reply in replies[len(clauses) :]:
        if reply.output and reply.output.error:
            raise _create_length_error(reply.query)
    records = {record.epoch: record for record in await client.fetch_epoch_records(replies)}
    return build_bundle(
        document, checkpoint.nonce, model_id, clauses, replies, records.get, questions
    )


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
