"""The asyncio client."""

import asyncio
import hmac
import logging
import math
import secrets
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator, Sequence
from contextlib import aclosing, suppress
from functools import cached_property, partial
from itertools import starmap
from numbers import Integral
from pathlib import Path
from typing import Any, Final, Self

import aiohttp
import msgspec

from venire.client.bulk import (
    BulkOptions,
    ChunkSubmitter,
    JobProgress,
    split_submissions,
)
from venire.client.bulk_tasks import (
    CallbackTask,
    EncodedResults,
    EncodingTask,
    check_submissions,
    take_submissions,
)
from venire.client.config import (
    ClientConfigError,
    load_client_config,
    parse_gateway_url,
    require_private_transport,
)
from venire.client.endpoint import Endpoint, create_session, format_request_target
from venire.client.erasure import erase_request_id
from venire.client.errors import GatewayError, PrunedError, UnavailableError, UnknownRequestError
from venire.client.failover import GatewayPool
from venire.client.hedging import HedgedCall
from venire.client.resubmissions import iterate_copy_ids
from venire.client.tasks import Result, TaskFactory, TaskRunner
from venire.client.verification import OnlineVerifier
from venire.client.window import RequestWindow
from venire.client.workers import WorkerPool, count_usable_cores
from venire.errors import VenireError
from venire.protocol import api
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS, Submission
from venire.protocol.certificate import Reply
from venire.protocol.epochs import EpochRecord
from venire.protocol.errors import VerificationError
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import DEFAULT_DEADLINE_MS, MAX_DEADLINE_MS
from venire.protocol.policy import DEFAULT_MODEL_ALIAS, decode_genesis
from venire.runtime import cancel_tasks, run_together, split_chunks

DEFAULT_RETRY_TIMEOUT_S: Final = 10.0
DEFAULT_RESUBMISSION_COUNT: Final = 2
_EPOCH_FETCH_TIMEOUT_S: Final = 60.0
# A smaller submission has about one window, so its slow call does not add a lookup to an overload.
_MIN_LONG_BODY_SIZE_BYTES: Final = 1_000
_MODEL_LOOKUP_DELAY_S: Final = 1.0
# Each gateway has its own verifier, so a batch that spans two chunks may be verified twice.
_VERIFICATION_CHUNK_SIZE: Final = 1_000

_logger = logging.getLogger(__name__)


