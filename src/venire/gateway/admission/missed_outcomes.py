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
        # A reply overtakes the queued rounds, from which this gateway may answer its keys itself.
        self._ended_keys: list[bytes] = []
        self._queued_round_count = 0

    def handle_round(self, update: RoundUpdate) -> None:
        self._queued_round_count -= 1
        if self._queued_round_count < 0 or self._sources.rounds.empty():
            self._release_reads()
        if self._sources.selected is not self._round_source or not update.is_single_round:
            self._round_source = self._sources.selected
            self._answers.gap_count += 1
            self._request_lookup()

    def handle_stall(self) -> None:
        """Called periodically while another gateway may finish the requests."""
        if self._sources.rounds.empty():
            self._release_reads()
        self._request_lookup()

    def _release_reads(self) -> None:
        self._answers.release_reads(self._ended_keys)
        self._ended_keys = []

    def _request_lookup(self) -> None:
        """It follows the source's reply to the previous one."""
        self._is_due, source = True, self._sources.selected
        if source and source is not self._lookup_source:
            self._is_due, keys = False, self._answers.list_waiting_keys()
            finish_lookup = partial(self._finish_lookup, source, keys)
            if keys and self._lookups.send_lookups(source, keys, finish_lookup) is not None:
                self._lookup_source = source

    def _finish_lookup(self, source: SourceConnection, keys: list[bytes]) -> None:
        self._ended_keys += filter(source.bound_keys.__contains__, keys)
        self._queued_round_count = self._sources.rounds.qsize()
        if source is self._lookup_source:
            self._lookup_source = None
            if self._is_due:
                self._request_lookup()
