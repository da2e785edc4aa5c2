"""Appends a signer's clock readings.

A wall clock that other signers confirm gives only the first readings. Later ones count elapsed time
and stay close to log time, so no signer keeps an error that another could take for a confirmation.
"""

import asyncio
import logging
import math
import random
import time
from contextlib import suppress
from typing import Final

from venire.ledger.freshness import ReadingBaseline
from venire.ledger.ledger import HEARTBEAT_INTERVAL_MS
from venire.log.interface import LogUnavailableError
from venire.protocol.authorization import sign_tick
from venire.protocol.entries import ClockReading
from venire.protocol.threshold import compute_threshold
from venire.replica.replica import Replica

logger = logging.getLogger(__name__)

# Log time lags real time by about half of this, and so do refusals. Each reading costs a log
# write, but every signer must append one within the ledger's HEARTBEAT_INTERVAL_MS.
TICK_INTERVAL_S: Final = 0.3
# A network without pending requests is idle up to this many rounds per reading, which are those of
# a heartbeat and a lone request. All signers then read their clocks at each multiple of
# HEARTBEAT_INTERVAL_MS, so that their readings share log writes and each set of them cuts a round.
_MAX_IDLE_ROUND_COUNT: Final = 3
# A timer can fire a millisecond early.
_TIMER_MARGIN_S: Final = 0.002
# Half of the default deadline, so that a step of log time by this much refuses no such request.
MAX_CLOCK_DIFFERENCE_MS: Final = 5_000
# Three ticks. A reading that leads log time by more is wrong, and a larger step of the wall clock
# is ignored.
_MAX_DEVIATION_S: Final = 1.0
_COMPARISON_INTERVAL_S: Final = 0.02
_WARNING_INTERVAL_S: Final = 10.0


def _read_boot_time_s() -> float:
    """Unlike `time.monotonic`, this clock also advances while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


async def append_clock_readings(replica: Replica, clock_secret: bytes, *, offset_s: float) -> None:
    """Each reading is boot time plus an offset, which starts as `offset_s`."""
    ledger, baseline, log_offset_s = replica.ledger, ReadingBaseline(replica.ledger), -math.inf
    leading_ms, previous_round, step_ms = 0, 0, 1
    while True:
        now_s, time_ms = _read_boot_time_s(), ledger.time_ms
        # Log time is only ever seen late, so its highest offset is the best estimate.
        log_offset_s = max(log_offset_s, time_ms / 1000 - now_s)
        offset_s = max(offset_s, log_offset_s)
        if baseline.is_log_time_fresh():
            # Log time may have stopped since the baseline, so a leading reading is wrong only if
            # it still leads a threshold of the readings that were logged after it.
            if leading_ms - time_ms > 1000 * TICK_INTERVAL_S:
                offset_s = log_offset_s
            # The lead is measured within the ledger, so a slow log does not count.
            own_ms = baseline.get_new_readings_ms().get(replica.name, 0)
            leading_ms = own_ms if own_ms - time_ms > 1000 * _MAX_DEVIATION_S else 0
            baseline = ReadingBaseline(ledger)
        if abs((wall_offset_s := time.time() - now_s) - offset_s) <= _MAX_DEVIATION_S:
            offset_s = wall_offset_s
        time_ms = max(time_ms, int((now_s + offset_s) * 1000) // step_ms * step_ms)
        reading = ClockReading(round=ledger.header.round, time_ms=time_ms)
        await replica.append_entry(
            sign_tick(reading, network_id=ledger.network_id, clock_secret=clock_secret)
        )
        round_count, previous_round = ledger.header.round - previous_round, ledger.header.round
        if round_count <= _MAX_IDLE_ROUND_COUNT and not ledger.requests.pending:
            step_ms = HEARTBEAT_INTERVAL_MS
            delay_s = -(_read_boot_time_s() + offset_s) % (step_ms / 1000) + _TIMER_MARGIN_S
        else:
            # After an idle period, the signers spread their readings again.
            step_ms, delay_s = 1, TICK_INTERVAL_S * random.uniform(0 if step_ms > 1 else 0.9, 1.1)
        await asyncio.sleep(delay_s)


async def _wait_for_log_end(replica: Replica) -> None:
    end_position = None
    while end_position is None:
        with suppress(LogUnavailableError):
            end_position = await replica.log.get_end_position()
    await replica.wait_until(lambda: replica.ledger.position >= end_position)


async def wait_for_confirmed_offset(replica: Replica) -> float:
    """Return this clock's offset from boot time, once it is one of a threshold that agree."""
    await _wait_for_log_end(replica)
    baseline = ReadingBaseline(replica.ledger)
    warning_s = _read_boot_time_s() + _WARNING_INTERVAL_S
    while True:
        now_s, clock_ms = _read_boot_time_s(), replica.get_status().clock_ms
        peers, readings_ms = replica.peers.get_live_peers(), baseline.get_new_readings_ms()
        signers = replica.ledger.membership.epoch.policy.signers
        differences_ms = {}
        for signer in signers:
            if signer.name in peers:
                # A live peer's recent reading confirms too. It is right even if that peer's wall
                # clock has since jumped, and a signer of version 1 reports nothing else.
                times_ms = (peers[signer.name][1].clock_ms, readings_ms.get(signer.name, 0))
                differences_ms[signer.name] = min(abs(clock_ms - other) for other in times_ms)
        agreeing_count = sum(value <= MAX_CLOCK_DIFFERENCE_MS for value in differences_ms.values())
        if 1 + agreeing_count >= compute_threshold(len(signers)):
            return clock_ms / 1000 - now_s
        if now_s >= warning_s:
            warning_s = now_s + _WARNING_INTERVAL_S
            logger.warning(
                "too few signers confirm this clock", extra={"differences_ms": differences_ms}
            )
        await asyncio.sleep(_COMPARISON_INTERVAL_S)
