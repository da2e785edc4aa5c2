import pytest

from tests.review.pdf_files import build_nested_forms, build_pdf, build_stream
from tests.review.word_files import build_archive, build_parts
from venire.review.errors import DocumentError
from venire.review.extraction.isolation import extract_content_in_child


def build_expanding_file(suffix):
    if suffix == ".pdf":
        return build_pdf(build_stream(b"/X Do"), *build_nested_forms(depth=12, call_count=10))
    return build_archive(build_parts("<w:p/>" * 3_000_000).items())


@pytest.mark.parametrize("suffix", [".docx", ".pdf"])
def test_memory_is_limited(suffix):
    content = build_expanding_file(suffix)
    with pytest.raises(DocumentError, match="max_memory_bytes=200000000"):
        extract_content_in_child(content, suffix=suffix, encoding="", max_memory_bytes=200_000_000)


def test_cpu_time_is_limited():
    content = build_expanding_file(".docx")
    with pytest.raises(DocumentError, match="max_cpu_time_s=1"):
        extract_content_in_child(content, suffix=".docx", encoding="", max_cpu_time_s=1)


def test_module_in_working_directory_is_not_imported(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "webencodings.py").write_text("raise SystemExit(1)")
    assert extract_content_in_child(b"Pay.", suffix=".txt", encoding="utf-8").clauses == ["Pay."]
