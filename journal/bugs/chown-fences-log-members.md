# `chown -R` kept every log member from starting

**Found by** a model's independent test of storage, `storage/chown_fences_all_log_members`.

**Symptom.** After a `chown -R` to the same owner and a crash of all members, each waited for the others.

**Cause.** A marker file's change time stood for "never copied", and `chown` changes it too.

**Fix.** The marker is gone. The counter still detects an old `data` directory, and the
[other members](restored-snapshot-second-output.md) cover what it misses. The stamp keeps its format,
with a random ID in place of the time.

**Test.** `tests/log/test_admission.py::test_changed_ownership_and_a_crash_of_all_members_need_no_operator`.

**Cost.** A copy from the last second before a crash is no longer detected locally.
