"""Runs the parts of a benchmark at once, and stops them all when one fails."""

import multiprocessing.connection
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from threading import Event
from typing import Final, TypeVar

from venire.cluster.bench.results import BenchError

Value = TypeVar("Value")

# The parent has threads, so it must not fork.
PROCESS_CONTEXT: Final = multiprocessing.get_context("spawn")
_POLL_INTERVAL_S: Final = 0.1


def run_threads(functions: Sequence[Callable[[Event], Value]], stop: Event) -> list[Value]:
    """Call each function with `stop`, which is set if any fails or the caller is interrupted."""
    with ThreadPoolExecutor(len(functions)) as executor:
        try:
            futures = [executor.submit(function, stop) for function in functions]
            for future in as_completed(futures):
                future.result()
        except BaseException:
            stop.set()
            raise
    return [future.result() for future in futures]


def run_process(function: Callable[[], None], stop: Event) -> None:
    """Call `function` in a new process, which is killed if `stop` is set."""
    process = PROCESS_CONTEXT.Process(target=function)
    process.start()
    # `join` and `is_alive` race with `start` in another thread, which also reaps children.
    while not multiprocessing.connection.wait([process.sentinel], _POLL_INTERVAL_S):
        if stop.is_set():
            process.kill()
    process.join()
    if process.exitcode and not stop.is_set():
        raise BenchError(f"a load process failed with exit code {process.exitcode}")
