# A purge on a nearly full disk kept erased texts

**Found by** a model that tested storage and had not written it.

**Symptom.** With 6 MB free, an erased text stayed in a ready gateway's files, also after space was
freed, and went into a backup. Nothing was logged.

**Cause.** rocksdict's `compact_range` returns no status, and RocksDB continues after a compaction
without space. The purge counted as done.

**Fix.** A file that is still at its level after its compaction fails the purge. The replica logs
that and repeats the purge until it succeeds, and a backup fails.

**Test.** `test_purge_fails_if_a_compaction_has_no_effect` and
`test_incomplete_purge_is_repeated_until_it_succeeds` in `tests/replica/test_store_failures.py`.
**Script:** `low_disk_keeps_erased_text`.

**Cost.** None. The text still stays for as long as the disk has no room for one table file.
