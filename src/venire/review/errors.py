"""Errors of contract review."""

from typing import Literal, TypeAlias

from venire.errors import VenireError
from venire.protocol.errors import VerificationError

VerificationStep: TypeAlias = Literal[
    "format", "binding", "redaction", "question", "status", "reply", "model", "document"
]


class DocumentError(VenireError):
    """A file cannot be split into clauses."""


class RedactionError(VenireError):
    """A name that the caller listed cannot be replaced."""


class RecognizerError(VenireError):
    """The model that finds names is unavailable."""


class BundleError(VerificationError):
    """A bundle fails the verification step `step` of docs/bundle.md."""

    def __init__(self, step: VerificationStep, message: str) -> None:
        super().__init__(message)
        self.step = step


class IncompleteReviewError(VenireError):
    """Some clauses have no certified answer. Another run can complete the review."""
