"""Messages between a gateway's frontends and its main process, which passes some to an archive."""

import logging
from collections.abc import Awaitable, Callable
from typing import Final, Literal, Protocol, Self, TypeAlias

from msgspec import Struct

from venire.errors import VenireError
from venire.feed import errors
from venire.protocol.encoding import Uint
from venire.protocol.entries import OperatorEntry
from venire.protocol.messages import Message
from venire.protocol.policy import Policy
from venire.tenancy.tenants import Tenant

logger = logging.getLogger(__name__)

LogKind: TypeAlias = Literal["rounds", "headers", "epochs", "evictions", "checkpoint"]

_ERROR_TYPES: Final = {
    error_type.http_status: error_type
    for error_type in (
        errors.ForbiddenError,
        errors.UnknownRequestError,
        errors.ConflictError,
        errors.PrunedError,
    )
}


class Read(Message, frozen=True):
    """Asks for an `Answer`. It replaces an unanswered `Read` with the same `call_id`."""

    call_id: int
    tenant_id: bytes
    request_key: bytes
    # Whether to wait for the outcome of a pending request. The sender sets the timeout.
    is_waiting: bool
    # A submission's text and named model, to which the request must be bound.
    text: bytes | None = None
    model_id: bytes | None = None
    is_repeated: bool = False  # A repetition does not count against the tenant's rate limit.
    # Replaces `model_id`: the model's name when the request was bound, or else the result is 404.
    model_name: str | None = None
    is_forwarded_lookup: bool = False  # Its gateway found `is_new_lookup` true.

    def is_new_lookup(self) -> bool:
        """Return whether it may get 429 instead of waiting behind a long queue."""
        return self.is_forwarded_lookup or (self.text is None and not self.is_repeated)


class SubmitOptions(Struct, frozen=True, array_like=True, gc=False):
    """What the texts of one `Submit` share."""

    tenant_id: bytes
    model_id: bytes
    timeout_ms: int
    arrival_time_ms: float  # By the monotonic clock, which all processes of a machine share.
    # The tenant's, when the call was authenticated. A later cutoff prevents the admission.
    erased_before_ms: int
    is_bulk: bool
    is_atomic: bool  # Whether all texts get 429 if one does.
    # An atomic call whose retry reuses what it has bound, and whose caller cannot use a refusal.
    # It fails at its deadline instead of being bound, and only `is_bulk` lowers its priority.
    is_reusable: bool


class Submit(Message, frozen=True):
    """Binds and executes the request of each read unless it is known, and then performs it."""

    reads: list[Read]
    options: SubmitOptions


class Cancel(Message, frozen=True):
    call_id: int
    tenant_id: bytes
    request_key: bytes


class CheckReadiness(Message, frozen=True):
    """Fails unless the gateway admits requests and has enough nodes for each of `model_ids`."""

    model_ids: tuple[bytes, ...] = ()


class GetStatus(Message, frozen=True):
    pass


class GetMetrics(Message, frozen=True):
    pass


class GetOverview(Message, frozen=True):
    pass


class GetHistory(Message, frozen=True):
    pass


class GetTraces(Message, frozen=True):
    pass


class GetProgress(Message, frozen=True):
    pass


class GetTenants(Message, frozen=True):
    pass


class GetUsage(Message, frozen=True):
    tenant_id: bytes | None  # None for all tenants.


class ListUsageWrites(Message, frozen=True):
    """Returns, in MessagePack, the records that `gateway` has yet to publish."""

    gateway: str


class EraseRequest(Message, frozen=True):
    request_key: bytes
    unused_keys: tuple[bytes, ...] = ()  # Ignored. It keeps the positions of the later fields.
    tenant_id: bytes = b""
    # If true, a bound request is not erased, and gives a nonempty result instead.
    keeps_bound_request: bool = False


class GetLogHead(Message, frozen=True):
    pass


class GetPolicies(Message, frozen=True):
    pass


class ReadLog(Message, frozen=True):
    """Returns JSON lines for a prefix of `range(first, stop)`, which is empty only at the end."""

    kind: LogKind
    first: Uint
    stop: int
    is_redacted: bool


class ApplyEntry(Message, frozen=True):
    entry: OperatorEntry


class GetRevocations(Message, frozen=True):
    pass


class MergeRevocations(Message, frozen=True):
    pem: str


