# A struck bracket removed a decimal point

**Found by** an independent tester, a model, with `pdf_struck_bracket_removes_decimal_point`.

**Symptom.** "[2].5%" with struck brackets was certified as "25%". No release had it. "20.5%" with a struck "0" read "25%" too.

**Cause.** A strike passes above a full stop or a comma, so these took the result of the character before them.

**Fix.** Punctuation is tested at its own position, with the height of the preceding letter, digit or sign of its word.
It so counts toward the width of the struck text. Before, a strike through `"due").` seemed too long for one, and the word was certified.

**Tests.** `test_punctuation_does_not_follow_a_sign` and the two tests after it, in `tests/review/test_pdf_redlines.py`.

**Cost.** None known.

**Open.** A struck "5,000" in letter-spaced text leaves its comma, which has no adjacent digit. The page has the notice of struck text.
`test_comma_of_a_struck_spaced_number_is_omitted` is expected to fail.
