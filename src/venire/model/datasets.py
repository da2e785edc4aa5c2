"""Reading of texts and labeled examples from JSON Lines and CSV files."""

import csv
import itertools
import json
import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Final, Self, TypeVar

import msgspec

from venire.errors import VenireError
from venire.protocol.limits import MAX_LABEL_COUNT

# A header of one column selects the first, the ASCII unit separator, so that no text is split.
CSV_DELIMITERS: Final = "\x1f,;\t"
# The label of an example that is in none of the categories. A model has no logit for it.
NO_CATEGORY: Final = "no category"
# In characters. The default of 131,072 is less than a contract.
_MAX_CELL_LENGTH: Final = 16 * 1024 * 1024


class DatasetError(VenireError):
    """A file of texts or examples is malformed."""


class TextRecord(msgspec.Struct):
    text: str

    @classmethod
    def list_columns(cls) -> dict[str, bool]:
        """Return the names that the record reads, and whether each is required."""
        return {field.name: field.required for field in msgspec.structs.fields(cls)}

    @classmethod
    def from_row(cls, row: Mapping[str, object]) -> Self:
        record = msgspec.convert(row, cls)
        record.text.encode()  # `json` lets unpaired surrogates through.
        return record


class Example(TextRecord):
    label: str

    def __post_init__(self) -> None:
        self.label = self.label.strip()
        if not self.label or not self.text.strip():
            raise ValueError("`text` and `label` must not be empty")


RecordT = TypeVar("RecordT", bound=TextRecord)


def is_csv_path(path: Path) -> bool:
    return path.suffix.lower() in (".csv", ".tsv")


def read_records(path: Path, record_type: type[RecordT]) -> Iterator[RecordT]:
    """Yield the records of a UTF-8 file: CSV if it is named .csv or .tsv, otherwise JSON Lines."""
    try:
        with path.open(encoding="utf-8-sig", errors="surrogateescape", newline="") as file:
            if is_csv_path(path):
                yield from _parse_csv(_check_encoding(file), record_type)
            else:
                yield from parse_json_lines(file, record_type)
    except DatasetError as error:
        raise DatasetError(f"{path}, {error}") from error


def collect_labels(examples: Sequence[Example]) -> list[str]:
    """Return the sorted distinct labels other than NO_CATEGORY, if a model can have as many."""
    _check_label_spellings(examples)
    labels = sorted({example.label for example in examples} - {NO_CATEGORY})
    if not 2 <= len(labels) <= MAX_LABEL_COUNT:
        raise DatasetError(
            f"the examples have {len(labels)} distinct labels, expected 2 to {MAX_LABEL_COUNT}"
        )
    return labels


def read_validation_examples(path: Path, labels: Sequence[str]) -> list[Example]:
    """Return at least one example, each with one of the training examples' `labels`."""
    examples = [example for example in read_records(path, Example) if example.label != NO_CATEGORY]
    if not examples:
        raise DatasetError(f"{path} has no examples with a category")
    if unknown_labels := {example.label for example in examples}.difference(labels):
        raise DatasetError(
            f"{path} has the label {min(unknown_labels)!r}, but no training example does"
        )
    return examples


def _normalize_label(label: str) -> str:
    """Return a key that ignores case, width, composition, separators and final punctuation."""
    folded = unicodedata.normalize("NFKC", unicodedata.normalize("NFKD", label).casefold())
    visible = "".join(character for character in folded if unicodedata.category(character) != "Cf")
    # A leading or trailing hyphen is a sign, as in "-1" and "A-".
    spaced = re.sub(r"(?<=\w)[\s_\u2010-\u2015-]+(?=\w)|\s+", " ", visible)
    # A separator is significant only between digits, as in "1-2" and "12".
    joined = re.sub(r"(?<!\d) | (?!\d)", "", spaced)
    return joined.replace("\u2019", "'").rstrip(".,;:\u3002") or label


def _check_label_spellings(examples: Sequence[Example]) -> None:
    counts = Counter(example.label for example in examples)
    spellings = {_normalize_label(NO_CATEGORY): NO_CATEGORY}
    for label in counts:
        other = spellings.setdefault(_normalize_label(label), label)
        if other != label:
            # ASCII escapes show the differences that a terminal does not.
            usage = "reserved" if other == NO_CATEGORY else f"example_count={counts[other]}"
            raise DatasetError(
                f"the labels {other!a} ({usage}) and {label!a} (example_count={counts[label]}) "
                "differ only in case, punctuation, spacing or Unicode form: use one spelling"
            )


def _check_encoding(lines: Iterable[str], first_line_number: int = 1) -> Iterator[str]:
    for line_number, line in enumerate(lines, first_line_number):
        try:
            line.encode()
        except UnicodeEncodeError:
            raise DatasetError(f"line {line_number} is not UTF-8: save the file as UTF-8") from None
        yield line


