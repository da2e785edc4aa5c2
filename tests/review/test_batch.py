from venire.review.batch import ReviewBatch
from venire.review.redaction import redact_texts


def test_clause_that_placeholders_expand_past_request_limit_fails_alone(tmp_path):
    (tmp_path / "lease.txt").write_text("Fees apply.")
    (tmp_path / "prices.txt").write_text(" ".join(["\u20ac1" * 4090] * 2), encoding="utf-8")
    batch = ReviewBatch(tmp_path / "review", min_confidence=None, deadline_ms=1_000, model=None)
    batch.read_documents(tmp_path, encoding="utf-8", redact_clauses=redact_texts)
    assert [path.name for path, _ in batch.list_pending_clauses()] == ["lease.txt"]
    assert "clause 1 has" in batch.failures[tmp_path / "prices.txt"]
