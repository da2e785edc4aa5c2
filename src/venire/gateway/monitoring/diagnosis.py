"""Decides from one gateway's observations whether clients get answers, and why not."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Final

from venire.feed.messages import NO_RESPONSE
from venire.gateway.monitoring.health import HUNG_CHILD_ERROR
from venire.gateway.monitoring.overview import Traffic
from venire.protocol.api import Diagnosis, ModelLatency, RoleName, RoleStatus

UNKNOWN_STATE: Final = "state unknown"
_HEALTHY_MEMBERS: Final[dict[RoleName, str]] = {
    "log_members": "log members work",
    "signers": "signers work",
    "roster": "invites have a member",
    "nodes": "nodes respond",
}
# Nodes are always coming and going, so only a count below this multiple of the minimum is reported.
_LOW_NODE_RATIO: Final = 1.1
_NODE_ROLES: Final[tuple[RoleName, ...]] = ("roster", "nodes")
_GATEWAY_ROLES: Final[tuple[RoleName, ...]] = ("gateways", "light_gateways")


def diagnose_service(
    roles: Mapping[RoleName, RoleStatus],
    recent: Traffic,
    *,
    name: str,
    is_current: bool,
    log_error: str | None,
    other_errors: Sequence[str],
    certificate_errors: Sequence[str] = (),
    latencies: Sequence[ModelLatency] = (),
) -> Diagnosis:
    """`name` is the observing gateway, and `other_errors` are faults that no role accounts for."""
    gateway_errors = _collect_gateway_errors(roles)
    causes = [
        cause
        for role in _list_short_roles(roles, is_current=is_current)
        for cause in (_describe_count(role, roles[role]), *_describe_members(roles[role]))
    ]
    is_below_minimum = bool(causes)
    if not is_below_minimum:  # Otherwise, the gateways' errors are only symptoms.
        causes += (cause for status in roles.values() for cause in _describe_members(status))
        causes += [log_error] if log_error and not is_current else []
        causes += other_errors
        if is_current:
            causes += (_describe_count(role, roles[role]) for role in list_low_margin_roles(roles))
    causes += certificate_errors  # An expired certificate can be the cause of any shortage.
    if all(gateway_errors.values()):
        # A gateway with a hung child reports that it is not serving, even if it still certifies.
        if gateway_errors[name] == HUNG_CHILD_ERROR and recent.certified and not recent.refused:
            return Diagnosis("warning", "Answers may stop", causes)
        return Diagnosis("critical", "Clients get no answers", causes)
    if gateway_errors[name]:
        return Diagnosis("warning", "Clients get answers only from other gateways", causes)
    if is_below_minimum:
        # The stall is not detected yet, or rounds still arrive through other gateways.
        return Diagnosis("warning", "Answers may stop", causes)
    delays = [
        f"model {item.model}: {item.format_times()}; {item.slow_cause}"
        for item in latencies
        if item.slow_cause
    ]
    if failures := list(_describe_failures(recent)):
        return Diagnosis("warning", "Some requests get no answer", failures + delays + causes)
    if delays:
        return Diagnosis("warning", "Answers are slow", delays + causes)
    if causes:
        return Diagnosis("warning", "Clients get answers, despite a fault", causes)
    return Diagnosis("ok", "Clients get answers", [])


def list_low_margin_roles(roles: Mapping[RoleName, RoleStatus]) -> list[RoleName]:
    """Return the roles of volunteers that are near their minimum, or that have one spare left."""
    return [
        role
        for role in _NODE_ROLES
        if (status := roles.get(role)) and status.margin >= 0
        if status.healthy_count < _LOW_NODE_RATIO * status.required_count
        or (status.margin == 1 and status.healthy_count < status.total_count)
    ]


def remove_symptoms(
    roles: dict[RoleName, RoleStatus], *, is_current: bool
) -> dict[RoleName, RoleStatus]:
    """If no gateway serves and another role is short, blame only the unresponsive gateways."""
    is_outage = all(_collect_gateway_errors(roles).values())
    if not (is_outage and _list_short_roles(roles, is_current=is_current)):
        return roles
    roles = roles.copy()
    for role in _GATEWAY_ROLES:
        errors = {
            name: error if error in (NO_RESPONSE, UNKNOWN_STATE) else None
            for name, error in roles[role].errors.items()
        }
        roles[role] = count_members(errors, required_count=roles[role].required_count)
    return roles


def count_members(errors: dict[str, str | None], *, required_count: int) -> RoleStatus:
    return RoleStatus(
        total_count=len(errors),
        healthy_count=sum(error is None for error in errors.values()),
        required_count=required_count,
        errors=errors,
    )


def _collect_gateway_errors(roles: Mapping[RoleName, RoleStatus]) -> dict[str, str | None]:
    return {name: error for role in _GATEWAY_ROLES for name, error in roles[role].errors.items()}


def _list_short_roles(roles: Mapping[RoleName, RoleStatus], *, is_current: bool) -> list[RoleName]:
    """Return the roles, other than gateways, below their minimum. A stale roster is ignored."""
    candidates: tuple[RoleName, ...] = (
        "log_members",
        "signers",
        *(_NODE_ROLES if is_current else ()),
    )
    return [role for role in candidates if role in roles and roles[role].margin < 0]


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
