"""The Python client. Names are imported on first use, so offline verification skips aiohttp."""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from venire.client.asynchronous import AsyncClient
    from venire.client.synchronous import Client

__all__ = ["AsyncClient", "Client"]

_MODULE_NAMES = {"AsyncClient": "asynchronous", "Client": "synchronous"}


def __getattr__(name: str) -> object:
    if name not in _MODULE_NAMES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_MODULE_NAMES[name]}"), name)