class AsyncClient:
    """Submits requests and returns only outcomes whose certificates verify."""

    def __init__(
        self,
        gateway_urls: Sequence[str],
        api_key: str,
        genesis_path: Path | str,
        *,
        ca_path: Path | None = None,
        retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S,
    ) -> None:
        """A call keeps retrying for `retry_timeout_s` beyond its deadline or wait time."""
        if isinstance(gateway_urls, str) or not gateway_urls:
            raise ClientConfigError("gateway_urls must be a list of at least one URL")
        self.gateway_urls = [parse_gateway_url(url) for url in gateway_urls]
        for url in self.gateway_urls:
            require_private_transport(url)
        self.tenant_id = api.parse_tenant_id(api_key)
        self.genesis = decode_genesis(Path(genesis_path).read_bytes())
        self._api_key = api_key
        self._ca_path = ca_path
        self._retry_timeout_s = retry_timeout_s
        self.create_copy = partial(
            AsyncClient,
            self.gateway_urls,
            api_key,
            Path(genesis_path).absolute(),
            ca_path=ca_path,
            retry_timeout_s=retry_timeout_s,
        )
        self._progress_by_model: defaultdict[str | None, JobProgress] = defaultdict(JobProgress)

    @classmethod
    def from_config(cls, config_path: Path | str) -> Self:
        config = load_client_config(Path(config_path))
        return cls(config.gateway_urls, config.api_key, config.genesis_path, ca_path=config.ca_path)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._pool.close()
        await self._session.close()

    async def infer(
        self,
        text: str,
        *,
        request_id: str | None = None,
        deadline_ms: int | None = None,
        model: str | None = None,
        query: str | None = None,
        truncate: bool = False,
    ) -> Reply:
        """Return the verified outcome of `text`, whose status is "certified" or "refused".

        `model` is a name or an ID in hex, and the certificate must be for that model. `query`
        is the question or search query for `text`. With `truncate`, only its first window is read.
        """
        request_id = _generate_request_id() if request_id is None else request_id
        submission = _create_submission(request_id, text, deadline_ms, model, query, bool(truncate))
        submission.check_limits()
        body = msgspec.json.encode(submission)

        async def submit_request(endpoint: Endpoint) -> Reply:
            reply = await endpoint.fetch_value("/v1/requests", Reply, body)
            return await self._check_outcome(endpoint, reply, submission)

        timeout_s = (deadline_ms or DEFAULT_DEADLINE_MS) / 1000 + self._retry_timeout_s
        call = HedgedCall(self._pool, submit_request)
        if deadline_ms is not None or len(body) < _MIN_LONG_BODY_SIZE_BYTES:
            return await call.run(timeout_s)
        extension = asyncio.create_task(self._follow_default_deadline(call, submission))
        try:
            return await call.run(timeout_s)
        finally:
            await cancel_tasks(extension)

    async def get_reply(self, request_id: str, *, wait_ms: int = 0) -> Reply:
        """Return the verified outcome of `request_id`, or a "pending" reply after `wait_ms`."""
        api.check_request_id(request_id)
        loop = asyncio.get_running_loop()
        start_time_s = loop.time()

        async def read_request(endpoint: Endpoint) -> Reply:
            elapsed_ms = math.floor(1000 * (loop.time() - start_time_s))
            remaining_ms = wait_ms - min(elapsed_ms, max(wait_ms, 0))
            target = f"{format_request_target(request_id)}&wait_ms={remaining_ms}"
            reply = await endpoint.fetch_value(target, Reply)
            fields = reply.get_input()._asdict()
            if reply != Reply(request_id=request_id, status="pending", **fields):
                return await self._check_outcome(endpoint, reply, Submission(request_id, **fields))
            return reply

        timeout_s = wait_ms / 1000 + self._retry_timeout_s
        return await HedgedCall(self._pool, read_request).run(timeout_s)

    async def erase_request(self, request_id: str) -> None:
        """Erase the text and the output of `request_id`, and of its resubmissions.

        The IDs stay bound. Finding the resubmissions takes reads. If those fail for
        `retry_timeout_s`, `request_id` is still erased, and a warning is logged.
        """
        api.check_request_id(request_id)
        request_ids, read_error = [request_id], None
        end_time_s = asyncio.get_running_loop().time() + self._retry_timeout_s
        try:
            find_reply = partial(self._find_reply, end_time_s=end_time_s)
            async for copy_id in iterate_copy_ids(request_id, find_reply):
                request_ids.append(copy_id)
        except (GatewayError, VerificationError) as error:
            read_error = error
        # The most distant ID is first, so that a repetition after an error finds the others.
        for item in reversed(request_ids):
            await erase_request_id(self._pool, item, timeout_s=self._retry_timeout_s)
        if read_error:
            _logger.warning(
                "Erased %r, but any resubmission of it may remain: %s", request_id, read_error
            )

    async def list_models(self) -> list[api.ModelDescription]:
        call = HedgedCall(
            self._pool, lambda endpoint: endpoint.fetch_value("/v1/models", api.ModelList)
        )
        return (await call.run(self._retry_timeout_s)).data

    async def infer_many(
        self,
        texts: Iterable[str | ModelInput],
        *,
        request_ids: Iterable[str] | None = None,
        deadline_ms: int = DEFAULT_BULK_DEADLINE_MS,
        model: str | None = None,
        concurrency: int | None = None,
        max_resubmission_count: int = DEFAULT_RESUBMISSION_COUNT,
        handle_reply: Callable[[int, Reply], None] | None = None,
    ) -> list[Reply]:
        """Return the verified outcome of each text, in the order of `texts`.

        A `ModelInput` in place of a text also has its query, and whether to truncate it.

        A refused request is submitted again under `derive_request_id`, at most
        `max_resubmission_count` times. `handle_reply` receives each index and final outcome as
        it arrives. Calling again with the same `request_ids` repeats no finished work.

        An error of one request, such as a conflict, is raised after all the others have finished,
        and its `results` holds theirs.

        The calls in flight grow until the network is the limit, unless `concurrency` fixes them.
        """
        if concurrency is not None and concurrency < 1:
            raise ValueError(f"{concurrency=} must be at least 1")
        options = BulkOptions(deadline_ms, model, max_resubmission_count)
        # Every request is checked against the limits before any is sent.
        submissions = iter(list(_create_submissions(texts, request_ids, options)))
        taken_count = 0
        results: dict[int, Reply | GatewayError] = {}

        def store_result(index: int, result: Reply | GatewayError) -> None:
            results[index] = result
            if handle_reply and isinstance(result, Reply):
                handle_reply(index, result)

        def create_task(max_count: int) -> CallbackTask | None:
            nonlocal taken_count
            chunk = take_submissions(submissions, max_count)
            taken_count += len(chunk)
            first_index = taken_count - len(chunk)
            return CallbackTask(chunk, options, first_index, store_result) if chunk else None

        window = RequestWindow(deadline_s=deadline_ms / 1000, call_count=concurrency)
        async for _ in _drive_runner(TaskRunner(self, window, None), create_task):
            pass
        ordered, replies = [results[index] for index in range(len(results))], []
        for result in ordered:
            if isinstance(result, GatewayError):
                result.results = ordered
                raise result
            replies.append(result)
        return replies

    async def iterate_replies(
        self,
        texts: Iterable[str | ModelInput],
        *,
        request_ids: Iterable[str] | None = None,
        deadline_ms: int = DEFAULT_BULK_DEADLINE_MS,
        model: str | None = None,
        max_resubmission_count: int = DEFAULT_RESUBMISSION_COUNT,
    ) -> AsyncGenerator[Reply, None]:
        """Like `infer_many`, but in constant memory, and on several cores for a long input.

        It reads ahead of the replies. A request's error is raised in place of its reply.
        """
        options = BulkOptions(deadline_ms, model, max_resubmission_count)
        workers = self.create_workers()
        runner: TaskRunner[EncodedResults] = self.create_runner(workers, deadline_ms)
        chunks = _drive_runner(runner, create_encoding_factory(texts, request_ids, options))
        try:
            async with aclosing(chunks):
                async for results in chunks:
                    for reply in results.iterate_replies():
                        yield reply
        finally:
            if workers:
                await workers.close()

    def compute_tag(self, message: bytes) -> bytes:
        """For this package's jobs: return an HMAC that is specific to the API key and network."""
        network_id = self.genesis.compute_network_id()
        return hmac.digest(self._api_key.encode(), network_id + message, "sha256")

    def create_workers(self) -> WorkerPool | None:
        """For this package's jobs. No process starts before a task needs it."""
        return WorkerPool(self.create_copy) if count_usable_cores() > 1 else None

    def create_runner(
        self, workers: WorkerPool | None, deadline_ms: int, item_count: int = 0
    ) -> TaskRunner[Any]:
        """For this package's jobs. `item_count` is an estimate, or 0 if that is unknown."""
        return TaskRunner(self, RequestWindow(deadline_s=deadline_ms / 1000), workers, item_count)

    async def submit_chunk(
        self,
        submissions: Sequence[Submission],
        options: BulkOptions,
        handle_result: Callable[[int, Reply | GatewayError], None],
    ) -> None:
        """For this package's tasks, which have checked the limits of `submissions`."""
        submitters = (
            ChunkSubmitter(
                pool=self._pool,
                check_reply=self._check_outcome,
                handle_result=handle_result,
                pending=chunk,
                max_resubmission_count=options.max_resubmission_count,
                deadline_s=options.deadline_ms / 1000,
                retry_timeout_s=self._retry_timeout_s,
                progress=self._progress_by_model[options.model],
            )
            for chunk in split_submissions(submissions)
        )
        await run_together(*(submitter.run() for submitter in submitters))

    async def verify_replies(self, replies: Sequence[Reply], *, model: str | None = None) -> None:
        """Raise VerificationError unless each saved reply is a proven outcome of this tenant."""

        async def verify_chunk(chunk: Sequence[Reply], endpoint: Endpoint) -> None:
            for reply in chunk:
                await self._verifiers[endpoint].verify_reply(reply, model=model)

        for chunk in split_chunks(replies, _VERIFICATION_CHUNK_SIZE):
            await HedgedCall(self._pool, partial(verify_chunk, chunk)).run(_EPOCH_FETCH_TIMEOUT_S)

    async def fetch_epoch_records(self, replies: Sequence[Reply]) -> list[EpochRecord]:
        """Return the part of the public log with which `replies` verify offline."""

        async def collect_records(endpoint: Endpoint) -> list[EpochRecord]:
            verifier = OnlineVerifier(endpoint, self.genesis, self.tenant_id)
            return await verifier.collect_records(replies)

        timeout_s = _EPOCH_FETCH_TIMEOUT_S + self._retry_timeout_s
        return await HedgedCall(self._pool, collect_records).run(timeout_s)

    # aiohttp needs a running loop, which the constructor's caller may not have.
    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return create_session(
            api_key=self._api_key, ca_path=self._ca_path, gateway_urls=self.gateway_urls
        )

    @cached_property
    def _pool(self) -> GatewayPool:
        return GatewayPool([Endpoint(self._session, url) for url in self.gateway_urls])

    @cached_property
    def _verifiers(self) -> dict[Endpoint, OnlineVerifier]:
        return {
            endpoint: OnlineVerifier(endpoint, self.genesis, self.tenant_id)
            for endpoint in self._pool.endpoints
        }

    async def _follow_default_deadline(
        self, call: HedgedCall[Reply], submission: Submission
    ) -> None:
        """A gateway gives a text of many windows more time. Only a slow call asks how much."""
        await asyncio.sleep(_MODEL_LOOKUP_DELAY_S)
        with suppress(VenireError):
            for item in await self.list_models():
                aliases = (None, DEFAULT_MODEL_ALIAS) if item.is_default else ()
                if submission.model in (item.id, item.model_id, *aliases):
                    data = submission.get_input().encode()
                    deadline_ms = item.manifest.compute_default_deadline_ms(data)
                    call.extension_s = (
                        min(deadline_ms, MAX_DEADLINE_MS) - DEFAULT_DEADLINE_MS
                    ) / 1000

    async def _find_reply(self, request_id: str, *, end_time_s: float) -> Reply | None:
        """The reply is unverified: it only selects erasures, which any gateway can make itself."""

        async def read_request(endpoint: Endpoint) -> Reply:
            reply = await endpoint.fetch_value(format_request_target(request_id), Reply)
            if reply.request_id != request_id:
                raise VerificationError(f"{endpoint.url} replied for another request ID")
            return reply

        timeout_s = max(end_time_s - asyncio.get_running_loop().time(), 0)
        try:
            return await HedgedCall(self._pool, read_request).run(timeout_s)
        except (PrunedError, UnknownRequestError):
            return None

    async def _check_outcome(self, endpoint: Endpoint, reply: Reply, expected: Submission) -> Reply:
        if (reply.request_id, reply.get_input()) != (expected.request_id, expected.get_input()):
            raise VerificationError(f"{endpoint.url} replied for another request ID or text")
        if reply.status == "pending":
            raise UnavailableError(f"request {reply.request_id!r} is acknowledged but pending")
        return await self._verifiers[endpoint].verify_reply(reply, model=expected.model)


