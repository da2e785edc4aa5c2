# A repeated catch-up job left texts that no erasure removed

**Found by** an independent tester, a model, with `requeued_job_leaves_staged_texts`.

**Symptom.** After a catch-up with one paused verifier, erased texts stayed in `store/staging` until the next start.

**Cause.** The pool runs a slow job again in another process, and dropped the second result. Each run of this job
writes its own table files. A job that failed while writing left its files too.

**Fix.** The pool passes surplus results to a callback, with which catch-up deletes their files. A failed write deletes
its directory.

**Test.** `tests/replica/test_liveness.py::test_second_result_of_a_repeated_job_is_discarded`,
`test_catch_up.py::test_staged_rows_of_a_repeated_job_are_discarded` and `tests/ledger/test_damaged_stores.py::test_failed_staging_leaves_no_file`.

**Cost.** None. A verifier that stays paused keeps its files until it resumes.
