"""Completes a chunk of requests through the bulk route, across failures and refusals."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import aclosing
from dataclasses import dataclass
from typing import Final

import msgspec

from venire.client.endpoint import Endpoint
from venire.client.errors import GatewayError, OverloadedError, UnavailableError, build_status_error
from venire.client.failover import GatewayPool, compute_backoff_s
from venire.errors import VenireError
from venire.protocol.api import BulkSubmission, InvalidRequestError, Problem, Submission
from venire.protocol.certificate import Reply
from venire.protocol.encoding import hash_fields
from venire.protocol.errors import VerificationError
from venire.protocol.limits import MAX_REQUEST_ID_SIZE_BYTES
from venire.runtime import cancel_tasks

# Chunks far below the route's limits spread a job evenly over the gateways.
_CHUNK_SIZE: Final = 256
_CHUNK_SIZE_BYTES: Final = 512 * 1024
# A gateway that sends no result for this long is probed.
_SILENCE_TIMEOUT_S: Final = 0.25
_RESUBMISSION_SUFFIX: Final = "~retry"
# A chunk logs its last error once, after failing for this share of its retry timeout.
_NOTICE_TIMEOUT_RATIO: Final = 0.2

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class Item:
    index: int
    submission: Submission
    resubmission_count: int = 0


def derive_request_id(refused_request_id: str) -> str:
    """Return the ID under which a refused request is submitted again.

    It is deterministic, so a job that is run again finds its earlier answers. An ID that is
    too long for the suffix is replaced by its hash.
    """
    request_id = refused_request_id + _RESUBMISSION_SUFFIX
    if len(request_id.encode()) <= MAX_REQUEST_ID_SIZE_BYTES:
        return request_id
    return hash_fields("resubmission", refused_request_id).hex() + _RESUBMISSION_SUFFIX


def split_submissions(submissions: Iterable[Submission]) -> Iterator[dict[str, Item]]:
    """Yield chunks by request ID. A repeated ID starts a new chunk."""
    chunk: dict[str, Item] = {}
    size_bytes = 0
    for index, submission in enumerate(submissions):
        try:
            submission.check_limits()
        except InvalidRequestError as error:
            raise InvalidRequestError(f"request at index {index}: {error}") from None
        is_full = len(chunk) == _CHUNK_SIZE or size_bytes >= _CHUNK_SIZE_BYTES
        if is_full or submission.request_id in chunk:
            yield chunk
            chunk, size_bytes = {}, 0
        chunk[submission.request_id] = Item(index, submission)
        size_bytes += len(msgspec.json.encode(submission))
    if chunk:
        yield chunk


@dataclass(kw_only=True)
class ChunkSubmitter:
    pool: GatewayPool
    check_reply: Callable[[Endpoint, Reply, Submission], Awaitable[Reply]]
    # Receives each request's outcome, or the error that no retry would change.
    handle_result: Callable[[int, Reply | GatewayError], None]
    # The items without a final reply, by their current request ID.
    pending: dict[str, Item]
    max_resubmission_count: int
    deadline_s: float
    retry_timeout_s: float
    _line_count: int = 0

    async def run(self) -> None:
        failure_count, first_failure_time_s = 0, 0.0
        distrusted: set[Endpoint] = set()
        has_logged = False
        while self.pending:
            endpoints = self.pool.order_endpoints()
            endpoint = next(item for item in endpoints if item not in distrusted)
            pending_count = len(self.pending)
            try:
                await self._call_gateway(endpoint)
                failure_count = 0
            except (UnavailableError, VerificationError) as error:
                if isinstance(error, VerificationError):
                    distrusted.add(endpoint)
                timeout_s = self.retry_timeout_s
                if isinstance(error, OverloadedError):
                    timeout_s += self.deadline_s
                else:
                    self.pool.mark_unhealthy(endpoint)
                if failure_count == 0 or len(self.pending) < pending_count:
                    failure_count, first_failure_time_s = 0, time.monotonic()
                failed_s = time.monotonic() - first_failure_time_s
                if failed_s >= timeout_s or len(distrusted) == len(self.pool.endpoints):
                    raise
                if not has_logged and failed_s >= _NOTICE_TIMEOUT_RATIO * timeout_s:
                    has_logged = True
                    _logger.info("Retrying for up to %g s. Last error: %s", timeout_s, error)
                await asyncio.sleep(compute_backoff_s(error, failure_count))
                failure_count += 1

    async def _call_gateway(self, endpoint: Endpoint) -> None:
        """Submit the pending items, and abandon the call if the gateway stops serving."""
        task = asyncio.create_task(self._read_results(endpoint))
        end_time_s = time.monotonic() + self.deadline_s + self.retry_timeout_s
        try:
            while time.monotonic() < end_time_s:
                line_count = self._line_count
                await asyncio.wait([task], timeout=_SILENCE_TIMEOUT_S)
                # Silence alone is normal: a chunk can wait in the background for many seconds.
                is_live = (
                    task.done()
                    or self._line_count > line_count
                    or await self.pool.probe_readiness(endpoint)
                )
                if task.done():
                    return task.result()
                if not is_live and self._line_count == line_count:
                    self.pool.mark_unhealthy(endpoint)
                    if any(map(self.pool.is_healthy, self.pool.endpoints)):
                        break
            raise UnavailableError(f"{endpoint.url} stopped responding")
        finally:
            await cancel_tasks(task)

    async def _read_results(self, endpoint: Endpoint) -> None:
        unanswered = dict(self.pending)
        body = msgspec.json.encode(BulkSubmission([i.submission for i in unanswered.values()]))
        error: VenireError | None = None
        async with aclosing(endpoint.stream_lines("/v1/bulk", body)) as lines:
            async for line in lines:
                self._line_count += 1
                await asyncio.sleep(0)  # Verifying a backlog must not make probes time out.
                result = _decode_result(endpoint, line)
                item = unanswered.pop(result.request_id or "", None)
                if item is None:
                    raise VerificationError(f"{endpoint.url} replied to an ID that was not sent")
                if isinstance(result, Reply):
                    self._finish_item(
                        item, await self.check_reply(endpoint, result, item.submission)
                    )
                    continue
                message = f"{endpoint.url} rejected {result.request_id!r}: {result.detail}"
                item_error = build_status_error(result.status, message)
                if isinstance(item_error, UnavailableError):
                    error = item_error
                else:
                    del self.pending[item.submission.request_id]
                    self.handle_result(item.index, item_error)
        if error:
            raise error
        if unanswered:
            raise UnavailableError(f"{endpoint.url} omitted {len(unanswered)} results")

    def _finish_item(self, item: Item, reply: Reply) -> None:
        del self.pending[reply.request_id]
        if reply.status == "refused" and item.resubmission_count < self.max_resubmission_count:
            request_id = derive_request_id(reply.request_id)
            if request_id not in self.pending:
                submission = msgspec.structs.replace(item.submission, request_id=request_id)
                self.pending[request_id] = Item(item.index, submission, item.resubmission_count + 1)
                return
        self.handle_result(item.index, reply)


def _decode_result(endpoint: Endpoint, line: bytes) -> Reply | Problem:
    try:
        return endpoint.decode_value(line, Reply)
    except UnavailableError:
        return endpoint.decode_value(line, Problem)
