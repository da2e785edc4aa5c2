"""XLM-R's Unigram tokenizer: the most probable pieces of each word, as `tokenizers` finds them.

Scores are only added and compared, as IEEE 754 doubles, which every CPU does alike.
"""

import math
import re
from array import array
from collections.abc import Iterator
from itertools import accumulate
from typing import Final

from venire.model.transformer.tokenizers.base import Piece, Tokenizer, cache_short_words
from venire.model.transformer.tokenizers.tables import (
    MAX_CLUSTER_SIZE_BYTES,
    SCORE_FORMAT,
    TokenizerTables,
    UnigramTables,
    build_class_table,
)

WORD_PREFIX: Final = "\u2581"
# An unknown character scores this much below the least probable token.
_UNKNOWN_PENALTY: Final = 10.0
# A grapheme cluster of several characters, by the names of their classes. The rules for Hangul and
# flags are omitted: they only join characters that no lookup of a short cluster changes.
_CLUSTER_PATTERN: Final = re.compile(
    "\r\n|(?=P|[^C\r\n][ENSVZ])P*(?:X(?:[ENV]*+ZX)*|K(?:[EZ]*+V[EVZ]*+K)*|[^C\r\n])?[ENSVZ]*"
)


class UnigramTokenizer(Tokenizer):
    def __init__(self, tables: TokenizerTables, unigram: UnigramTables) -> None:
        super().__init__(tables)
        self._class_table = build_class_table(unigram.classes, "\r\n")
        self._replacements = unigram.replacements
        self._character_replacements = {
            ord(key): value for key, value in unigram.replacements.items() if len(key) == 1
        }
        separators = re.escape(unigram.whitespace + WORD_PREFIX)
        self._word_pattern = re.compile(f"{WORD_PREFIX}[^{separators}]*|[^{separators}]+")
        self._scores = array("d", (score for (score,) in SCORE_FORMAT.iter_unpack(unigram.scores)))
        self._unknown_score = min(self._scores) - _UNKNOWN_PENALTY
        # The length of the longest token that starts with each character.
        self._max_lengths = {token[:1]: len(token) for token in sorted(tables.vocabulary, key=len)}
        self._split_word = cache_short_words(self._search_pieces)

    def _split_units(self, text: str) -> Iterator[str]:
        for characters, cluster in self._split_clusters(text):
            yield from characters
            yield cluster

    def _normalize_text(self, text: str) -> str:
        return "".join(
            characters.translate(self._character_replacements) + self._normalize_cluster(cluster)
            for characters, cluster in self._split_clusters(text)
        )

    def _split_clusters(self, text: str) -> Iterator[tuple[str, str]]:
        """Yield each run of characters that are clusters by themselves, and the next cluster."""
        index = 0
        for match in _CLUSTER_PATTERN.finditer(text.translate(self._class_table)):
            yield text[index : match.start()], text[match.start() : match.end()]
            index = match.end()
        yield text[index:], ""

    def _normalize_cluster(self, cluster: str) -> str:
        if len(cluster.encode()) <= MAX_CLUSTER_SIZE_BYTES:
            for prefix in accumulate(cluster):
                if prefix in self._replacements:
                    return self._replacements[prefix]
        return cluster.translate(self._character_replacements)

    def _list_token_ids(self, text: str) -> list[int]:
        return [
            piece[0]
            for word in self._word_pattern.findall(text)
            for piece in self._split_word(WORD_PREFIX + word.removeprefix(WORD_PREFIX))
        ]

    def _encode_words(self, text: str) -> Iterator[list[Piece]]:
        for match in self._word_pattern.finditer(text):
            word = WORD_PREFIX + match[0].removeprefix(WORD_PREFIX)
            offset = match.end() - len(word)
            # An added prefix has the offsets of the first character.
            yield [
                (token_id, max(offset + start, match.start()), max(offset + end, match.start() + 1))
                for token_id, start, end in self._split_word(word)
            ]

    def _search_pieces(self, word: str) -> list[Piece]:
        """Run Viterbi's algorithm. Of equal scores, that with the longer last piece wins."""
        token_ids, scores, length = self._token_ids, self._scores, len(word)
        # The best total of each prefix of `word`, and its last piece.
        totals = [0.0] + [-math.inf] * length
        last_pieces = [(self._unknown_id, 0, 0)] * (length + 1)
        for start, character in enumerate(word):
            total = totals[start]
            max_end = min(start + self._max_lengths.get(character, 0), length)
            for end in range(start + 1, max_end + 1):
                token_id = token_ids.get(word[start:end])
                if token_id is not None and total + scores[token_id] > totals[end]:
                    totals[end], last_pieces[end] = total + scores[token_id], (token_id, start, end)
            if character not in token_ids and total + self._unknown_score > totals[start + 1]:
                totals[start + 1] = total + self._unknown_score
                last_pieces[start + 1] = self._unknown_id, start, start + 1
        pieces: list[Piece] = []
        while length:
            token_id, length, end = last_pieces[length]
            # Consecutive unknown characters are one token.
            if pieces and token_id == pieces[-1][0] == self._unknown_id:
                end = pieces.pop()[2]
            pieces.append((token_id, length, end))
        return pieces[::-1]
