# `venire verify` accepted stray brackets and commas

**Found by** an independent tester, a model, who compared the two verifiers.

**Symptom.** `[reply],[]` and an array without its `]` verified, although the browser rejects them. So an array that was cut after a reply passed as whole.

**Cause.** The reader skipped any run of brackets, commas and Unicode spaces between replies.

**Fix.** It checks JSON's array syntax, reports the first violation with its line, and still verifies every reply. Outside arrays, commas may only
separate two objects on one line, as in the browser. Comparing the readers then showed valid files that only the browser rejected: a byte order mark at
the end, lone carriage returns, and joined objects with other line breaks than `jq`'s. The browser now splits a balanced file at its top-level values.
The two readers agree on 511,175 generated layouts: every sequence of up to six replies, brackets, commas, spaces and marks, and random longer ones.

**Tests.** `test_stray_separators_have_the_same_verdict_in_both_verifiers` and `test_both_readers_accept_the_same_separators` in
`tests/web/test_agreement.py`, and `test_array_syntax_error_fails_once_and_the_replies_verify` in `tests/client/test_verify_command.py`.

**Cost.** A file with a comma after each line, which was never a documented format, now fails. The browser scans a file once more.