def parse_json_lines(
    lines: Iterable[str], record_type: type[RecordT], first_line_number: int = 1
) -> Iterator[RecordT]:
    # `json.dumps` and pandas write a missing number as NaN, which is not JSON.
    decoder = json.JSONDecoder(parse_float=Decimal, parse_constant=lambda _: None)
    for line_number, line in enumerate(
        _check_encoding(lines, first_line_number), first_line_number
    ):
        if line.strip():
            try:
                row = decoder.decode(line)
                yield record_type.from_row(msgspec.convert(row, dict))
            except json.JSONDecodeError as error:
                cause = f"JSON is malformed: {error.msg} (column {error.colno})"
                if line.strip() in ("[", "{"):
                    cause += ". Expected JSON Lines: one whole object on each line, and no array"
                raise DatasetError(f"line {line_number}: {cause}") from error
            except (msgspec.ValidationError, ValueError, ArithmeticError, RecursionError) as error:
                raise DatasetError(f"line {line_number}: {error}") from error


def _parse_csv(lines: Iterator[str], record_type: type[RecordT]) -> Iterator[RecordT]:
    lines, lookahead = itertools.tee(lines)
    delimiter = max(CSV_DELIMITERS, key=next(filter(str.strip, lookahead), "").count)
    del lookahead  # Otherwise `tee` buffers the whole file.
    rows = _read_rows(_escape_quoted_terms(lines, delimiter), delimiter)
    line_number, header = next((item for item in rows if "".join(item[1]).strip()), (1, []))
    columns = [re.sub(r"[\s-]+", "_", column.strip().lower()) for column in header]
    # An empty row is a record if a later one follows, because outputs are matched by position.
    empty_line_numbers: list[int] = []
    try:
        known_columns = record_type.list_columns()
        for name, is_required in known_columns.items():
            if not is_required <= columns.count(name) <= 1:
                raise csv.Error(
                    f"expected a header with one {name!r} column, found {columns!r:.200}"
                )
        columns = _number_repeated_names(
            column if column in known_columns else name.strip()
            for column, name in zip(columns, header, strict=True)
        )
        for row_line_number, row in rows:
            if not "".join(row).strip():
                if record_type is not Example and len(columns) == max(len(row), 1):
                    empty_line_numbers.append(row_line_number)
                continue
            for empty_line_number in empty_line_numbers:
                line_number = empty_line_number
                yield record_type.from_row(dict.fromkeys(columns, ""))
            line_number, empty_line_numbers = row_line_number, []
            if len(row) != len(columns):
                raise csv.Error(f"row has {len(row)} fields, expected {len(columns)}")
            # A separator at the end of each line makes an empty column without a name.
            cells = zip(columns, header, row, strict=True)
            yield record_type.from_row({key: cell for key, name, cell in cells if name or cell})
    except (csv.Error, msgspec.ValidationError) as error:
        raise DatasetError(f"line {line_number}: {error}") from error


def _number_repeated_names(names: Iterable[str]) -> list[str]:
    """Rename the second "note" to "note.1", as pandas does."""
    unique_names: dict[str, None] = {}
    for name in names:
        candidates = itertools.chain([name], (f"{name}.{count}" for count in itertools.count(1)))
        unique_names[next(item for item in candidates if item not in unique_names)] = None
    return list(unique_names)


def _escape_quoted_terms(lines: Iterator[str], delimiter: str) -> Iterator[str]:
    """Escape each cell like `"Term" means`, which many TSV writers leave as it is.

    No cell of a correctly quoted file has this form, so the result is unambiguous.
    """
    end = delimiter + r"\r\n"
    cell = re.compile(rf'(?<![^{delimiter}]) *("[^"{end}]+" *[^" {end}][^{end}]*)')
    return (cell.sub(lambda match: '"' + match[1].replace('"', '""') + '"', line) for line in lines)


def _is_ambiguous_tsv_row(row: list[str], lines: list[str]) -> bool:
    """Return whether each of `lines` is also a complete row from a writer that quotes no cell."""
    tab_counts = [line.count("\t") for line in lines if line.strip("\r\n")]
    has_escaped_quote = any('"' in cell for cell in row if "\n" in cell or "\r" in cell)
    return len(tab_counts) > 1 and set(tab_counts) == {len(row) - 1} and not has_escaped_quote


def _read_rows(lines: Iterator[str], delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yield each row with the number of its first line."""
    lines, source_lines = itertools.tee(lines)
    csv.field_size_limit(_MAX_CELL_LENGTH)
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    first_line_number, previous_line = 1, ""
    try:
        for row in reader:
            row_lines = [next(source_lines) for _ in range(first_line_number, reader.line_num + 1)]
            if delimiter == "\t" and _is_ambiguous_tsv_row(row, row_lines):
                raise csv.Error(
                    f"its quotation marks join {len(row_lines)} lines that look like rows"
                )
            # A writer in text mode on Windows ends a row with CR CR LF.
            if not (previous_line.endswith("\r") and row_lines == ["\r\n"]):
                yield first_line_number, row
            first_line_number, previous_line = reader.line_num + 1, row_lines[-1]
    except csv.Error as error:
        raise DatasetError(
            f"line {first_line_number}: a cell is too long or wrongly quoted ({error}). If a cell "
            'starts with ", enclose it in another pair of " and double each " inside it'
        ) from error
