"""The division of an input into overlapping windows of tokens."""

from functools import cached_property
from typing import NamedTuple

from venire.model.transformer.architecture import EncoderConfig
from venire.model.transformer.tokenizers.base import LocatedToken, Tokenizer
from venire.protocol.inputs import ModelInput
from venire.protocol.manifest import OVERLAP_DIVISOR


class TokenSequence(NamedTuple):
    token_ids: list[int]
    # The index at which the second text of a pair starts, or None without a query.
    second_start: int | None = None


class Windows:
    """Each window is `prefix`, consecutive tokens of the text, and the end token."""

    def __init__(self, config: EncoderConfig, tokenizer: Tokenizer, source: ModelInput) -> None:
        self._tokenizer, self._text = tokenizer, source.text.encode()
        self._has_query = source.query is not None
        self._text_ids = tokenizer.encode_text(self._text)[1:-1]
        self.prefix = tokenizer.encode_text((source.query or "").encode())[:-1]
        if self._has_query:
            self.prefix += [tokenizer.end_id] * config.separator_count
        # Of the whole input as one sequence.
        self.token_count = len(self.prefix) + len(self._text_ids) + 1
        self._capacity = max(config.max_token_count - len(self.prefix) - 1, 1)
        self._overlap = self._capacity // OVERLAP_DIVISOR
        self._stride = self._capacity - self._overlap
        excess_count = max(len(self._text_ids) - self._capacity, 0)
        self._is_truncated = source.truncate and excess_count > 0
        self.count = 1 if source.truncate else 1 - -excess_count // self._stride
        if len(self.prefix) > config.max_token_count // 2:
            self.count, self._is_truncated = 0, False

    def get_range(self, window_index: int) -> range:
        """Return the indices of the text's tokens in a window."""
        start = window_index * self._stride
        return range(start, min(start + self._capacity, len(self._text_ids)))

    def get_central_range(self, window_index: int) -> range:
        """Return the tokens that have more context in this window than in any other."""
        indices = self.get_range(window_index)
        start = indices.start + (self._overlap // 2 if window_index else 0)
        is_last = window_index == self.count - 1
        return range(
            start, indices.stop if is_last else indices.start + self._stride + self._overlap // 2
        )

    def get_sequence(self, window_index: int) -> TokenSequence:
        indices = self.get_range(window_index)
        token_ids = self.prefix + self._text_ids[indices.start : indices.stop]
        second_start = len(self.prefix) if self._has_query else None
        return TokenSequence([*token_ids, self._tokenizer.end_id], second_start)

    @cached_property
    def tokens(self) -> list[LocatedToken]:
        """The text's tokens that are in a window."""
        return self._tokenizer.locate_tokens(self._text)[: self.get_range(self.count - 1).stop]

    def locate_truncation(self) -> int:
        """Return the size in bytes of the part of the text that is read, or 0 if all of it is."""
        return max(self.tokens[-1].end, 1) if self._is_truncated else 0
