"""Completes a chunk of requests through the bulk route, across failures and refusals."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import msgspec

from venire.client.endpoint import Endpoint
from venire.client.errors import GatewayError, OverloadedError, UnavailableError, build_status_error
from venire.client.failover import GatewayPool, compute_backoff_s
from venire.errors import VenireError
from venire.protocol.api import MAX_BULK_REQUEST_COUNT, BulkSubmission, Problem, Submission
from venire.protocol.certificate import Reply
from venire.protocol.encoding import hash_fields
from venire.protocol.errors import VerificationError
from venire.protocol.limits import MAX_REQUEST_ID_SIZE_BYTES
from venire.runtime import cancel_tasks

# The largest submission still fits the body after this many bytes.
_CHUNK_SIZE_BYTES: Final = 512 * 1024
# A gateway that sends no result for this long is probed.
_SILENCE_TIMEOUT_S: Final = 0.25
# A call's connection is tested after this many silence timeouts without a result.
_STALL_TIMEOUT_FACTOR: Final = 16
# Lines that a call verifies before it yields to the loop: about 1 ms of work.
_SLICE_SIZE: Final = 8
_RESUBMISSION_SUFFIX: Final = "~retry"
# A chunk logs its last error once, after failing for this share of its retry timeout.
_NOTICE_TIMEOUT_RATIO: Final = 0.2

_logger = logging.getLogger(__name__)


class BulkOptions(NamedTuple):
    deadline_ms: int
    model: str | None
    max_resubmission_count: int


@dataclass(slots=True)
class Item:
    indices: list[int]  # Of the equal submissions.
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


def find_refused_id(request_id: str) -> str:
    """Return the ID that `derive_request_id` extends to `request_id`, or "" if there is none."""
    refused_id = request_id.removesuffix(_RESUBMISSION_SUFFIX)
    return "" if refused_id == request_id else refused_id


def split_submissions(submissions: Iterable[Submission]) -> Iterator[dict[str, Item]]:
    """Yield chunks by request ID. An ID that is repeated with another text starts a new chunk."""
    chunk: dict[str, Item] = {}
    size_bytes = 0
    for index, submission in enumerate(submissions):
        item = chunk.get(submission.request_id)
        if item and item.submission == submission:
            item.indices.append(index)
            continue
        if item or len(chunk) == MAX_BULK_REQUEST_COUNT or size_bytes >= _CHUNK_SIZE_BYTES:
            yield chunk
            chunk, size_bytes = {}, 0
        chunk[submission.request_id] = Item([index], submission)
        size_bytes += len(msgspec.json.encode(submission))
    if chunk:
        yield chunk


@dataclass(slots=True)
class JobProgress:
    """Shared by the chunks of one client's jobs for one model."""

    # The loop's time of the last result of any chunk.
    result_time_s: float = -math.inf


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
    progress: JobProgress = field(default_factory=JobProgress)
    _line_count: int = 0
    # The items for which the current call has sent no line.
    _unanswered: dict[str, Item] = field(default_factory=dict)
    _end_time_s: float = 0.0
    _stall_count: int = 0

    async def run(self) -> None:
        """Retry until `retry_timeout_s` after the deadline, which counts from the last result."""
        loop = asyncio.get_running_loop()
        failure_count, first_failure_time_s = 0, 0.0
        distrusted: set[Endpoint] = set()
        last_error: VenireError | None = None
        has_logged = False
        self._extend_timeout()
        while self.pending:
            endpoints = self.pool.order_endpoints()
            endpoint = next(item for item in endpoints if item not in distrusted)
            pending_count = len(self.pending)
            try:
                await self._call_gateway(endpoint)
                failure_count, last_error = 0, None
            except (UnavailableError, VerificationError) as error:
                if isinstance(error, VerificationError):
                    distrusted.add(endpoint)
                if not isinstance(error, OverloadedError):
                    self.pool.mark_unhealthy(endpoint)
                else:
                    self._follow_job_progress()
                if len(distrusted) == len(self.pool.endpoints):
                    raise
                if loop.time() >= self._end_time_s:
                    raise last_error or error from None
                if failure_count == 0 or len(self.pending) < pending_count:
                    failure_count, first_failure_time_s = 0, loop.time()
                failed_s, remaining_s = loop.time() - first_failure_time_s, self._get_remaining_s()
                is_expected = isinstance(error, OverloadedError)
                timeout_s = self.retry_timeout_s + (self.deadline_s if is_expected else 0)
                if not has_logged and failed_s >= _NOTICE_TIMEOUT_RATIO * timeout_s:
                    has_logged = True
                    _logger.info("Retrying for up to %.0f s. Last error: %s", remaining_s, error)
                await asyncio.sleep(min(compute_backoff_s(error, failure_count), remaining_s))
                if is_expected:
                    self._follow_job_progress()
                failure_count, last_error = failure_count + 1, error

    def _extend_timeout(self) -> None:
        timeout_s = self.deadline_s + self.retry_timeout_s
        self._end_time_s = asyncio.get_running_loop().time() + timeout_s

    def _follow_job_progress(self) -> None:
        """The client's other chunks can be the cause of a 429, so their results count too."""
        end_time_s = self.progress.result_time_s + self.deadline_s + self.retry_timeout_s
        self._end_time_s = max(self._end_time_s, end_time_s)

    def _get_remaining_s(self) -> float:
        return self._end_time_s - asyncio.get_running_loop().time()

    async def _call_gateway(self, endpoint: Endpoint) -> None:
        """Submit the pending items, and abandon the call if its gateway or connection fails."""
        task = asyncio.create_task(self._read_results(endpoint))
        stall_task = asyncio.create_task(self._wait_for_stall(endpoint))
        self.pool.balancer.record_start(endpoint)
        try:
            while self._get_remaining_s() > 0 and not stall_task.done():
                line_count = self._line_count
                await asyncio.wait([task], timeout=min(_SILENCE_TIMEOUT_S, self._get_remaining_s()))
                # Silence alone is normal: a chunk can wait in the background for many seconds.
                is_live = (
                    task.done()
                    or self._line_count > line_count
                    or await self.pool.check_readiness(endpoint, max_age_s=_SILENCE_TIMEOUT_S)
                )
                if task.done():
                    return task.result()
                if not is_live and self._line_count == line_count:
                    self.pool.mark_unhealthy(endpoint)
                    if any(map(self.pool.is_healthy, self.pool.endpoints)):
                        break
            raise UnavailableError(f"{endpoint.url} stopped responding")
        finally:
            self.pool.balancer.record_end(endpoint)
            await cancel_tasks(task, stall_task)

    async def _wait_for_stall(self, endpoint: Endpoint) -> None:
        """Return once another connection has received an outcome that the current call has not.

        The delay doubles with each stall, so that a slow transfer eventually completes.
        """
        timeout_s = delay_s = _STALL_TIMEOUT_FACTOR * _SILENCE_TIMEOUT_S * 2**self._stall_count
        while True:
            line_count = self._line_count
            await asyncio.sleep(delay_s)
            if self._line_count > line_count:
                continue
            if await self._probe_outcome(endpoint, timeout_s):
                await asyncio.sleep(delay_s)
                if self._line_count == line_count:
                    self._stall_count += 1
                    return
            timeout_s *= 2

    async def _probe_outcome(self, endpoint: Endpoint, timeout_s: float) -> bool:
        """Submit one unanswered item again, and return whether the current call is overdue."""
        if (item := next(iter(self._unanswered.values()), None)) is None:
            return True
        body = msgspec.json.encode(BulkSubmission([item.submission]))
        with suppress(GatewayError, TimeoutError):
            lines = endpoint.stream_lines("/v1/bulk", body)
            async with asyncio.timeout(timeout_s), aclosing(lines):
                async for line in lines:
                    result = _decode_result(endpoint, line)
                    return isinstance(result, Reply) or result.status in (400, 409, 410)
        return False

    async def _read_results(self, endpoint: Endpoint) -> None:
        unanswered = self._unanswered = dict(self.pending)
        body = msgspec.json.encode(BulkSubmission([i.submission for i in unanswered.values()]))
        error: VenireError | None = None
        async with aclosing(endpoint.stream_lines("/v1/bulk", body)) as lines:
            async for line in lines:
                self._line_count += 1
                if self._line_count % _SLICE_SIZE == 1:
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
                    self._extend_timeout()
                    self._report_result(item, item_error)
        if error:
            raise error
        if unanswered:
            raise UnavailableError(f"{endpoint.url} omitted {len(unanswered)} results")

    def _finish_item(self, item: Item, reply: Reply) -> None:
        del self.pending[reply.request_id]
        self.progress.result_time_s = asyncio.get_running_loop().time()
        self._extend_timeout()
        if reply.status == "refused" and item.resubmission_count < self.max_resubmission_count:
            request_id = derive_request_id(reply.request_id)
            if request_id not in self.pending:
                submission = msgspec.structs.replace(item.submission, request_id=request_id)
                self.pending[request_id] = Item(
                    item.indices, submission, item.resubmission_count + 1
                )
                return
        self._report_result(item, reply)

    def _report_result(self, item: Item, result: Reply | GatewayError) -> None:
        for index in item.indices:
            self.handle_result(index, result)


def _decode_result(endpoint: Endpoint, line: bytes) -> Reply | Problem:
    try:
        return endpoint.decode_value(line, Reply)
    except UnavailableError:
        return endpoint.decode_value(line, Problem)
