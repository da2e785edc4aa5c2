"""Notices: clauses that stand for unreadable content, so that the bundle records each gap."""

import re
from typing import Final

_OMISSION_NOTICE: Final = re.compile(r"\[Not reviewed: ([a-z\d ]{1,60})\.\]")


def format_omission_notice(description: str) -> str:
    notice = f"[Not reviewed: {description}.]"
    assert is_omission_notice(notice)
    return notice


def is_omission_notice(text: str) -> bool:
    return _OMISSION_NOTICE.fullmatch(text) is not None


def list_omissions(clauses: list[str]) -> list[str]:
    """Return the description in each notice, with its clause number."""
    return [
        f"{description} (clause {clause_number})"
        for clause_number, clause in enumerate(clauses, start=1)
        for description in _OMISSION_NOTICE.findall(clause)
    ]
