# A used token admitted a second machine

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** `deploy join` with a used token, in an empty directory, got a gateway's certificate and secret.

**Cause.** A second user showed only by a different certificate request, and a machine that keeps its
certificate sends none.

**Fix.** `join` stores a random claim in its directory before its first call, and sends it with each. The
mailbox belongs to the first claim, so a repeated `join` in the same directory still works.

**Test.** `test_token_admits_only_its_first_user_even_if_that_sends_nothing` in
`tests/deploy/test_enrollment.py`. Reproduction: `operations/token_admits_second_user`.

**Cost.** `apply` refuses the `join` of an earlier release, which sends no claim.
