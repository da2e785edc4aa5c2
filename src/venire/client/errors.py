"""Errors that a client raises, beside `VerificationError` and `InvalidRequestError`."""

from venire.errors import VenireError
from venire.protocol.certificate import Reply


class GatewayError(VenireError):
    """A call failed. `status` is its HTTP status, or None if no response arrived."""

    def __init__(self, message: str, status: int | None = None, retry_after_s: float = 0.0) -> None:
        super().__init__(message)
        self.status = status
        self.retry_after_s = retry_after_s
        # If `infer_many` failed only for some requests: each request's reply or error, in order.
        self.results: list[Reply | GatewayError] = []


class AuthenticationError(GatewayError):
    """The API key is unknown or revoked."""


class UnknownRequestError(GatewayError):
    """No gateway has acknowledged the request ID."""


class ConflictError(GatewayError):
    """The request ID is bound to another text."""


class PrunedError(GatewayError):
    """The request's text and output have been erased."""


class UnavailableError(GatewayError):
    """No gateway gave a reply. Submitting the same ID and text again is safe."""


class OverloadedError(UnavailableError):
    """The network is overloaded, or the tenant is over its rate limit."""


def build_status_error(status: int, message: str, retry_after_s: float = 1.0) -> GatewayError:
    if status == 429:
        return OverloadedError(message, status, retry_after_s)
    error_types = {
        401: AuthenticationError,
        404: UnknownRequestError,
        408: UnavailableError,
        409: ConflictError,
        410: PrunedError,
    }
    default_type = UnavailableError if status >= 500 else GatewayError
    return error_types.get(status, default_type)(message, status)
