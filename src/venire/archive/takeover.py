"""Decides which pending requests of the log this gateway executes. No I/O.

Each `Accept` has an order of succession: its origin, then the ledger gateways in rendezvous order.
Every gateway advances through that order by its own observations, past each gateway that is
unreachable, reports that it is not serving, or makes no progress towards that entry. It is in every
order itself, so disagreement or a false report can only cause a delay, or a harmless duplicate
execution.
"""

from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass
from hashlib import sha256
from operator import itemgetter
from statistics import median
from typing import Final

from venire.archive.reads.answers import AnswerReader
from venire.errors import VenireError
from venire.feed.local import AdoptedRequest
from venire.ledger.ledger import CompletedRound, Ledger
from venire.ledger.pending import OpenAccept
from venire.protocol.entries import Settle
from venire.protocol.limits import SETTLE_WINDOW_MS

# An honest gateway reports its own stall. One that claims to be serving may settle nothing for
# this share of the time to an entry's earliest deadline, within these bounds.
_PROGRESS_TIMEOUT_SHARE: Final = 0.25
_MIN_PROGRESS_TIMEOUT_MS: Final = 3_000
_MAX_PROGRESS_TIMEOUT_MS: Final = 60_000
# Whatever its progress, a gateway keeps an entry for at most this share of that time.
_MAX_OWNERSHIP_SHARE: Final = 0.75
# For this long after an entry, a report of not serving may be older than the entry.
_REPORT_DELAY_MS: Final = 300
# A live gateway keeps its requests for this multiple of the time that the network's latest batches
# took from commit to settlement. If the pool is slow for all, a duplicate only slows it further.
_CHECK_DURATION_FACTOR: Final = 4
_CHECK_SAMPLE_COUNT: Final = 5
# The rounds of an idle network are up to 600 ms apart.
_MAX_NORMAL_LAG_MS: Final = 1_000
# Decrypting and queuing this many requests blocks the loop for about 10 ms.
_MAX_ADOPTIONS_PER_CALL: Final = 1024
_MAX_INSPECTIONS_PER_CALL: Final = 1024


@dataclass(slots=True, eq=False)
class _OpenAccept:
    position: int
    origin: str
    # The gateway that should be executing it, as far as this one knows.
    owner: str
    model_id: bytes
    assignment_time_ms: int
    is_abandoned: bool = False  # By its origin.
    # The owner does not time out until then. Progress and outcomes can only postpone that.
    min_timeout_time_ms: float = 0


class _Progress:
    """When a gateway last certified a request of one origin, up to each log position.

    An entry may wait behind older ones. Progress on newer ones shows nothing about it: a gateway
    that has lost a backlog in a restart still certifies new requests.
    """

    def __init__(self) -> None:
        # Pairs of an `Accept` position and a log time. Both ascend.
        self._samples: deque[tuple[int, int]] = deque()

    def add_sample(self, position: int, time_ms: int) -> None:
        samples = self._samples
        while samples and samples[-1][0] >= position:
            samples.pop()
        samples.append((position, time_ms))
        while samples[0][1] < time_ms - _MAX_PROGRESS_TIMEOUT_MS:
            samples.popleft()

    def get_time_ms(self, max_position: int) -> int:
        index = bisect_right(self._samples, max_position, key=itemgetter(0))
        return self._samples[index - 1][1] if index else 0


