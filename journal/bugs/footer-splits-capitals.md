# A numbered footer separated "SHALL NOT" from "BE LIABLE"

**Found by** an independent tester, a model, with `footer_splits_sentence`.

**Cause.** Since the fix for values that were dropped as page numbers, such a footer moved only where a lowercase line broke off,
and "1 | Page" was no page label.

**Fix.** A line of eight or more words in capitals also breaks off, and "1 | Page" is a page label.

**Test.** `tests/review/test_pdf_layout.py::test_numbered_footer_does_not_split_a_sentence_in_capitals`.

**Second fix.** Between two sentences, a footer such as "Services Agreement 2" stayed, because its number could be a value, and
joined the next page's first clause. In a PDF's margin it now follows the body, and does not join the body's last clause.
Elsewhere it is a paragraph of its own. Tests: `test_numbered_footer_does_not_join_the_next_page` and
`test_numbered_line_in_the_margin_follows_the_body`.

**Cost.** Each page's copy of such a footer is kept.
