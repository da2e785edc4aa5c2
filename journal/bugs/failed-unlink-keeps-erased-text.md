# A failed unlink, and the tenant index, kept erased data

**Symptoms.** If the disk failed to delete a table file, the purge reported success, and the file outlasted later purges. Separately, an
archive's index still named the tenant of a wholly erased batch.

**Causes.** RocksDB only logs a failed unlink, and lists its directory again after six hours. The index's open chunk kept masks in memory, and
only a tenant's own sweep deleted a closed chunk's row.

**Fixes.** Every flush now lists the directory, and a purge fails if RocksDB has logged "Failed to delete" since the last one. I checked that
with a file that had the immutable attribute. Deleting unlisted files myself could have removed one that an iterator still read. The ledger marks
each wholly erased `Accept`, and the index rewrites that chunk's rows within 10 s. Their old versions stay in RocksDB's files until a compaction.

**Tests.** `test_purge_removes_a_table_file_whose_unlink_failed`, `test_purge_fails_if_rocksdb_logs_a_failed_unlink`,
`test_index_names_no_tenant_of_a_wholly_erased_batch` and `test_index_forgets_a_batch_that_is_erased_after_its_chunk_has_ended`.
