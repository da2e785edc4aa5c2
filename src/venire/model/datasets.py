"""Reading of texts and labeled examples from JSON Lines and CSV files."""

import csv
import itertools
import re
import unicodedata
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Final, TypeVar

import msgspec

from venire.errors import VenireError
from venire.protocol.limits import MAX_LABEL_COUNT

if TYPE_CHECKING:
    from _csv import Reader

# A header of one column selects the first, the ASCII unit separator, so that no text is split.
CSV_DELIMITERS: Final = "\x1f,;\t"
# The label of an example that is in none of the categories. A model has no logit for it.
NO_CATEGORY: Final = "no category"


class DatasetError(VenireError):
    """A file of texts or examples is malformed."""


class TextRecord(msgspec.Struct):
    text: str


class Example(TextRecord):
    label: str

    def __post_init__(self) -> None:
        self.label = self.label.strip()
        if not self.label or not self.text.strip():
            raise ValueError("`text` and `label` must not be empty")


RecordT = TypeVar("RecordT", bound=TextRecord)


def read_records(path: Path, record_type: type[RecordT]) -> Iterator[RecordT]:
    """Yield the records of a UTF-8 file: CSV if it is named .csv or .tsv, otherwise JSON Lines."""
    parse_lines = _parse_csv if path.suffix.lower() in (".csv", ".tsv") else _parse_json_lines
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            yield from parse_lines(file, record_type)
    except UnicodeDecodeError as error:
        raise DatasetError(f"{path} is not UTF-8 ({error.reason}): save it as UTF-8") from error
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
    return spaced.replace("\u2019", "'").rstrip(" .,;:\u3002").lstrip() or label


def _check_label_spellings(examples: Sequence[Example]) -> None:
    counts = Counter(example.label for example in examples)
    spellings = {NO_CATEGORY: NO_CATEGORY}
    for label in counts:
        other = spellings.setdefault(_normalize_label(label), label)
        if other != label:
            # ASCII escapes show the differences that a terminal does not.
            usage = "reserved" if other == NO_CATEGORY else f"example_count={counts[other]}"
            raise DatasetError(
                f"the labels {other!a} ({usage}) and {label!a} (example_count={counts[label]}) "
                "differ only in case, punctuation, spacing or Unicode form: use one spelling"
            )


def _parse_json_lines(lines: Iterator[str], record_type: type[RecordT]) -> Iterator[RecordT]:
    decoder = msgspec.json.Decoder(record_type)
    for line_number, line in enumerate(lines, start=1):
        if line.strip():
            try:
                yield decoder.decode(line)
            except (msgspec.DecodeError, RecursionError) as error:
                raise DatasetError(f"line {line_number}: {error}") from error


def _parse_csv(lines: Iterator[str], record_type: type[RecordT]) -> Iterator[RecordT]:
    lines, lookahead = itertools.tee(lines)
    delimiter = max(CSV_DELIMITERS, key=next(filter(str.strip, lookahead), "").count)
    del lookahead  # Otherwise `tee` buffers the whole file.
    lines = _escape_quoted_terms(lines, delimiter)
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    rows = _read_nonempty_rows(reader)
    try:
        columns = [re.sub(r"[\s-]+", "_", column.strip().lower()) for column in next(rows, [])]
        for field in msgspec.structs.fields(record_type):
            if not field.required <= columns.count(field.name) <= 1:
                raise csv.Error(
                    f"expected a header with one {field.name!r} column, found {columns!r:.200}"
                )
        for row in rows:
            if len(row) != len(columns):
                raise csv.Error(f"row has {len(row)} fields, expected {len(columns)}")
            yield msgspec.convert(dict(zip(columns, row, strict=True)), record_type)
    except (csv.Error, msgspec.ValidationError) as error:
        raise DatasetError(f"line {reader.line_num}: {error}") from error


def _escape_quoted_terms(lines: Iterator[str], delimiter: str) -> Iterator[str]:
    """Escape each cell like `"Term" means`, which many TSV writers leave as it is.

    No cell of a correctly quoted file has this form, so the result is unambiguous.
    """
    end = delimiter + r"\r\n"
    cell = re.compile(rf'(?<![^{delimiter}]) *("[^"{end}]+" *[^" {end}][^{end}]*)')
    return (cell.sub(lambda match: '"' + match[1].replace('"', '""') + '"', line) for line in lines)


def _read_nonempty_rows(reader: "Reader") -> Iterator[list[str]]:
    first_line_number = 1
    try:
        for row in reader:
            if "".join(row).strip():
                yield row
            first_line_number = reader.line_num + 1
    except csv.Error as error:
        raise DatasetError(
            f"line {first_line_number}: a cell is too long or wrongly quoted ({error}). If a cell "
            'starts with ", enclose it in another pair of " and double each " inside it'
        ) from error
