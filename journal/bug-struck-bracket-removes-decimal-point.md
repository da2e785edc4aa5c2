# A struck bracket removed a decimal point

**Found by** an independent tester, a model, with `pdf_struck_bracket_removes_decimal_point`.

**Symptom.** "[2].5%" with struck brackets was certified as "25%". No release had it.

**Cause.** Once signs and brackets were tested themselves, the punctuation after them followed their result.

**Fix.** A sign's result applies only to that sign. Punctuation follows a letter or a digit, as before.

**Test.** `tests/review/test_pdf_redlines.py::test_punctuation_does_not_follow_a_sign`.

**Cost.** None known.

**Open.** A strike passes above a full stop or a comma, so neither is tested itself. "20.5%" with a struck "0" reads "25%", and a struck "5,000" in letter-spaced text leaves its comma.
Both have only the notice of struck text. `test_decimal_point_after_a_struck_digit_stays` and `test_comma_of_a_struck_spaced_number_is_omitted` are expected to fail.
