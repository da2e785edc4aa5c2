"""A text with its replacements, as a bundle stores it."""

from collections.abc import Iterator
from typing import Literal, TypeAlias

from venire.protocol.encoding import Record, Uint

Kind: TypeAlias = Literal["name", "address", "email", "url", "phone", "account", "amount", "date"]


class Replacement(Record, frozen=True):
    """`text[start:end]` is replaced. The offsets count code points."""

    start: Uint
    end: Uint
    kind: Kind


class Redaction(Record, frozen=True):
    """An original text, and the replacements that derive the submitted text from it."""

    text: str
    replacements: tuple[Replacement, ...]

    @property
    def redacted_text(self) -> str:
        return "".join(f"[{kind.upper()}]" if kind else part for part, kind in self.split_text())

    def split_text(self) -> Iterator[tuple[str, Kind | None]]:
        """Yield the consecutive parts of `text`, each with its kind if it is replaced."""
        offset = 0
        for replacement in self.replacements:
            yield self.text[offset : replacement.start], None
            yield self.text[replacement.start : replacement.end], replacement.kind
            offset = replacement.end
        yield self.text[offset:], None
