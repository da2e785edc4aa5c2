# A struck full stop after a superscript stayed

**Found by** an independent tester, a model, with `pdf_struck_punctuation_after_superscript_stays`.

**Symptom.** The struck full stop after "30th" with a raised "th" stayed, and could split its sentence. No release had it.

**Cause.** Punctuation took the height of the preceding character, and the strike passes below a superscript.

**Fix.** It takes the height of the nearest preceding character on its own baseline.

**Test.** `tests/review/test_pdf_redlines.py::test_struck_punctuation_after_a_superscript_is_omitted`.

**Cost.** None known.

**Open.** In Chromium's PDFs, with a letter spacing of 1 pt, and in LibreOffice's before a space (`pdf_struck_comma_after_superscript_stays`), the mark can be extracted as a word of its own, which has no neighbor. It then stays, as it did before the regression.
`test_struck_punctuation_that_is_stored_apart_from_a_superscript_is_omitted` is expected to fail.
