# A gateway exited at the end of its backfill

**Found by** a run on separate machines, with 4,000 nodes and 23 gateways.

**Symptom.** "a signature verification process exited", without a message from that process. The backfill itself was complete, and the next start would have adopted it.

**Cause.** A completed backfill renames its directory, which held the staged files of the jobs in flight. When such a job's result arrived,
deleting its files raised `FileNotFoundError` in the socket's callback. The loop closes a transport on an `OSError` without logging it, and the pool
reported the exit before the request to restart had passed its nested task groups. I inferred that order from the log, and reproduced the silent
close with a pool alone. A job that staged after the rename would have ended its process too, as would both after a corrupt backfill's deletion.

**Fix.** A backfill stages in the live store's directory, which outlasts every job. A failed deletion is logged.

**Test.** `test_late_jobs_stage_and_discard_rows_after_the_commit`.
