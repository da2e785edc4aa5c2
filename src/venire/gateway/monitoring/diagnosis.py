"""Decides from one gateway's observations whether clients get answers, and why not."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Final

from venire.gateway.monitoring.overview import Traffic
from venire.protocol.api import Diagnosis, RoleName, RoleStatus

_HEALTHY_MEMBERS: Final[dict[RoleName, str]] = {
    "log_members": "log members work",
    "signers": "signers work",
    "roster": "invites have a member",
    "nodes": "nodes respond",
}
# Nodes are always coming and going, so only a count below this multiple of the minimum is reported.
_LOW_NODE_RATIO: Final = 1.1


def diagnose_service(
    roles: Mapping[RoleName, RoleStatus],
    recent: Traffic,
    *,
    name: str,
    is_current: bool,
    log_error: str | None,
    other_errors: Sequence[str],
) -> Diagnosis:
    """`name` is the observing gateway, and `other_errors` are faults that no role accounts for."""
    gateway_errors = roles["gateways"].errors | roles["light_gateways"].errors
    # A stale ledger has a stale roster.
    node_roles: tuple[RoleName, ...] = ("roster", "nodes") if is_current else ()
    required_roles: tuple[RoleName, ...] = ("log_members", "signers", *node_roles)
    causes = [
        cause
        for role in required_roles
        if role in roles and roles[role].margin < 0
        for cause in (_describe_count(role, roles[role]), *_describe_members(roles[role]))
    ]
    is_below_minimum = bool(causes)
    if not is_below_minimum:  # Otherwise, the gateways' errors are only symptoms.
        causes += (cause for status in roles.values() for cause in _describe_members(status))
        causes += [log_error] if log_error and not is_current else []
        causes += other_errors
        causes += (
            _describe_count(role, status)
            for role, status in roles.items()
            if role in node_roles and status.healthy_count < _LOW_NODE_RATIO * status.required_count
        )
    if all(gateway_errors.values()):
        return Diagnosis("critical", "Clients get no answers", causes)
    if gateway_errors[name]:
        return Diagnosis("warning", "Clients get answers only from other gateways", causes)
    if is_below_minimum:
        # The stall is not detected yet, or rounds still arrive through other gateways.
        return Diagnosis("warning", "Answers may stop", causes)
    if failures := list(_describe_failures(recent)):
        return Diagnosis("warning", "Some requests get no answer", failures + causes)
    if causes:
        return Diagnosis("warning", "Clients get answers, despite a fault", causes)
    return Diagnosis("ok", "Clients get answers", [])


def _describe_count(role: RoleName, status: RoleStatus) -> str:
    return (
        f"{status.healthy_count:,} of {status.total_count:,} {_HEALTHY_MEMBERS[role]}, "
        f"and answers need {status.required_count:,}"
    )


def _describe_members(status: RoleStatus) -> Iterator[str]:
    for error in dict.fromkeys(filter(None, status.errors.values())):
        names = [name for name, other in status.errors.items() if other == error]
        yield f"{', '.join(names)}: {error}"


def _describe_failures(recent: Traffic) -> Iterator[str]:
    for rate, outcome in (
        (recent.refused, "are refused at their deadline"),
        (recent.unavailable, "get HTTP 503 at this gateway"),
        (recent.overloaded, "get HTTP 429 at this gateway, for overload or a rate limit"),
    ):
        if rate:
            yield f"{rate:,} requests a minute {outcome}"
