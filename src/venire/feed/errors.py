"""Why a gateway gives a client no reply."""

from typing import ClassVar

from venire.errors import VenireError


class RequestError(VenireError):
    http_status: ClassVar[int]


class ForbiddenError(RequestError):
    """The caller lacks a signature or a right."""

    http_status = 403


class UnknownRequestError(RequestError):
    """No gateway has acknowledged this request ID."""

    http_status = 404


class ConflictError(RequestError):
    """The call contradicts the ledger: for example, its request ID is bound to another text."""

    http_status = 409


class PrunedError(RequestError):
    """The request ID is bound, but its text and output have been erased."""

    http_status = 410


class OverloadedError(RequestError):
    """The request was shed before it was bound."""

    http_status = 429

    def __init__(self, detail: str, retry_after_s: int = 1) -> None:
        super().__init__(detail)
        self.retry_after_s = retry_after_s


class UnavailableError(RequestError):
    """The state of the request is unknown. The client retries with the same ID."""

    http_status = 503
