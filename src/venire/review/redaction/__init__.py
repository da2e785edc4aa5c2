"""Replacement of names, contact details, account numbers and amounts by fixed placeholders."""

from venire.review.redaction.detection import redact_texts
from venire.review.redaction.replacements import Redaction, Replacement

__all__ = ["Redaction", "Replacement", "redact_texts"]
