# A clipped strike removed the next sign

**Found by** an independent tester, a model, with `pdf_clipped_strike_removes_next_sign`.

**Symptom.** In LibreOffice's PDF of letter-spaced text, "-5%" after a deletion was certified as "5%". No release had that form. Releases could lose a digit or a narrow letter there.

**Cause.** LibreOffice draws a struck space after the deletion, under a clip that is 0.05 pt wide. The clip was ignored.

**Fix.** Along the text, a line ends at the bounds of its own clip paths.

**Test.** `tests/review/test_pdf_redlines.py::test_strike_ends_at_its_clip`.

**Cost.** None known. Of 432 generated lines from LibreOffice and Chromium, this fix and that of punctuation after a superscript repaired 103 and broke none.
