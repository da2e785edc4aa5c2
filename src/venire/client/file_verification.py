"""Verifies a file of saved replies offline, in constant memory and on every core."""

import multiprocessing
import os
import signal
import threading
from collections import Counter, deque
from collections.abc import Generator, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass, field
from functools import cache
from itertools import chain, islice
from pathlib import Path
from typing import BinaryIO, Final, NamedTuple

from venire.client.public_log import load_model_names, load_verifier
from venire.client.reply_files import (
    Document,
    convert_reply,
    decode_saved_reply,
    parse_documents,
    split_documents,
)
from venire.client.tasks import take_items
from venire.client.workers import WorkerError, count_usable_cores
from venire.protocol.certificate import Certificate, Reply
from venire.protocol.errors import VerificationError
from venire.runtime import tune_garbage_collector

# Neighboring blocks share a batch, whose pairings cost as much as 200 answers.
_BLOCK_REPLY_COUNT: Final = 2_000
_BLOCK_SIZE_BYTES: Final = 8 * 1024 * 1024
_PARSED_REPLY_SIZE_BYTES: Final = 16 * 1024
# A worker takes about as long to start as this many blocks take to verify.
_MAX_LOCAL_BLOCK_COUNT: Final = 3


class VerificationSettings(NamedTuple):
    log_directory: Path
    genesis_path: Path
    tenant_id: bytes | None
    model: str | None


class Failure(NamedTuple):
    reply_number: int  # Counts from 1 within its block.
    line_number: int
    cause: str
    is_malformed: bool  # Whether it is not even JSON.


@dataclass
class BlockResult:
    reply_count: int = 0
    failures: list[Failure] = field(default_factory=list)
    # Of the verified replies, by tenant ID and status.
    status_counts: Counter[tuple[bytes, str]] = field(default_factory=Counter)
    # The sizes of the eligible sets, by model ID, name and committee span.
    eligible_counts: dict[tuple[bytes, str | None, int], set[int]] = field(default_factory=dict)
    has_fields: bool = False
    starts_with_bundle: bool = False


def verify_file(
    file: BinaryIO, settings: VerificationSettings
) -> Generator[BlockResult, None, None]:
    """Yield the result of each block of replies, in order."""
    verifier, blocks = _BlockVerifier(settings), _iterate_blocks(file)
    first_blocks = deque(islice(blocks, _MAX_LOCAL_BLOCK_COUNT + 1))
    is_small, worker_count = len(first_blocks) <= _MAX_LOCAL_BLOCK_COUNT, count_usable_cores()
    if is_small or worker_count == 1:
        yield from map(verifier.verify_block, chain(first_blocks, blocks))
        return
    pool = ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn"), _start_worker)
    futures: deque[Future[BlockResult]] = deque()
    try:
        for block in chain(first_blocks, blocks):
            futures.append(pool.submit(_verify_in_worker, settings, block))
            if len(futures) > worker_count + worker_count // 2:
                yield futures.popleft().result()
        for future in futures:
            yield future.result()
    except BrokenProcessPool as error:
        raise WorkerError("a worker process has ended before its block was verified") from error
    finally:
        pool.shutdown(cancel_futures=True)


def _iterate_blocks(file: BinaryIO) -> Iterator[list[Document]]:
    def measure_document(document: Document) -> int:
        return len(document[1]) if isinstance(document[1], bytes) else _PARSED_REPLY_SIZE_BYTES

    documents = split_documents(file)
    while block := take_items(documents, _BLOCK_REPLY_COUNT, measure_document, _BLOCK_SIZE_BYTES):
        yield block


class _BlockVerifier:
    def __init__(self, settings: VerificationSettings) -> None:
        self._settings = settings
        self._verifier = load_verifier(settings.log_directory, settings.genesis_path)
        if settings.model:
            load_model_names(self._verifier, settings.log_directory)

    def verify_block(self, block: list[Document]) -> BlockResult:
        result = BlockResult()
        for line_number, document in block:
            if not isinstance(document, bytes):
                self._verify_document(line_number, document, result)
                continue
            try:
                reply, fields = decode_saved_reply(document)
            except VerificationError:
                # A line may hold several objects, and the other parser names each cause.
                for item in parse_documents([document], line_number):
                    self._verify_document(*item, result)
            else:
                result.has_fields |= bool(fields)
                self._verify_document(line_number, reply, result)
        return result

    def _verify_document(self, line_number: int, document: object, result: BlockResult) -> None:
        result.reply_count += 1
        if isinstance(document, VerificationError):
            result.failures.append(Failure(result.reply_count, line_number, str(document), True))
            return
        if isinstance(document, dict):
            result.has_fields |= "fields" in document
            result.starts_with_bundle |= "replies" in document and result.reply_count == 1
        try:
            reply = document if isinstance(document, Reply) else convert_reply(document)
            self._verify_reply(reply, result)
        except VerificationError as error:
            result.failures.append(Failure(result.reply_count, line_number, str(error), False))

    def _verify_reply(self, reply: Reply, result: BlockResult) -> None:
        settings, certificate = self._settings, reply.certificate
        self._verifier.verify_reply(reply, tenant_id=settings.tenant_id, model=settings.model)
        assert certificate is not None
        result.status_counts[certificate.tenant_id, reply.status] += 1
        if isinstance(certificate, Certificate):
            evidence, verified = certificate.evidence, self._verifier.verify_evidence(certificate)
            key = evidence.model_id, verified.model_name, evidence.get_span()
            result.eligible_counts.setdefault(key, set()).add(verified.eligible_count)


_get_worker_verifier: Final = cache(_BlockVerifier)


def _verify_in_worker(settings: VerificationSettings, block: list[Document]) -> BlockResult:
    return _get_worker_verifier(settings).verify_block(block)


def _start_worker() -> None:
    """The parent handles Ctrl-C, and a worker does not outlive it, even after SIGKILL."""

    def exit_after_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_after_parent, daemon=True).start()
    tune_garbage_collector()
