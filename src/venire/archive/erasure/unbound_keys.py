"""Asks every gateway whether it holds a submission that it may still bind."""

import asyncio
from contextlib import suppress
from itertools import islice
from typing import Final

from venire.archive.feed_server import FeedServer
from venire.archive.follower import Follower
from venire.replica.messages import MAX_QUERY_KEY_COUNT, FindUnboundKeys, UnboundKeys
from venire.replica.peers import RECONNECT_TIMEOUT_S

# Each query makes every gateway scan its admission queues, so concurrent callers share one.
_QUERY_INTERVAL_S: Final = 0.1
# How long a gateway that is silent, or is reconnecting, may take to report its status again.
_LIVENESS_TIMEOUT_S: Final = 2.0


class UnboundKeyFinder:
    def __init__(self, follower: Follower, feed: FeedServer) -> None:
        self._follower = follower
        self._feed = feed
        self._results: dict[bytes, asyncio.Future[bool]] = {}  # By each key of a later query.
        self._query_event = asyncio.Event()

    async def may_be_held(self, request_key: bytes) -> bool:
        """Return False only if every gateway has denied it since this call began."""
        future = self._results.setdefault(request_key, asyncio.get_running_loop().create_future())
        self._query_event.set()
        # The queue, the wait for a silent gateway and the query share one timeout.
        await asyncio.wait([future], timeout=_LIVENESS_TIMEOUT_S)
        return not future.done() or future.result()

    async def run(self) -> None:
        while True:
            await self._query_event.wait()
            with suppress(TimeoutError):
                async with asyncio.timeout(_LIVENESS_TIMEOUT_S):
                    await self._follower.wait_until(self._are_gateways_live)
            can_query = (
                self._are_gateways_live() and not self._follower.lease.may_have_retired_holder()
            )
            # Without a query every key may be held, so the limit of a query does not apply.
            keys = tuple(islice(self._results, MAX_QUERY_KEY_COUNT if can_query else None))
            futures = [self._results.pop(key) for key in keys]
            if not self._results:
                self._query_event.clear()
            held_keys = await self._query_gateways(keys) if can_query else set(keys)
            for key, future in zip(keys, futures, strict=True):
                future.set_result(key in held_keys)
            await asyncio.sleep(_QUERY_INTERVAL_S)

    def _list_gateways(self) -> set[str]:
        gateways = self._follower.get_epoch().policy.gateways
        return {spec.name for spec in gateways} | {self._follower.name}

    def _are_gateways_live(self) -> bool:
        live_names = self._follower.get_serving_reports().keys() | {self._follower.name}
        return live_names >= self._list_gateways()

    async def _query_gateways(self, keys: tuple[bytes, ...]) -> set[bytes]:
        held_keys, query = set[bytes](), FindUnboundKeys(keys)
        for response in await asyncio.gather(
            *(self._query_gateway(name, query) for name in sorted(self._list_gateways()))
        ):
            held_keys.update(response.request_keys if isinstance(response, UnboundKeys) else keys)
        return held_keys

    async def _query_gateway(self, name: str, query: FindUnboundKeys) -> object:
        """Return None if the gateway does not answer."""
        if name == self._follower.name or name in self._follower.light_statuses:
            return await self._feed.connections[name].send_query(query)
        if live_peer := self._follower.peers.get_live_peers().get(name):
            return await live_peer[0].send_query(query, timeout_s=RECONNECT_TIMEOUT_S)
        return None
