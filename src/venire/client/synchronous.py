"""The blocking client: an `AsyncClient` on an event loop in a background thread."""

import asyncio
import os
import threading
from collections.abc import Callable, Coroutine, Generator, Iterable, Iterator, Sequence
from concurrent.futures import CancelledError
from contextlib import closing, contextmanager, suppress
from functools import wraps
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from venire.client.asynchronous import (
    DEFAULT_RESUBMISSION_COUNT,
    DEFAULT_RETRY_TIMEOUT_S,
    AsyncClient,
    create_encoding_factory,
)
from venire.client.bulk import BulkOptions
from venire.client.config import load_client_config
from venire.client.tasks import TaskFactory
from venire.client.workers import WorkerPool
from venire.errors import VenireError
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS
from venire.protocol.certificate import Reply
from venire.protocol.inputs import ModelInput
from venire.runtime import cancel_tasks

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class ClientStateError(VenireError):
    """The client is closed, or cannot serve a call from this thread or process."""


def _make_blocking(
    method: Callable[Concatenate[AsyncClient, Parameters], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["Client", Parameters], Result]:
    @wraps(method)
    def call_method(
        client: "Client", /, *arguments: Parameters.args, **keywords: Parameters.kwargs
    ) -> Result:
        return client._run_coroutine(method(client._client, *arguments, **keywords))

    return call_method


class Client:
    """Has the methods of `AsyncClient`. Several threads may share one instance."""

    def __init__(
        self,
        gateway_urls: Sequence[str],
        api_key: str,
        genesis_path: Path | str,
        *,
        ca_path: Path | None = None,
        retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S,
    ) -> None:
        self._client = AsyncClient(
            gateway_urls, api_key, genesis_path, ca_path=ca_path, retry_timeout_s=retry_timeout_s
        )
        self.tenant_id = self._client.tenant_id
        self.genesis = self._client.genesis
        self.compute_tag = self._client.compute_tag
        self._process_id = os.getpid()
        # Every call is either scheduled before `_cancel_calls`, or sees `_is_closed`.
        self._lock = threading.RLock()
        self._is_closed = False
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._run_loop, daemon=True)
        self._thread.start()

    @classmethod
    def from_config(cls, config_path: Path | str) -> Self:
        config = load_client_config(Path(config_path))
        return cls(config.gateway_urls, config.api_key, config.genesis_path, ca_path=config.ca_path)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    infer = _make_blocking(AsyncClient.infer)
    get_reply = _make_blocking(AsyncClient.get_reply)
    infer_many = _make_blocking(AsyncClient.infer_many)
    erase_request = _make_blocking(AsyncClient.erase_request)
    list_models = _make_blocking(AsyncClient.list_models)
    verify_replies = _make_blocking(AsyncClient.verify_replies)
    fetch_epoch_records = _make_blocking(AsyncClient.fetch_epoch_records)

    def iterate_replies(
        self,
        texts: Iterable[str | ModelInput],
        *,
        request_ids: Iterable[str] | None = None,
        deadline_ms: int = DEFAULT_BULK_DEADLINE_MS,
        model: str | None = None,
        max_resubmission_count: int = DEFAULT_RESUBMISSION_COUNT,
    ) -> Generator[Reply, None, None]:
        """See `AsyncClient.iterate_replies`. The calling thread reads `texts`."""
        options = BulkOptions(deadline_ms, model, max_resubmission_count)
        create_task = create_encoding_factory(texts, request_ids, options)
        with (
            self.open_workers() as workers,
            closing(self.run_tasks(create_task, workers, deadline_ms=deadline_ms)) as chunks,
        ):
            for results in chunks:
                yield from results.iterate_replies()

    @contextmanager
    def open_workers(self) -> Iterator[WorkerPool | None]:
        """For this package's jobs: yield the processes that their stages share."""
        workers = self._client.create_workers()
        try:
            yield workers
        finally:
            self.stop_workers(workers)

    def stop_workers(self, workers: WorkerPool | None) -> None:
        """For this package's jobs: free the memory of a stage. The next task starts new workers."""
        if workers:
            with suppress(ClientStateError):  # `close` has ended them.
                self._run_coroutine(workers.close())

    def run_tasks(
        self,
        create_task: TaskFactory[Result],
        workers: WorkerPool | None,
        *,
        deadline_ms: int,
        item_count: int = 0,
    ) -> Generator[Result, None, None]:
        """For this package's jobs: yield the result of each task, in order."""
        runner = self._client.create_runner(workers, deadline_ms, item_count)
        try:
            for task in runner.iterate_steps(create_task):
                yield from self._run_coroutine(runner.advance(task))
        finally:
            with suppress(ClientStateError):  # `close` has ended the tasks.
                self._run_coroutine(runner.aclose())

    def close(self) -> None:
        """End the calls of other threads with ClientStateError."""
        if os.getpid() != self._process_id:
            return  # The connections belong to the parent process.
        self._check_caller()
        with self._lock:
            if self._is_closed:
                return
            self._is_closed = True
        asyncio.run_coroutine_threadsafe(self._cancel_calls(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run_loop(self) -> None:
        """If `handle_reply` raises one of these, its call gets it too, once the loop continues."""
        while True:
            with suppress(SystemExit, KeyboardInterrupt):
                self._loop.run_forever()
                return

    def _check_caller(self) -> None:
        if os.getpid() != self._process_id:
            raise ClientStateError("this Client was created before fork: create one per process")
        if threading.current_thread() is self._thread:
            raise ClientStateError(
                "handle_reply must not call its own Client: use another, or call it afterward"
            )

    async def _cancel_calls(self) -> None:
        await cancel_tasks(*(t for t in asyncio.all_tasks() if t is not asyncio.current_task()))
        await self._client.close()

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        call_lock = threading.Lock()

        async def run_call() -> Result:
            with call_lock:
                return await coroutine

        try:
            self._check_caller()
            with self._lock:
                if self._is_closed:
                    raise ClientStateError("the client is closed")
                future = asyncio.run_coroutine_threadsafe(run_call(), self._loop)
        except ClientStateError:
            coroutine.close()
            raise
        try:
            return future.result()
        except CancelledError:
            raise ClientStateError("the client was closed during the call") from None
        finally:
            # KeyboardInterrupt must not leave the call, and so its `handle_reply`, running.
            future.cancel()
            with call_lock:
                pass
