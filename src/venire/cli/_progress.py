"""Progress on standard error, with the rate and the remaining time, also without a terminal."""

import sys
import threading
import time
from collections import deque
from datetime import timedelta
from typing import Final, Self

_TERMINAL_INTERVAL_S: Final = 0.5
_LOG_INTERVAL_S: Final = 5.0
# With the start-up of the command, the first line then comes within 5 s.
_MAX_FIRST_DELAY_S: Final = 3.0
_RATE_WINDOW_S: Final = 30.0
_CLEAR_LINE: Final = "\r\x1b[K"


class Progress:
    """A thread prints it, so a stalled job still shows that it is stalled."""

    def __init__(self) -> None:
        self._file = sys.stderr
        self._is_terminal = self._file.isatty()
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._print_lines, daemon=True)
        self.start_stage("Starting")

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stop_event.set()
        self._thread.join()

    def start_stage(self, label: str, *, total: int | None = None, done: int = 0) -> None:
        self._stage = _Stage(label, total, done)

    def advance(self, count: int) -> None:
        self._stage.done_count += count

    def _print_lines(self) -> None:
        prefix, suffix = (_CLEAR_LINE, "") if self._is_terminal else ("", "\n")
        interval_s = _TERMINAL_INTERVAL_S if self._is_terminal else _LOG_INTERVAL_S
        delay_s = min(interval_s, _MAX_FIRST_DELAY_S)
        while not self._stop_event.wait(delay_s):
            line = self._stage.format_line(time.monotonic())
            print(prefix + line, end=suffix, file=self._file, flush=True)
            delay_s = interval_s
        print(prefix, end="", file=self._file, flush=True)


class _Stage:
    def __init__(self, label: str, total: int | None, done_count: int) -> None:
        self._label = label
        self._total = total
        self._samples = deque([(time.monotonic(), done_count)])
        self.done_count = done_count

    def format_line(self, now_s: float) -> str:
        samples, done_count = self._samples, self.done_count
        while len(samples) > 1 and samples[1][0] <= now_s - _RATE_WINDOW_S:
            samples.popleft()
        start_time_s, start_count = samples[0]
        samples.append((now_s, done_count))
        rate = (done_count - start_count) / max(now_s - start_time_s, 1e-3)
        if self._total is None:
            return f"{self._label}: {done_count:,}, {rate:,.0f}/s" if done_count else self._label
        prefix = f"{self._label}: {done_count:,} of {self._total:,}"
        if not rate:
            return f"{prefix}, none finished in the last {now_s - start_time_s:.0f} s"
        remaining = timedelta(seconds=round((self._total - done_count) / rate))
        return f"{prefix}, {rate:,.0f}/s, {remaining} left"
