"""The lines of a PDF page, each with the glyphs that it omits and the reasons to doubt it."""

import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import groupby, pairwise
from typing import Final

from venire.review.extraction.pagination import Page
from venire.review.extraction.pdf_glyphs import SPACE, Glyph
from venire.review.extraction.pdf_layout import Line, find_paragraph_ends, format_line, is_in_margin
from venire.review.extraction.pdf_objects import Bounds, enclose_points
from venire.review.extraction.provenance import GuessedText, OmittedText, SourceLine
from venire.review.reading import GuessReason, OmissionReason
from venire.review.splitting import count_characters

_GUESSES: Final[dict[OmissionReason, GuessReason]] = {"struck": "struck", "hidden": "covered"}
_VISIBLE_REASONS: Final = ("struck", "line_number", "repeated")
_SPACED_LETTERS: Final = re.compile(r"(?<!\S)[^\W\d_](?: [^\W\d_]){2}(?!\S)")
# In units of the font size: an image shows the lines above and below a guessed one.
_CONTEXT_HEIGHT: Final = 3.2


def build_source_lines(
    stored_lines: Sequence[Line],
    lines: Sequence[Line],
    *,
    omitted_indices: Mapping[OmissionReason, Collection[int]],
    guessed_indices: Mapping[GuessReason, set[int]],
    page: int,
    page_bounds: Bounds,
) -> tuple[list[SourceLine], Page]:
    """Return all of `lines`, and those with text, with an empty line after each paragraph.

    Each glyph of `stored_lines` that this text lacks is an omission, for the first reason in
    `omitted_indices` that has its character index.
    """

    def list_omissions(line: Line, missing_indices: set[int]) -> Iterator[OmittedText]:
        reasons: list[OmissionReason | None] = []
        for item in line:
            if item is SPACE:
                reasons.append(reasons[-1] if reasons else None)
            elif (index := item.character_index) in missing_indices:
                matches = (key for key, indices in omitted_indices.items() if index in indices)
                reasons.append(next(matches, "other"))
            else:
                reasons.append(None)
        for reason, group in groupby(range(len(line)), reasons.__getitem__):
            if reason:
                positions = list(group)
                text = "".join(line[position].text for position in positions)
                offset = count_characters(format_line(line[: positions[0]]))
                yield OmittedText(reason, offset, text if reason in _VISIBLE_REASONS else "")

    arranged_indices = {item.character_index for line in lines for item in line}
    ranks = {index: rank for rank, index in enumerate(sorted(arranged_indices))}
    results: list[SourceLine] = []
    text_lines: Page = []
    for line, ends_paragraph in zip(lines, find_paragraph_ends(lines), strict=True):
        # A placeholder has no index.
        glyphs = [item for item in line if item.character_index >= 0]
        text = format_line(line)
        pieces = [SourceLine(item, page) for item in f"{text}\n".splitlines()]
        if missing_indices := {item.character_index for item in glyphs if item.is_omitted}:
            pieces[0].omissions = tuple(list_omissions(line, missing_indices))
        reasons = _list_guess_reasons(text, glyphs, ranks, guessed_indices)
        for piece in pieces:
            piece.bounds = _locate_line(glyphs, page_bounds)
            piece.is_in_margin = is_in_margin(line, page_bounds)
            piece.guesses = (
                *map(GuessedText, reasons),
                *(
                    GuessedText(_GUESSES[item.reason], item.offset)
                    for item in piece.omissions
                    if item.reason in _GUESSES
                ),
            )
        results += pieces
        # An omitted line must not end its paragraph.
        text_lines += [*(pieces if text.strip() else ()), *[""] * ends_paragraph]
    removed_indices = {
        item.character_index
        for line in stored_lines
        for item in line
        # A value replaces the underscores of its blank.
        if item.character_index not in arranged_indices and item.text not in " _"
    }
    page_end = SourceLine("", page)
    page_end.omissions = tuple(
        item
        for line in stored_lines
        if removed_indices
        for item in list_omissions(line, removed_indices)
    )
    return [*results, page_end], text_lines


def _list_guess_reasons(
    text: str,
    glyphs: Sequence[Glyph],
    ranks: Mapping[int, int],
    guessed_indices: Mapping[GuessReason, set[int]],
) -> list[GuessReason]:
    indices = [item.character_index for item in glyphs]
    reasons = [reason for reason, items in guessed_indices.items() if not items.isdisjoint(indices)]
    if any(ranks[second] != ranks[first] + 1 for first, second in pairwise(indices)):
        reasons.append("moved")
    if any(item.is_unmapped and not item.is_omitted for item in glyphs):
        reasons.append("font")
    if _SPACED_LETTERS.search(text):
        reasons.append("spacing")
    return reasons if text.strip() else []


def _locate_line(glyphs: Sequence[Glyph], page_bounds: Bounds) -> Bounds | None:
    """Return a band across the page that holds `glyphs` and the adjacent lines."""
    if not glyphs:
        return None
    left, bottom, right, top = enclose_points([item.center for item in glyphs])
    margin = _CONTEXT_HEIGHT * max(item.size for item in glyphs)
    if glyphs[0].angle % 180 == 90:
        return left - margin, page_bounds[1], right + margin, page_bounds[3]
    return page_bounds[0], bottom - margin, page_bounds[2], top + margin
