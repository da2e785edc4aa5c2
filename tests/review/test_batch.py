from venire.review.batch import BatchResult, preview_contracts
from venire.review.tasks import ReviewOptions


async def test_clause_that_placeholders_expand_past_request_limit_fails_alone(tmp_path):
    (tmp_path / "lease.txt").write_text("Fees apply.")
    (tmp_path / "prices.txt").write_text(" ".join(["\u20ac1" * 4090] * 2), encoding="utf-8")
    result, texts = BatchResult(), {}
    await preview_contracts(tmp_path, ReviewOptions(), result, texts.__setitem__)
    assert texts == {tmp_path / "lease.txt": ["Fees apply."]}
    assert "clause 1 has" in result.failures[tmp_path / "prices.txt"]
