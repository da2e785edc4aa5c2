"""The empty cells of a PDF's ruled tables, which tell the column of a value."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import pairwise
from statistics import median_low
from typing import Final

from venire.review.extraction.pdf_glyphs import SPACE
from venire.review.extraction.pdf_layout import Field, Line
from venire.review.extraction.pdf_objects import (
    Bounds,
    Point,
    Subpath,
    contains_center,
    enclose_points,
    rotate_point,
)
from venire.review.extraction.symbols import EMPTY_CELL

_MAX_RULE_THICKNESS_POINTS: Final = 3
# A narrower area lies between the borders of two cells.
_MIN_CELL_SIZE_POINTS: Final = 8


def mark_empty_cells(
    lines: Sequence[Line], subpaths: Sequence[Subpath], fields: Sequence[Field]
) -> list[Line]:
    """Return `lines` with EMPTY_CELL before a cell's text for each empty cell that precedes it."""
    glyphs = [item for line in lines for item in line if item is not SPACE]
    angle = median_low([item.angle for item in glyphs] or [0])
    grid = _Grid(subpaths, angle)
    if not grid.has_columns:
        return list(lines)
    centers = [item.center for item in glyphs if not item.is_omitted]
    centers += [
        ((left + right) / 2, (bottom + top) / 2) for (left, bottom, right, top), _ in fields
    ]
    centers = [rotate_point(center, -angle) for center in centers]
    seen_cells: set[Bounds] = set()

    def count_empty_cells(point: Point) -> int:
        cell, count = grid.find_cell(point), 0
        for other in grid.list_preceding_cells(cell, point[1]) if cell else ():
            if other in seen_cells:
                break
            seen_cells.add(other)
            if any(contains_center(other, center * 2) for center in centers):
                break
            count += 1
        return count

    marked_lines = []
    for line in lines:
        marked_lines.append(marked_line := Line())
        for previous, item in pairwise([SPACE, *line]):
            if previous is SPACE and item is not SPACE and not item.is_omitted:
                marker = item._replace(text=EMPTY_CELL, right=item.left, character_index=-1)
                empty_count = count_empty_cells(rotate_point(item.center, -angle))
                # A page that starts inside a sentence continues a row of the previous page.
                if not (item is glyphs[0] and item.text.islower()):
                    marked_line += [marker, SPACE] * empty_count
            marked_line.append(item)
    return marked_lines


class _Grid:
    def __init__(self, subpaths: Sequence[Subpath], angle: int) -> None:
        # By the axis that they cross: each rule's position on it, and its extent along the other.
        self._rules: tuple[list[tuple[float, float, float]], ...] = ([], [])
        for subpath in subpaths:
            points = [rotate_point(point, -angle) for point in subpath.points]
            for segment in pairwise(points) if subpath.stroke_width else [points]:
                bounds = enclose_points(segment)
                for axis in (0, 1):
                    (low, high), (start, end) = bounds[axis::2], bounds[1 - axis :: 2]
                    if high - low <= _MAX_RULE_THICKNESS_POINTS < end - start:
                        self._rules[axis].append(((low + high) / 2, start, end))
        self.has_columns = len(self._rules[0]) > 2
        self._list_edges = cache(self._compute_edges)

    def find_cell(self, point: Point) -> Bounds | None:
        ranges = []
        for axis in (0, 1):
            edges = self._list_edges(axis, round(point[1 - axis]))
            if not 0 < (index := bisect_left(edges, point[axis])) < len(edges):
                return None
            ranges.append(edges[index - 1 : index + 1])
        (left, right), (bottom, top) = ranges
        return left, bottom, right, top

    def list_preceding_cells(self, cell: Bounds, y: float) -> Iterator[Bounds]:
        """Yield the cells of the same row, from `cell` to the left."""
        edges = [edge for edge in self._list_edges(0, round(y)) if edge <= cell[0]]
        for right, left in pairwise(reversed(edges)):
            if right - left >= _MIN_CELL_SIZE_POINTS:
                other = self.find_cell(((left + right) / 2, y))
                if other is None or abs(other[3] - cell[3]) > _MAX_RULE_THICKNESS_POINTS:
                    return
                yield other

    def _compute_edges(self, axis: int, position: int) -> list[float]:
        return sorted(edge for edge, start, end in self._rules[axis] if start <= position <= end)
