"""The questions of a review, and the excerpts of the document that each is asked about."""

from collections.abc import Sequence
from itertools import pairwise
from typing import Annotated, Final

from msgspec import Meta

from venire.protocol.encoding import Hash, Record, Uint
from venire.protocol.inputs import ModelInput
from venire.review.errors import DocumentError
from venire.review.limits import MAX_BUNDLE_SIZE_BYTES, MAX_CLAUSE_COUNT
from venire.review.redaction.replacements import Redaction

# About 400 tokens, which fit one window of most models beside the question: journal/questions.md.
EXCERPT_SIZE_BYTES: Final = 1800
CLAUSE_SEPARATOR: Final = " "
# A reply's size without its text.
_MAX_REPLY_SIZE_BYTES: Final = 8192


class Questions(Record, frozen=True):
    model_id: Hash
    texts: Annotated[tuple[str, ...], Meta(min_length=1)]
    # The index of each excerpt's first clause.
    excerpt_starts: Annotated[tuple[Uint, ...], Meta(min_length=1)]

    @property
    def answer_count(self) -> int:
        return len(self.texts) * len(self.excerpt_starts)

    def list_excerpts(self, clause_count: int) -> list[range]:
        """Return the indices of each excerpt's clauses. Raise ValueError unless they cover all."""
        excerpts = [range(*pair) for pair in pairwise((*self.excerpt_starts, clause_count))]
        if excerpts[0].start or not all(excerpts):
            raise ValueError(f"`excerpt_starts` must ascend from 0 and stay below {clause_count=}")
        return excerpts

    def list_inputs(self, clauses: Sequence[Redaction]) -> list[ModelInput]:
        """Return every excerpt with the first question, then with the second, and so on."""
        excerpts = [
            CLAUSE_SEPARATOR.join(clauses[index].redacted_text for index in indices)
            for indices in self.list_excerpts(len(clauses))
        ]
        return [ModelInput(excerpt, query) for query in self.texts for excerpt in excerpts]


def plan_questions(
    model_id: bytes, texts: Sequence[str], clauses: Sequence[Redaction]
) -> Questions:
    """Divide `clauses` into excerpts. Raise DocumentError if the answers would not fit a bundle."""
    sizes = [len(clause.redacted_text.encode()) + len(CLAUSE_SEPARATOR) for clause in clauses]
    starts, excerpt_size = [0], 0
    for index, size in enumerate(sizes):
        if index and excerpt_size + size > EXCERPT_SIZE_BYTES:
            starts.append(index)
            excerpt_size = 0
        excerpt_size += size
    free_size = MAX_BUNDLE_SIZE_BYTES - _MAX_REPLY_SIZE_BYTES * len(clauses) - 2 * sum(sizes)
    question_size = _MAX_REPLY_SIZE_BYTES * len(starts) + sum(sizes)
    max_count = min(free_size // question_size, MAX_CLAUSE_COUNT // len(starts))
    if len(texts) > max_count:
        raise DocumentError(
            f"a bundle holds the answers to at most {max_count} questions about this file, not "
            f"{len(texts)}: ask them in several reviews with different output directories"
        )
    return Questions(model_id, tuple(texts), tuple(starts))