class GetNetworkStatus(Message, frozen=True):
    pass


class GetLedgerMetrics(Message, frozen=True):
    """Returns Prometheus text. Only a gateway's own archive gets it."""


StoreOperation: TypeAlias = (
    GetLedgerMetrics
    | GetNetworkStatus
    | GetUsage
    | ListUsageWrites
    | EraseRequest
    | GetLogHead
    | GetPolicies
    | ReadLog
    | ApplyEntry
    | GetRevocations
    | MergeRevocations
)
Operation: TypeAlias = (
    CheckReadiness
    | GetStatus
    | GetMetrics
    | GetOverview
    | GetHistory
    | GetTraces
    | GetProgress
    | GetTenants
    | StoreOperation
)


class Perform(Message, frozen=True):
    """Asks for a `Document`."""

    call_id: int
    is_authenticated: bool
    operation: Operation


class BatchProof(Struct, frozen=True, array_like=True, gc=False):
    """What the answers of one batch share, encoded once."""

    manifest_json: bytes
    draw_json: bytes
    evidence_json: bytes


class CertifiedOutput(Struct, frozen=True, array_like=True, gc=False):
    data: bytes
    batch: BatchProof
    leaf_index: int
    input_path: tuple[bytes, ...]
    output_path: tuple[bytes, ...]
    certified: bytes = b""  # From rules version 4.


class OutcomeProof(Struct, frozen=True, array_like=True, gc=False):
    version: int
    salt: bytes
    header_json: bytes
    signature: bytes
    index: int
    path: tuple[bytes, ...]
    output: CertifiedOutput | None  # None for a refusal.


class Answer(Message, frozen=True):
    call_id: int
    text: bytes | None  # None if the `Read` had it.
    proof: OutcomeProof | None  # None while the request is pending.
    remaining_ms: int = 0  # Until the deadline of a pending request.


class Document(Message, frozen=True):
    call_id: int
    body: bytes


class Failure(Message, frozen=True):
    call_id: int
    http_status: int
    detail: str
    retry_after_s: int = 1

    @classmethod
    def from_error(cls, call_id: int, error: Exception) -> Self:
        """An error without a status of its own leaves the request's state unknown."""
        if not isinstance(error, VenireError):
            logger.error("a call failed", exc_info=error)
            error = errors.UnavailableError("the gateway failed; see its log")
        if isinstance(error, errors.OverloadedError):
            return cls(call_id, error.http_status, str(error), error.retry_after_s)
        source = error if isinstance(error, errors.RequestError) else errors.UnavailableError
        return cls(call_id, source.http_status, str(error))

    def to_error(self) -> errors.RequestError:
        if self.http_status == errors.OverloadedError.http_status:
            return errors.OverloadedError(self.detail, self.retry_after_s)
        return _ERROR_TYPES.get(self.http_status, errors.UnavailableError)(self.detail)


class Settings(Message, frozen=True):
    tenants: list[Tenant]
    policy: Policy
    # Unless it is true, a model that is missing here may exist all the same.
    is_current: bool


class ExtendLease(Message, frozen=True):
    """The frontend may accept API keys until `end_ms`, by `read_boot_time_ms`."""

    end_ms: float
    log_time_offset_ms: float  # Log time minus that clock.
    # Sent first, and again after each change. The frontend acknowledges it with null.
    settings: Settings | None


Call: TypeAlias = Submit | Read | Cancel | Perform
Result: TypeAlias = Answer | Document | Failure


class Results(Message, frozen=True):
    results: list[Result]


class Caller(Protocol):
    """The return address of a call."""

    def send_result(self, result: Result) -> None: ...


class CallHandler(Protocol):
    def handle_call(self, caller: Caller, call: Call) -> None: ...


def get_body(result: Result) -> bytes:
    """Return the body that a `Perform` produced, or raise its error."""
    if isinstance(result, Failure):
        raise result.to_error()
    assert isinstance(result, Document)
    return result.body


async def answer_call(
    caller: Caller, call: Perform, perform_operation: Callable[[Operation, bool], Awaitable[bytes]]
) -> None:
    try:
        body = await perform_operation(call.operation, call.is_authenticated)
    except Exception as error:  # A defect must not let one call end every gateway.
        caller.send_result(Failure.from_error(call.call_id, error))
    else:
        caller.send_result(Document(call.call_id, body))
