"""One checker per promise that holds for each request ID under any fault."""

import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Final

from venire.cluster.chaos.history import NO_RESPONSE, Call, Session
from venire.cluster.chaos.replies import BodySummary

# A deadline is fixed in log time, which lags the arrival by up to two clock readings of 0.2 s.
_DEADLINE_TOLERANCE_S: Final = 0.5
# The assumed difference between the client's clock and an honest signer's.
_CLOCK_TOLERANCE_S: Final = 1.0
# Every recorded call is valid and authorized, so no other error is documented for it.
_ERROR_STATUSES: Final = {"GET": (404, 429, 503), "POST": (409, 429, 503)}


@dataclass(frozen=True)
class RequestHistory:
    """All the calls of one tenant for one request ID."""

    calls: list[Call]
    bodies: Mapping[bytes, BodySummary]
    session: Session

    def select_responses(self, *statuses: int) -> list[tuple[Call, BodySummary]]:
        calls = (call for call in self.calls if call.status in statuses)
        return [(call, self.bodies[call.body_hash]) for call in calls]

    def find_first_end_s(self, *statuses: int) -> float:
        return min((call.end_s for call in self.calls if call.status in statuses), default=math.inf)

    def is_acknowledged(self) -> bool:
        return any(call.status in (200, 202, 409) for call in self.calls)

    def collect_outcomes(self) -> set[str | int | None]:
        return {body.status for _, body in self.select_responses(200)}


def _format_call(call: Call) -> str:
    return f"HTTP {call.status} from {call.gateway_url} at {call.start_s:.3f}-{call.end_s:.3f} s"


def check_certificates(request: RequestHistory) -> Iterator[str]:
    for call, body in request.select_responses(200, 202):
        if body.verification_error:
            yield f"{_format_call(call)} does not verify: {body.verification_error}"
        elif body.request_id != call.request_id:
            yield f"{_format_call(call)} is for request_id={body.request_id!r}"


def check_unique_outcome(request: RequestHistory) -> Iterator[str]:
    """Compares whole bodies, so a second certificate of the same output is a violation too."""
    calls = {call.body_hash: call for call, _ in request.select_responses(200)}
    if len(calls) > 1:
        yield f"different outcomes: {'; '.join(map(_format_call, calls.values()))}"


def check_completion(request: RequestHistory) -> Iterator[str]:
    if request.is_acknowledged():
        urls = {call.gateway_url for call in request.calls if call.is_final and call.status == 200}
        missing_urls = sorted(set(request.session.live_gateway_urls) - urls)
        if missing_urls or not urls:
            yield f"acknowledged, but with no final outcome at {missing_urls or 'any gateway'}"


def check_proof_presence(request: RequestHistory) -> Iterator[str]:
    for call, body in request.select_responses(200):
        if body.tenant_id is None:
            yield f"{_format_call(call)} has no certificate"
    for call, body in request.select_responses(202):
        if body.has_output or body.status != "pending":
            yield f"{_format_call(call)} is not a pending reply without an output"


def check_linearizability(request: RequestHistory) -> Iterator[str]:
    """An ID only moves from unknown to pending to an outcome, so two comparisons suffice."""
    bound_s, finished_s = request.find_first_end_s(200, 202, 409), request.find_first_end_s(200)
    for call in request.calls:
        if call.status == 404 and call.start_s > bound_s:
            yield f"{_format_call(call)} follows an acknowledgment at {bound_s:.3f} s"
        if call.status == 202 and call.start_s > finished_s:
            yield f"{_format_call(call)} follows an outcome at {finished_s:.3f} s"


def check_binding(request: RequestHistory) -> Iterator[str]:
    replies = request.select_responses(200, 202)
    bound_hashes = {body.text_hash for _, body in replies}
    if len(bound_hashes) > 1:
        yield f"bound to {len(bound_hashes)} texts"
    for call, body in replies:
        if call.text_hash not in (None, body.text_hash):
            yield f"{_format_call(call)} has another text than was submitted, expected 409"
    for call, _ in request.select_responses(409):
        if call.text_hash in bound_hashes:
            yield f"{_format_call(call)} rejects the bound text"


def check_origin(request: RequestHistory) -> Iterator[str]:
    """A reply needs an earlier submission of its text by the same tenant, not shed with 429."""
    submission_times_s: dict[bytes | None, float] = {}
    for call in request.calls:
        if call.status != 429 and call.start_s < submission_times_s.get(call.text_hash, math.inf):
            submission_times_s[call.text_hash] = call.start_s
    for call, body in request.select_responses(200, 202):
        if body.tenant_id not in (None, call.tenant_id):
            yield f"{_format_call(call)} has another tenant's certificate"
        elif call.end_s < submission_times_s.get(body.text_hash, math.inf):
            yield f"{_format_call(call)} has a text that no admitted call of this tenant submitted"


def check_deadline(request: RequestHistory) -> Iterator[str]:
    deadline_s = min(
        (call.start_s + call.deadline_ms / 1000 for call in request.calls if call.deadline_ms),
        default=0.0,
    )
    for call, body in request.select_responses(200):
        if body.status == "refused" and call.end_s < deadline_s - _DEADLINE_TOLERANCE_S:
            yield f"{_format_call(call)} is a refusal before the deadline at {deadline_s:.3f} s"


def check_log_time(request: RequestHistory) -> Iterator[str]:
    for call, body in request.select_responses(200):
        lead_s = body.time_ms / 1000 - request.session.start_time_s - call.end_s
        if lead_s > _CLOCK_TOLERANCE_S:
            yield f"{_format_call(call)} has a log time {lead_s:.3f} s ahead of the client's clock"


def check_errors(request: RequestHistory) -> Iterator[str]:
    for call in request.calls:
        if call.status in (NO_RESPONSE, 200, 202):
            continue
        document_status = request.bodies[call.body_hash].status
        if call.status not in _ERROR_STATUSES["POST" if call.text_hash else "GET"]:
            yield f"{_format_call(call)} is not a documented response to a valid call"
        elif call.is_bulk_line:
            continue
        elif (call.content_type, document_status) != ("application/problem+json", call.status):
            yield f"{_format_call(call)} is not an RFC 9457 document"
        elif call.status == 429 and not call.has_retry_after:
            yield f"{_format_call(call)} has no Retry-After header"


REQUEST_CHECKERS: Final[dict[str, Callable[[RequestHistory], Iterator[str]]]] = {
    "P1 certificates": check_certificates,
    "P2 unique outcome": check_unique_outcome,
    "P3 completion": check_completion,
    "P4 proof presence": check_proof_presence,
    "linearizability": check_linearizability,
    "binding": check_binding,
    "origin": check_origin,
    "deadline": check_deadline,
    "log time": check_log_time,
    "errors": check_errors,
}