def create_encoding_factory(
    texts: Iterable[str | ModelInput], request_ids: Iterable[str] | None, options: BulkOptions
) -> TaskFactory[EncodedResults]:
    errors: list[Exception] = []

    def iterate_submissions() -> Iterator[Submission]:
        try:
            yield from _create_submissions(texts, request_ids, options)
        except Exception as error:  # The texts before it in the same task are still submitted.
            errors.append(error)

    submissions = iterate_submissions()

    def create_task(max_count: int) -> EncodingTask | None:
        chunk = take_submissions(submissions, max_count)
        if errors and not chunk:
            raise errors[0]
        return EncodingTask(chunk, options) if chunk else None

    return create_task


async def _drive_runner(
    runner: TaskRunner[Result], create_task: TaskFactory[Result]
) -> AsyncGenerator[Result, None]:
    async with aclosing(runner):
        for task in runner.iterate_steps(create_task):
            for result in await runner.advance(task):
                yield result


def _create_submissions(
    texts: Iterable[str | ModelInput], request_ids: Iterable[str] | None, options: BulkOptions
) -> Iterator[Submission]:
    if isinstance(texts, str | ModelInput):
        raise ValueError("texts must be an iterable of strings, not one string")
    identifiers = iter(_generate_request_id, None) if request_ids is None else request_ids

    def convert_input(item: str | ModelInput, request_id: str) -> Submission:
        text, query, truncate = item if isinstance(item, ModelInput) else ModelInput(item)
        deadline_ms, model, _ = options
        return _create_submission(request_id, text, deadline_ms, model, query, bool(truncate))

    pairs = zip(texts, identifiers, strict=request_ids is not None)
    return check_submissions(starmap(convert_input, pairs))


def _create_submission(*fields: object) -> Submission:
    return Submission(*map(_convert_to_builtin, fields))


def _convert_to_builtin(value: object) -> Any:
    """msgspec encodes neither a subclass of str, such as NumPy's, nor NumPy's integers."""
    if isinstance(value, str):
        return str.__str__(value)  # For a member of an enumeration, str() can return its name.
    return int(value) if isinstance(value, Integral) and not isinstance(value, int) else value


def _generate_request_id() -> str:
    return secrets.token_hex(16)
