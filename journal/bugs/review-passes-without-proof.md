# A review passed, or failed, for the wrong reason

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A clause that was too long for the model was "no category" in the CSV, with exit status 0 | The CSV had one value for every missing category | It is `unread`, and the command exits with 1. A notice is `not reviewed` | `test_unread_clause_is_marked_and_fails_the_command` |
| A version 2 bundle that hid "PROHIBITED FROM" verified with a warning | The earlier rules allowed it, and the current ones only warned | The clause is `not proven` and has no category, and `venire verify` exits with 1. Version 3 bundles follow the same rule | `test_version_2_bundle_cannot_hide_operative_words` |
| The browser verifier said "9307 of 9,307 replies failed" for an HTML report | The braces of its CSS made it a file of records, and an unparsable record counted as a damaged reply | A file needs a member that only evidence has | `test_file_without_evidence_is_no_failed_verification` |

[Omitted text and guessed readings](../omissions-and-guesses.md) covers the wrong section numbers.
