# A PDF's redline changed a currency sign

**Found by** an independent tester, a model, with `pdf_redline_changes_currency`.

**Symptom.** A struck "$5,000" before an inserted "€4,000" read "4,000", and a struck "$" stayed.

**Cause.** Every character other than a letter or a digit followed its neighbor, because punctuation is too small to test.

**Fix.** Currency signs, percent signs and brackets are as tall as digits, so they are tested themselves.

**Test.** `tests/review/test_pdf_redlines.py`.

**Cost.** None measured in 137 PDFs. Smaller punctuation, such as a hyphen, still follows its neighbor.
