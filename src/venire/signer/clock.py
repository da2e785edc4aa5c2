"""Appends a signer's clock readings, once other signers have confirmed its clock."""

import asyncio
import logging
import random
import time
from typing import Final

from venire.protocol.authorization import sign_tick
from venire.protocol.entries import ClockReading
from venire.protocol.threshold import compute_threshold
from venire.replica.replica import Replica

logger = logging.getLogger(__name__)

# Log time lags real time by about half of this, and so do refusals. Each reading costs a log
# write, but every signer must append one within the ledger's HEARTBEAT_INTERVAL_MS.
TICK_INTERVAL_S: Final = 0.3
# Half of the default deadline, so that a step of log time by this much refuses no such request.
MAX_CLOCK_DIFFERENCE_MS: Final = 5_000
_COMPARISON_INTERVAL_S: Final = 0.02
_WARNING_INTERVAL_S: Final = 10.0


async def append_clock_readings(replica: Replica, clock_secret: bytes, *, offset_s: float) -> None:
    """Readings advance by monotonic time, so only the confirmed wall clock ever counts."""
    ledger = replica.ledger
    while True:
        now_s = time.monotonic()
        offset_s = max(offset_s, ledger.time_ms / 1000 - now_s)
        reading = ClockReading(round=ledger.header.round, time_ms=int((now_s + offset_s) * 1000))
        await replica.append_entry(
            sign_tick(reading, network_id=ledger.network_id, clock_secret=clock_secret)
        )
        await asyncio.sleep(TICK_INTERVAL_S * random.uniform(0.9, 1.1))


async def wait_for_confirmed_offset(replica: Replica) -> float:
    """Return this clock's offset from monotonic time, once it is one of a threshold that agree."""
    warning_s = time.monotonic() + _WARNING_INTERVAL_S
    while True:
        now_s, clock_ms = time.monotonic(), replica.get_status().clock_ms
        peers, signers = (
            replica.peers.get_live_peers(),
            replica.ledger.membership.epoch.policy.signers,
        )
        differences_ms = {}
        for signer in signers:
            if signer.name in peers:
                # A live peer's logged reading confirms too. It is right even if that peer's wall
                # clock has since jumped, and a signer of version 1 reports nothing else.
                reading = replica.ledger.tables.clocks.rows.get(signer.clock_key)
                times_ms = (peers[signer.name][1].clock_ms, reading.time_ms if reading else 0)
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
