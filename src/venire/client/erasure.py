"""Erases one request ID, and reports it as unused only if no attempt can still take effect."""

import asyncio

import aiohttp

from venire.client.endpoint import Endpoint, format_request_target
from venire.client.errors import OverloadedError, UnavailableError, UnknownRequestError
from venire.client.failover import GatewayPool
from venire.client.hedging import HedgedCall


async def erase_request_id(pool: GatewayPool, request_id: str, *, timeout_s: float) -> None:
    attempts: list[asyncio.Task[None]] = []

    async def run_attempt(endpoint: Endpoint) -> None:
        task = asyncio.create_task(endpoint.delete_resource(format_request_target(request_id)))
        attempts.append(task)
        await task

    try:
        await HedgedCall(pool, run_attempt).run(timeout_s)
    except UnknownRequestError as error:
        # The pool cancels the unanswered attempts after DRAIN_TIMEOUT_S.
        results = await asyncio.gather(*attempts, return_exceptions=True)
        if None in results:
            return
        if all(map(_is_rejection, results)):
            raise
        raise UnavailableError(
            f"{request_id=} is unbound, but an attempt to erase it has no definite result and may "
            "still take effect: submit nothing under that ID"
        ) from error


def _is_rejection(result: BaseException | None) -> bool:
    """Return whether a gateway rejected the attempt, or no connection was established for it."""
    return isinstance(result, UnknownRequestError | OverloadedError) or (
        result is not None and isinstance(result.__cause__, aiohttp.ClientConnectorError)
    )
