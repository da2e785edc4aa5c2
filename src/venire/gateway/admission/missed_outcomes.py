"""Finds the waiting submissions whose outcomes the source's rounds may have omitted.

A read costs an archive several times as much as the request's certification, and rounds are omitted
above all when the archives are overloaded. So only the keys are looked up, and the other
submissions go on waiting for this gateway's own batches.
"""

from functools import partial

from venire.feed.interface import RoundUpdate
from venire.gateway.admission.lookups import BindingLookups
from venire.gateway.admission.own_answers import OwnAnswers
from venire.gateway.source.connection import SourceConnection
from venire.gateway.source.selection import Sources


class MissedOutcomes:
    def __init__(self, sources: Sources, lookups: BindingLookups, answers: OwnAnswers) -> None:
        self._sources = sources
        self._lookups = lookups
        self._answers = answers
        self._round_source: SourceConnection | None = None  # That of the latest round.
        self._lookup_source: SourceConnection | None = None  # That of the unanswered lookup.
        self._is_due = False

    def handle_round(self, update: RoundUpdate) -> None:
        if self._sources.selected is not self._round_source or not update.is_single_round:
            self._round_source = self._sources.selected
            self._answers.gap_count += 1
            self.request_lookup()

    def request_lookup(self) -> None:
        """It follows the source's reply to the previous one."""
        self._is_due, source = True, self._sources.selected
        if source and source is not self._lookup_source:
            self._is_due, keys = False, self._answers.list_waiting_keys()
            finish_lookup = partial(self._finish_lookup, source, keys)
            if keys and self._lookups.send_lookups(source, keys, finish_lookup) is not None:
                self._lookup_source = source

    def _finish_lookup(self, source: SourceConnection, keys: list[bytes]) -> None:
        self._answers.release_reads(filter(source.bound_keys.__contains__, keys))
        if source is self._lookup_source:
            self._lookup_source = None
            if self._is_due:
                self.request_lookup()
