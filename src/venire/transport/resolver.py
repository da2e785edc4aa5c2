"""DNS lookups that delay only the connections to their own name.

`getaddrinfo` cannot be cancelled, so in a shared pool the lookups of a name without replies would
occupy every thread. Here each name has at most one lookup in flight, in a thread of its own.
"""

import asyncio
import socket
import threading
from collections import OrderedDict
from contextlib import suppress
from typing import Any, Final, NamedTuple
from weakref import WeakKeyDictionary

# After this time, a lookup's callers use the name's previous addresses, if it has any.
FALLBACK_TIMEOUT_S: Final = 1.0
# Volunteers choose the names of their caches, so the least recently resolved names are forgotten.
_MAX_NAME_COUNT: Final = 4096


class Address(NamedTuple):
    family: socket.AddressFamily
    socket_address: tuple[Any, ...]


class _Resolver:
    def __init__(self) -> None:
        self._lookups: dict[tuple[str, int], asyncio.Future[list[Address] | OSError]] = {}
        self._addresses: OrderedDict[tuple[str, int], list[Address]] = OrderedDict()

    async def resolve_name(self, key: tuple[str, int]) -> list[Address]:
        lookup, previous = self._lookups.get(key), self._addresses.get(key)
        if lookup is None:
            loop = asyncio.get_running_loop()
            threading.Thread(target=self._run_lookup, args=(loop, key), daemon=True).start()
            lookup = self._lookups[key] = loop.create_future()
        await asyncio.wait([lookup], timeout=FALLBACK_TIMEOUT_S if previous else None)
        if addresses := self._addresses.get(key):
            return addresses
        result = await asyncio.shield(lookup)
        if isinstance(result, OSError):
            raise socket.gaierror(result.errno, f"cannot resolve {key[0]!r}: {result.strerror}")
        return result

    def _run_lookup(self, loop: asyncio.AbstractEventLoop, key: tuple[str, int]) -> None:
        result: list[Address] | OSError
        try:
            result = _list_addresses(*key)
        except OSError as error:
            result = error
        except UnicodeError as error:  # The name has an empty or oversized label.
            result = socket.gaierror(socket.EAI_NONAME, str(error))
        with suppress(RuntimeError):  # The loop has been closed.
            loop.call_soon_threadsafe(self._finish_lookup, key, result)

    def _finish_lookup(self, key: tuple[str, int], result: list[Address] | OSError) -> None:
        if isinstance(result, list):
            self._addresses[key] = result
            self._addresses.move_to_end(key)
            if len(self._addresses) > _MAX_NAME_COUNT:
                self._addresses.popitem(last=False)
        elif result.errno != socket.EAI_AGAIN:
            self._addresses.pop(key, None)
        self._lookups.pop(key).set_result(result)


_RESOLVERS: Final = WeakKeyDictionary[asyncio.AbstractEventLoop, _Resolver]()


async def resolve_host(host: str, port: int) -> list[Address]:
    """Return the TCP addresses of `host`, or raise OSError. The caller sets the timeout.

    While DNS is slow or fails temporarily, the result is that of the latest successful lookup.
    """
    with suppress(OSError, UnicodeError):
        return _list_addresses(host, port, socket.AI_NUMERICHOST)
    resolver = _RESOLVERS.setdefault(asyncio.get_running_loop(), _Resolver())
    return await resolver.resolve_name((host, port))


def _list_addresses(host: str, port: int, flags: int = 0) -> list[Address]:
    results = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags)
    return [Address(family, address) for family, *_, address in results]
