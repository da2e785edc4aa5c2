# A rating with a minus was joined to the next word

**Found by** an independent tester, a model, with `minus_rating_joins_next_word`.

**Symptom.** "A- VII" and "BBB- at least" were reported as "A-VII" and "BBB-at least".

**Cause.** The space after a word's final hyphen is removed in every format, since converted contracts keep the wrapping of an earlier layout.

**Fix.** The grades A, AA, B, BB and BBB keep it, except before a digit, as in a wrapped "Exhibit A-1".

**Test.** `tests/review/test_splitting.py::test_rating_with_a_minus_stays_a_word`.

**Cost.** A wrapped "A-rated" keeps its space. An earlier release's bundle of such a file lists that clause under `--document`.
