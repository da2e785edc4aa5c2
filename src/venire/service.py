"""Process setup that every long-running role shares."""

import asyncio
import contextlib
import json
import logging
import resource
import signal
from collections.abc import Coroutine
from datetime import UTC, datetime
from typing import Any, Final

import uvloop

logger = logging.getLogger(__name__)

_STANDARD_ATTRIBUTES: Final = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    """One JSON object per line. Fields passed in `extra=` become members; bytes become hex."""

    def __init__(self, service_name: str) -> None:
        super().__init__()
        self._service_name = service_name

    def format(self, record: logging.LogRecord) -> str:
        members = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "service": self._service_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        for name, value in vars(record).items():
            if name not in _STANDARD_ATTRIBUTES:
                members.setdefault(name, value)
        if record.exc_info:
            members["exception"] = self.formatException(record.exc_info)
        return json.dumps(members, default=_encode_field)


def _encode_field(value: object) -> str:
    return value.hex() if isinstance(value, bytes) else str(value)


def run_service(coroutine: Coroutine[Any, Any, object], *, name: str) -> None:
    """Run `coroutine` on uvloop with JSON logging to standard error.

    SIGTERM or SIGINT cancels it, and the call returns once its cleanup has finished. A process
    that ignores SIGTERM keeps its signal dispositions.
    """
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
    raise_open_file_limit()
    uvloop.run(_run_until_signal(coroutine))


def raise_open_file_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    # macOS reports an infinite hard limit but rejects it as a soft limit.
    with contextlib.suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


async def _run_until_signal(coroutine: Coroutine[Any, Any, object]) -> None:
    task = asyncio.create_task(coroutine)
    is_stopping = False

    def handle_signal(signal_number: signal.Signals) -> None:
        nonlocal is_stopping
        # A second cancellation would interrupt the cleanup.
        if not is_stopping:
            is_stopping = True
            logger.info("stopping", extra={"signal": signal_number.name})
            task.cancel()

    # systemd signals every process of a service, but a child must outlast its parent's shutdown.
    is_child = signal.getsignal(signal.SIGTERM) == signal.SIG_IGN
    for signal_number in () if is_child else (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, handle_signal, signal_number)
    try:
        await task
    except asyncio.CancelledError:
        if not is_stopping:
            raise
