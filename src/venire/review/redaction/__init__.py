"""Replacement of names, contact details, account numbers and amounts by fixed placeholders."""

from typing import TYPE_CHECKING

from venire.review.redaction.replacements import Redaction, Replacement

if TYPE_CHECKING:
    from venire.review.redaction.detection import redact_texts

__all__ = ["Redaction", "Replacement", "redact_texts"]


def __getattr__(name: str) -> object:
    """Compiling the patterns would triple the start-up of the process that reads each file."""
    if name != "redact_texts":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from venire.review.redaction.detection import redact_texts

    return redact_texts
