# Overlapping commands lost the operator key

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** `rotate ca` overlapped `rotate operator-key`. Both exited with 0, and the key in force was lost.

**Cause.** Each read `operator-keys.json`, changed one field and replaced the file, without a lock.

**Fix.** Every command that writes to the directory takes an exclusive `flock` on it before its first
read, and says so if it has to wait. Commands that only sign take none, so that a waiting `deploy apply`
cannot delay the revocation of an API key.

**Test.** `tests/system/test_operator_secrets.py`, `test_command_that_writes_the_directory_waits_for_another`.
Reproduction: `operations/concurrent_ca_rotation_loses_operator_key`.

**Cost.** Such commands run one at a time.
