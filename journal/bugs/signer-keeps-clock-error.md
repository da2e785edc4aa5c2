# A signer kept the error of the clock that it started with

**Found by** a model that tested storage and clocks and had not written them.

**Symptom.** Two signers restarted while all wall clocks were a day ahead. Long after the correction,
their readings confirmed a third wrong clock. Log time jumped a day, and retention erased new answers.
Errors of 4 s at successive starts added up in the same way.

**Cause.** The offset from monotonic time was confirmed once and kept for good.

**Fix.** Each tick compares the signer's logged reading with log time. One that leads a fresh log time
by over 1 s is replaced with log time, and smaller errors follow the corrected wall clock. Both values
come from the ledger, so a slow log changes nothing. Elapsed time is `CLOCK_BOOTTIME`, which includes
a suspension.

Following the confirmed wall clocks instead would let a jump of all of them move log time, which
`clock-jumps` forbids.

**Test.** `test_corrected_clocks_do_not_confirm_a_wrong_one` and
`test_errors_of_successive_starts_do_not_accumulate` in `tests/signer/test_clocks.py`.
**Scripts:** `storage/corrected_clock_keeps_its_error`, `storage/clock_errors_accumulate`.

**Cost.** A lag of log time is now adopted by each restarted signer, and ends only when they restart
together. Three slow clocks can cause one, and so can two corrupt signers while the others start.
