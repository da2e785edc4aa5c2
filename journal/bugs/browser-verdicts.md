# The browser and `venire verify` disagreed

- **Found by:** A model that did not write the code, in an independent test of the page in Chromium.
- **Symptom:** The page was red for genuine answers that `jq .` had formatted, and for "Model ID HASH" as the
  expected model. It was amber for a repeated member, and for another original file, which both fail a step in
  Python.
- **Cause:** Several JSON values were read line by line. White space was removed before the search for an ID,
  so the "D" of "ID" became a 65th digit. Any error while parsing counted as an unreadable file.
- **Fix:** An indented object is one record. An ID is matched between word boundaries. Well-formed JSON that
  fails the strict checks is red, and so is the step `document`.
- **Tests:** In `tests/web/`: `test_agreement.py::test_layout_of_an_answer_file_does_not_change_its_rows`,
  `test_repeated_members.py::test_javascript_fails_at_the_expected_step`,
  `test_browser.py::test_page_states_each_verdict`.
- **Scripts:** None.
- **Cost:** None.

**Replies on one line.** A model's test of that fix found that the page could not read what `cat` makes of files without a final
line feed, although `venire verify` can. The page now also splits between adjacent objects, outside strings. That costs one more
pass over a file. Tests: `test_agreement.py::test_replies_on_one_line_are_verified` and
`test_only_braces_between_replies_split_a_line`.