class Takeover:
    """All times are log time, which advances only while requests can be certified."""

    def __init__(self, gateway_name: str, ledger: Ledger, reader: AnswerReader) -> None:
        self._name = gateway_name
        self._ledger = ledger
        self._reader = reader
        # The entries that this gateway has not adopted, by position and in order of inspection.
        self._accepts: dict[int, _OpenAccept] = {}
        self._rotation: deque[_OpenAccept] = deque()
        # By origin and owner.
        self._progress: defaultdict[tuple[str, str], _Progress] = defaultdict(_Progress)
        self._check_durations_ms = deque([0], maxlen=_CHECK_SAMPLE_COUNT)
        self._header = ledger.header
        self._is_stale = True
        self._lag_time_ms = 0  # When this archive last lagged.
        self._report_times_ms: dict[str, int] = {}  # When each other gateway was last live.

    def handle_round(self, completed: CompletedRound) -> None:
        self._is_stale |= completed.header.round != self._header.round + 1
        self._header = header = completed.header
        requests = self._ledger.requests
        for logged in () if self._is_stale else completed.entries:
            # A waiting request is usually bound and certified in one round.
            if accept := requests.open_accepts.get(logged.position):
                self._add_accept(accept)
            elif logged.is_valid and isinstance(logged.entry, Settle):
                expiry_ms = self._ledger.tables.settled_commits[logged.position].expiry_ms
                self._check_durations_ms.append(header.time_ms + SETTLE_WINDOW_MS - expiry_ms)
        for run in () if self._is_stale else completed.outcome_runs:
            if run.settle_position and (tracked := self._accepts.get(run.accept_position)):
                progress = self._progress[tracked.origin, tracked.owner]
                progress.add_sample(tracked.position, header.time_ms)

    def pause_tracking(self) -> None:
        """Collect no entries until `adopt_requests`, which then reloads them from the ledger."""
        self._is_stale = True

    def abandon_accepts(self, origin: str, positions: Iterable[int]) -> None:
        for accept in filter(None, map(self._accepts.get, positions)):
            accept.is_abandoned |= accept.origin == origin

    def adopt_requests(
        self,
        *,
        serving_reports: Mapping[str, bool],
        served_model_ids: Collection[bytes],
        is_congested: bool,
        lag_ms: float,
    ) -> list[AdoptedRequest]:
        """Return requests for the gateway. Call it periodically while the ledger is current.

        Another gateway's requests are adopted only for `served_model_ids`. If the whole pool is
        slow, no gateway serves, and so none slows it further by duplicates. Gateways wait for
        their archives' rounds, so a large `lag_ms` explains their stalls and reconnections.
        """
        if self._is_stale:
            if self._header.round < self._ledger.header.round:
                return []
            self._load_accepts()
        time_ms = self._header.time_ms
        self._report_times_ms |= dict.fromkeys(serving_reports, time_ms)
        min_time_ms = time_ms - _MIN_PROGRESS_TIMEOUT_MS
        if lag_ms > _MAX_NORMAL_LAG_MS:
            self._lag_time_ms = time_ms
            names = [name for name, item in self._report_times_ms.items() if item > min_time_ms]
            serving_reports = {**dict.fromkeys(names, False), **serving_reports}
        is_congested |= self._lag_time_ms > min_time_ms
        min_wait_ms = _CHECK_DURATION_FACTOR * median(self._check_durations_ms)
        min_wait_ms = (
            _MAX_PROGRESS_TIMEOUT_MS if is_congested else max(min_wait_ms, _REPORT_DELAY_MS)
        )
        adopted: list[AdoptedRequest] = []
        open_accepts = self._ledger.requests.open_accepts
        payload_gaps = self._ledger.tables.payload_gaps
        for _ in range(min(len(self._rotation), _MAX_INSPECTIONS_PER_CALL)):
            accept = self._rotation.popleft()
            if accept.position in open_accepts:
                self._advance_owner(accept, serving_reports, served_model_ids, min_wait_ms)
                # A payload that a peer omitted is fetched from another.
                if not self._must_adopt(accept) or payload_gaps.get(accept.position):
                    self._rotation.append(accept)
                    continue
                adopted += self._read_requests(accept)
            del self._accepts[accept.position]
            if len(adopted) >= _MAX_ADOPTIONS_PER_CALL:
                break
        return adopted

    def _load_accepts(self) -> None:
        self._accepts.clear()
        self._rotation.clear()
        for position, accept in self._ledger.requests.open_accepts.items():
            self._add_accept(accept)
            # The gateway may have restarted. It skips the requests that it still executes.
            self._accepts[position].is_abandoned = accept.gateway == self._name
        self._is_stale = False

    def _add_accept(self, accept: OpenAccept) -> None:
        self._accepts[accept.position] = _OpenAccept(
            position=accept.position,
            origin=accept.gateway,
            owner=accept.gateway,
            model_id=accept.model_id,
            assignment_time_ms=self._header.time_ms,
            min_timeout_time_ms=self._header.time_ms + _MIN_PROGRESS_TIMEOUT_MS,
        )
        self._rotation.append(self._accepts[accept.position])

    def _advance_owner(
        self,
        accept: _OpenAccept,
        serving_reports: Mapping[str, bool],
        model_ids: Collection[bytes],
        min_wait_ms: float,
    ) -> None:
        time_ms = self._header.time_ms
        if accept.model_id not in model_ids:
            accept.assignment_time_ms = time_ms
            return
        is_serving = serving_reports.get(accept.owner)
        if (
            accept.owner == self._name
            or (is_serving is not None and time_ms < accept.assignment_time_ms + min_wait_ms)
            or (is_serving and not self._has_timed_out(accept))
        ):
            return
        succession = self._list_succession(accept)
        start_index = succession.index(accept.owner) + 1 if accept.owner in succession else 0
        candidates = (
            name
            for name in succession[start_index:]
            if name == self._name or serving_reports.get(name)
        )
        accept.owner, accept.assignment_time_ms = next(candidates, self._name), time_ms
        accept.min_timeout_time_ms = 0

    def _must_adopt(self, accept: _OpenAccept) -> bool:
        """The gateway already executes its own entries, unless it has lost their requests."""
        is_owned = accept.owner == self._name
        return is_owned and (accept.origin != self._name or self._has_timed_out(accept))

    def _has_timed_out(self, accept: _OpenAccept) -> bool:
        if accept.is_abandoned and accept.owner == accept.origin:
            return True
        if self._header.time_ms > accept.min_timeout_time_ms:
            accept.min_timeout_time_ms = self._compute_timeout_time_ms(accept)
        return self._header.time_ms > accept.min_timeout_time_ms

    def _compute_timeout_time_ms(self, accept: _OpenAccept) -> float:
        assignment_time_ms = accept.assignment_time_ms
        deadline_ms = self._ledger.requests.open_accepts[accept.position].find_earliest_deadline()
        ownership_ms = max(
            _MAX_OWNERSHIP_SHARE * (deadline_ms - assignment_time_ms), _MIN_PROGRESS_TIMEOUT_MS
        )
        progress_time_ms = self._progress[accept.origin, accept.owner].get_time_ms(accept.position)
        start_time_ms = max(progress_time_ms, assignment_time_ms)
        timeout_ms = _PROGRESS_TIMEOUT_SHARE * (deadline_ms - start_time_ms)
        timeout_ms = min(max(timeout_ms, _MIN_PROGRESS_TIMEOUT_MS), _MAX_PROGRESS_TIMEOUT_MS)
        return min(assignment_time_ms + ownership_ms, start_time_ms + timeout_ms)

    def _list_succession(self, accept: _OpenAccept) -> list[str]:
        names = {spec.name for spec in self._ledger.membership.epoch.policy.list_ledger_gateways()}
        seed = accept.position.to_bytes(8)
        others = sorted(
            names - {accept.origin}, key=lambda name: sha256(seed + name.encode()).digest()
        )
        return [accept.origin, *others]

    def _read_requests(self, accept: _OpenAccept) -> Iterator[AdoptedRequest]:
        pending = self._ledger.requests.open_accepts[accept.position]
        for key in pending.pending_indices:
            state = pending.build_request(key)
            try:
                stored = self._reader.read_input(key, state)
            except VenireError:
                continue  # The text is erased or unreadable, so the ledger refuses the request.
            yield AdoptedRequest(key, stored, accept.origin, state.model_id, state.deadline_ms)
