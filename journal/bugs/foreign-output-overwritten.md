# `infer --file` replaced an output file of other replies

**Found by** an independent test of the clients, which a model ran. Script: `clients/foreign_output_is_overwritten`.

**Symptom.** A file of 20 concatenated replies without a final newline was replaced, with exit status 0.

**Cause.** Any last line without a newline that began like a reply counted as one that a crash had truncated.
The same mistake had a second form: the job rewrote its output at the end without checking that the file was still its own,
so of two jobs with one `--output`, both succeeded and one result was lost.

**Fix.** The last line is dropped only if it is the beginning of a single JSON value, and its request ID belongs to a record of
this job or is itself cut off. Before each rewrite, the file's inode and size must be those that the job last left.

**Tests.** In `tests/client/test_infer_file.py`: `test_last_line_without_a_newline_is_dropped_only_if_this_job_wrote_it` and
`test_output_that_another_job_writes_meanwhile_is_kept`.

**Remainder.** The check and the rename were two steps, so two jobs whose rewrites overlapped could both pass it. A lock file beside the output
now covers both (`test_only_one_of_two_overlapping_rewrites_succeeds` in `tests/client/test_file_job.py`).

**Cost.** One `fstat` per reply. Jobs with one output rewrite it one at a time.
