"""The blocking client: an `AsyncClient` on an event loop in a background thread."""

import asyncio
import threading
from collections.abc import Callable, Coroutine, Sequence
from functools import wraps
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from venire.client.asynchronous import DEFAULT_RETRY_TIMEOUT_S, AsyncClient
from venire.client.config import load_client_config
from venire.runtime import cancel_tasks

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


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
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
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

    def close(self) -> None:
        if not self._loop.is_closed():
            self._run_coroutine(self._cancel_calls())
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _cancel_calls(self) -> None:
        await cancel_tasks(*(t for t in asyncio.all_tasks() if t is not asyncio.current_task()))
        await self._client.close()

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # KeyboardInterrupt must not leave the call running.
