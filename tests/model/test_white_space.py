import pytest

from venire.model.features import extract_buckets


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the certified features split only at ASCII spaces"
)
def test_en_space_separates_words():
    assert extract_buckets("Ohio\u2002law".encode()) == extract_buckets(b"Ohio law")
