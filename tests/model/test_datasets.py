import csv

import pytest

from venire.client.file_job.records import RequestRecord
from venire.model.datasets import DatasetError, Example, TextRecord, collect_labels, read_records


@pytest.mark.parametrize(
    ("file_name", "content"),
    [
        ("a.jsonl", '{"text": "é, b", "label": "x"}\n{"text": "c\u2028d", "label": "1"}'),
        (
            "a.jsonl",
            '\ufeff{"text":"é, b","label":"x","id":1}\r\n \r\n{"label":"1","text":"c\u2028d"}\r\n',
        ),
        ("a.csv", 'text,label\n"é, b",x\nc\u2028d,1\n'),
        ("a.CSV", "\ufeff\r\nID;Label ;Text\r\n1;x ;é, b\r\n;;\r\n2;1;c\u2028d\r\n"),
        ("a.tsv", "text\tlabel\né, b\tx\nc\u2028d\t1"),
    ],
)
def test_read_records_accepts_files_as_users_save_them(tmp_path, file_name, content):
    path = tmp_path / file_name
    path.write_bytes(content.encode())
    assert list(read_records(path, Example)) == [Example("é, b", "x"), Example("c\u2028d", "1")]


@pytest.mark.parametrize(
    ("file_name", "content", "expected_message"),
    [
        ("a.jsonl", b'\n{"text": "a"}', "line 2: .*missing required field `label`"),
        ("a.jsonl", b'{"text": 1, "label": "x"}', "line 1: Expected `str`"),
        ("a.jsonl", b'{"text": "\\ud800", "label": "x"}', "line 1: .*surrogate"),
        ("a.jsonl", b"plain text", "line 1: JSON is malformed"),
        ("a.jsonl", b'[\n{"text": "a"}\n]', "line 1: .*Expected JSON Lines"),
        ("a.jsonl", "{}".encode("utf-16"), "is not UTF-8"),
        ("a.csv", b"text,label\na,x\ncaf\xe9,y", "line 3 is not UTF-8"),
        ("a.tsv", b'label\ttext\nx\t"a\ny\tb\n\nz\tc"\n', "line 2: .*join 4 lines"),
        ("a.csv", b"", "one 'text' column"),
        ("a.csv", b"text,category\na,x", "one 'label' column"),
        ("a.csv", b"text,label\na, unquoted,x", "line 2: row has 3 fields, expected 2"),
        ("a.csv", b'text,label\n"a,x\nb,y', "line 2: .*wrongly quoted .unexpected end of data"),
        ("a.csv", b'text,label\n"a, b" c,x', 'line 2: .*wrongly quoted.*double each "'),
        ("a.csv", b"text,label\na,", "line 2: .*must not be empty"),
    ],
)
def test_read_records_names_file_line_and_cause(tmp_path, file_name, content, expected_message):
    path = tmp_path / file_name
    path.write_bytes(content)
    with pytest.raises(DatasetError, match=f"{file_name}.*{expected_message}"):
        list(read_records(path, Example))


@pytest.mark.parametrize(
    "labels",
    [
        ("law", "LAW"),
        ("law", "law."),
        ("r\u00e9siliation", "re\u0301siliation"),
        ("law", "\uff4c\uff41\uff57"),
        ("law", "la\u200bw"),
        ("governing_law", "Governing  Law"),
        ("non-compete", "non\u00a0compete"),
        ("non-compete", "noncompete"),
        ("No Category",),
        ("nocategory",),
    ],
)
def test_collect_labels_names_conflicting_spellings(labels):
    with pytest.raises(DatasetError, match="use one spelling") as error:
        collect_labels([Example("text", label) for label in ("audit", "term", *labels)])
    assert all(ascii(label) in str(error.value) for label in labels)


def test_collect_labels_keeps_meaningful_punctuation():
    labels = ["C", "C++", "C#", "1", "-1", "1.1", "11", "A", "A-", ".", ","]
    assert collect_labels([Example("text", label) for label in labels]) == sorted(labels)


@pytest.mark.parametrize("column", ["request_id", "Request ID", "request-id"])
def test_optional_column_may_be_spelled_in_words(tmp_path, column):
    path = tmp_path / "a.csv"
    path.write_text(f"{column},Text\n007,a\n")
    assert [record.request_id for record in read_records(path, RequestRecord)] == ["007"]


def test_single_column_is_read_as_a_quoting_writer_means_it(tmp_path):
    path = tmp_path / "a.tsv"
    with path.open("w", newline="") as file:
        csv.writer(file, csv.excel_tab).writerows([["text"], ["a\r\nb"], ["c"]])
    # A writer that quotes no cell saves the three texts '"a', 'b"' and 'c' as the same bytes.
    assert path.read_bytes() == b'text\r\n"a\r\nb"\r\nc\r\n'
    assert [record.text for record in read_records(path, TextRecord)] == ["a\r\nb", "c"]


@pytest.mark.parametrize("content", ['text\n"a\nb\n', 'text\n"a\nb "c" d\n', 'text\n"a\n"b" c\n'])
def test_unclosed_quotation_mark_in_a_single_column_is_an_error(tmp_path, content):
    path = tmp_path / "a.tsv"
    path.write_text(content)
    with pytest.raises(DatasetError, match=r"line 2: .*wrongly quoted"):
        list(read_records(path, TextRecord))


def test_single_column_keeps_unquoted_delimiters(tmp_path):
    path = tmp_path / "a.tsv"
    path.write_text('text\nOhio, USA; or\tMaine\n"a, b"\n')
    texts = [record.text for record in read_records(path, TextRecord)]
    assert texts == ["Ohio, USA; or\tMaine", "a, b"]


@pytest.mark.parametrize("delimiter", ["\t", ",", ";"])
@pytest.mark.parametrize(
    ("cell", "expected_text"),
    [
        ('"Term" means five years.', '"Term" means five years.'),
        ('"Term" means the "Period"', '"Term" means the "Period"'),
        ('"""Term"" means five years."', '"Term" means five years.'),
        ('"See:\n""Term"" means,""A"";\t""B"" too"', 'See:\n"Term" means,"A";\t"B" too'),
    ],
)
def test_cell_may_start_with_a_quoted_term(tmp_path, delimiter, cell, expected_text):
    path = tmp_path / "a.tsv"
    for rows in ([["text", "label"], [cell, '"x"']], [["label", "text"], ['"x"', cell]]):
        path.write_text("\n".join(map(delimiter.join, rows)))
        assert list(read_records(path, Example)) == [Example(expected_text, "x")]


@pytest.mark.parametrize(
    "content", ['text\na\n""\nb\n', "text\r\na\r\n\r\nb\r\n\r\n", "text,note\na,\n,\nb,\n,\n,\n"]
)
def test_empty_row_before_another_record_keeps_its_index(tmp_path, content):
    path = tmp_path / "a.csv"
    path.write_bytes(content.encode())
    assert [record.text for record in read_records(path, TextRecord)] == ["a", "", "b"]
    with pytest.raises(DatasetError, match="line 3: `text` is empty"):
        list(read_records(path, RequestRecord))


@pytest.mark.parametrize(
    "content", ['text\r\r\n"a\nb"\r\r\nc\r\r\n', 'id\ttext\n1\t"a\nb"\n\n2\tc\n']
)
def test_line_breaks_that_end_no_record_are_accepted(tmp_path, content):
    path = tmp_path / "a.tsv"
    path.write_bytes(content.encode())
    assert [record.text for record in read_records(path, RequestRecord)] == ["a\nb", "c"]
