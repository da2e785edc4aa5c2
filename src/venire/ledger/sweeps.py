"""Scans that drop the items which no single entry reveals as unused.

They need version 2 of the rules, yield after each short step, and resume after a restart.
"""

from collections.abc import Iterator
from typing import Final

from venire.ledger.ledger import Ledger
from venire.protocol.limits import MAX_DEADLINE_MS

_VERSION_1_CURSOR: Final = b"version-1"
_PRUNED_CURSOR: Final = b"pruned"
_ROUNDS_PER_STEP: Final = 16


def drop_version_1_copies(ledger: Ledger) -> Iterator[None]:
    """Version 1 kept the text of a retried request, and the output of a repeated settlement."""
    while True:
        tables = ledger.tables
        number = tables.cursors.get(_VERSION_1_CURSOR) or 0
        number = max(
            number, ledger.membership.epoch.policy.pruned_round, ledger.history_start.round
        )
        previous = tables.rounds[number].header
        if previous.rules_version > 1:
            return
        stop = tables.rounds[number + 1].header.log_position + 1
        for key, _ in tables.entries.scan_encoded(range(previous.log_position + 1, stop)):
            ledger.erasures.drop_unused_items(int.from_bytes(key), round_number=number + 1)
        tables.cursors[_VERSION_1_CURSOR] = number + 1
        if number % _ROUNDS_PER_STEP == 0:
            yield


def drop_pruned_outputs(ledger: Ledger) -> Iterator[None]:
    """A pruned request may have been settled in any round before its deadline."""
    pruned_round, pruned_position = (
        ledger.membership.epoch.policy.pruned_round,
        ledger.get_pruned_position(),
    )
    if pruned_round == (ledger.tables.cursors.get(_PRUNED_CURSOR) or 0):
        return
    tables, last_round = ledger.tables, ledger.header.round
    number = max(pruned_round, ledger.history_start.round)
    end_time_ms = tables.rounds[number].header.time_ms + 2 * MAX_DEADLINE_MS
    while number < last_round and ledger.tables.rounds[number].header.time_ms <= end_time_ms:
        number += 1
        ledger.erasures.drop_pruned_outputs(number, pruned_position=pruned_position)
        if number % _ROUNDS_PER_STEP == 0:
            yield
            if ledger.tables is not tables:
                return  # A reload has discarded the buffered deletions, so the next call restarts.
            number = max(number, ledger.history_start.round)
    ledger.tables.cursors[_PRUNED_CURSOR] = pruned_round
