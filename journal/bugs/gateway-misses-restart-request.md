# A gateway exited instead of restarting after a backfill

**Found by** `tests/faults/test_checkpoint_recovery.py`, in one of two runs on two busy cores.

**Symptom.** The archive logged `restarting`, and its gateway ended with "the archive process exited".

**Cause.** The archive wrote `ArchiveExit` and exited. A gateway that wrote before it had read that got an error, and asyncio then closes a
transport without reading the rest. I inferred this from the logs and the code. A corrupt store's restart had the same race.

**Fix.** The archive ends only its sending side, and waits up to 10 s for the gateway to close.

**Test.** `test_archive_outlasts_a_gateway_that_writes_before_it_reads_the_exit`.
