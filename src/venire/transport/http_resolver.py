"""`resolve_host` for aiohttp, whose own lookups share the event loop's thread pool."""

import socket

from aiohttp.abc import AbstractResolver, ResolveResult

from venire.transport.resolver import resolve_host


class HttpResolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=address.socket_address[0],
                port=port,
                family=address.family,
                proto=socket.IPPROTO_TCP,
                flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
            )
            for address in await resolve_host(host, port)
            if family in (socket.AF_UNSPEC, address.family)
        ]

    async def close(self) -> None:
        """The lookups belong to the event loop, so there is nothing to release."""
