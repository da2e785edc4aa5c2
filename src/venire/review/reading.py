"""What the clauses of a document leave out, and where they are a guess."""

from importlib.resources import files
from typing import Final, Literal, NamedTuple, TypeAlias

import msgspec

from venire.protocol.encoding import Record, Uint

OmissionReason: TypeAlias = Literal[
    "struck", "hidden", "deleted", "comment", "other", "line_number", "repeated", "page_number"
]
GuessReason: TypeAlias = Literal[
    "table", "struck", "covered", "footnote", "margin", "moved", "removed", "font", "spacing", "ocr"
]


class Omission(Record, frozen=True):
    reason: OmissionReason
    # 0 if the file does not record the page.
    page: Uint
    # The clause in or after which the text stands.
    clause_index: Uint
    # Empty unless the document displays the text, because reports and bundles are shared.
    text: str


class Guess(Record, frozen=True):
    reason: GuessReason
    page: Uint
    clause_index: Uint


class Reading(Record, frozen=True):
    omissions: tuple[Omission, ...]
    guesses: tuple[Guess, ...]


class PageImage(NamedTuple):
    """The part of a page from which the clauses at `clause_indices` are guessed."""

    page: int
    clause_indices: list[int]
    png: bytes


class Reasons(msgspec.Struct, frozen=True):
    """The wording for each reason, in the order of a report. The browser verifier shares it."""

    omissions: dict[OmissionReason, str]
    guesses: dict[GuessReason, str]


REASONS: Final = msgspec.json.decode(
    files("venire.review").joinpath("reasons.json").read_bytes(), type=Reasons
)
