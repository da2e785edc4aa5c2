"""Why a gateway gives a client no reply. The API maps each class to an HTTP status."""

from venire.errors import VenireError


class RequestError(VenireError):
    pass


class UnknownRequestError(RequestError):
    """No gateway has acknowledged this request ID."""


class ConflictError(RequestError):
    """The request ID is bound to another text."""


class PrunedError(RequestError):
    """The request has an outcome, but the operator has pruned its text and output."""


class OverloadedError(RequestError):
    """The request was shed before it was bound."""


class UnavailableError(RequestError):
    """The state of the request is unknown. The client retries with the same ID."""
