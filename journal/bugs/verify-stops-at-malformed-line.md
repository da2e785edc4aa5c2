# `verify` stopped at a malformed line, and required a null `category`

**Found by** a model's independent test of the clients, `clients/verify_stops_at_malformed_line` and
`clients/verify_rejects_omitted_null_category`.

**Symptom.** An altered reply after a truncated line was not named. A genuine reply without its null member
failed.

**Cause.** A parse error ended the iteration, and the comparison distinguished a missing member from null.

**Fix.** A parse error is one failure, and reading resumes at the next line that starts with `{`. Both
verifiers accept a missing `category` where the output implies null, and nowhere else.

**Test.** In `tests/client/test_verify_command.py`, `test_lines_after_a_malformed_one_are_verified` and
`test_category_may_be_omitted_only_if_it_is_null`.

**Cost.** None.
