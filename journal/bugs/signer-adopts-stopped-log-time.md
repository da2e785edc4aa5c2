# A restarted signer adopted a log time that had stopped

**Found by** an independent fault test under load, which a model wrote and ran, as a lead from reading the code.

**Symptom.** In the simulator, a signer restarted while log time stood still. Two others then reached the
log in turn, 20 s apart. Afterwards log time lagged by 20 s, although every clock was right.

**Cause.** A signer took its lead over log time for an error once three signers had logged a reading since
its start, however long ago.

**Fix.** A leading reading counts as wrong only if it still leads by a tick after a threshold of signers
have logged later readings.

**Test.** `test_restarted_signer_adopts_no_log_time_that_flapping_signers_left_behind` in
`tests/signer/test_clocks.py`.

**Cost.** A signer whose clock is ahead adopts log time one or two ticks later. With a slow log, the lead
that it detects is larger by the duration of an append.
