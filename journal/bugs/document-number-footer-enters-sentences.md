# A document number in a footer split sentences

**Found by** an independent tester, a model, with `document_number_footer_enters_sentences`.

**Symptom.** A converted contract had the clause "10458932.4 thirty days.". No release had it.

**Cause.** The exemption for a wrapped cell's first line covered any two words with a leading number or a protected word.

**Fix.** It covers only one protected word, or one number without four digits in a row.

**Test.** `tests/review/test_office_files.py::test_footer_with_a_number_or_a_protected_word_leaves_sentences`.

**Cost.** "No Data" moves again if it starts five cells that are a page apart (wrapped-cell-loses-first-line.md).
