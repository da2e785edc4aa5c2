# A directory's review ended on 429s that its other files caused

**Found by** an independent tester, a model, with `review_directory_aborts_on_rate_limit`.

**Symptom.** With a limit of 600 requests a minute and a deadline of 5 s, a review of 16 files exited after 20 s with 4 or 5 reports.

**Cause.** Each file is a job of its own. One that lost every token to the others saw no progress, and gave up.

**Fix.** After a 429, a chunk's timeout counts from the last result of any of the client's jobs for that model.

**Test.** `tests/client/test_retries.py::test_job_retries_a_429_while_other_jobs_of_the_client_get_results`.

**Cost.** A job that gets only 429 fails later while the same client's other jobs progress.
