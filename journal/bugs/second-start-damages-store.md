# A second start damaged a store that was catching up

**Found by** a model that tested storage and had not written it.

**Symptom.** After its command was run twice during a catch-up, a signer exited at every start.

**Cause.** The second process deleted `store/staging` before RocksDB refused it the lock. The first
then ingested an empty list of files without an error, and stored the range's state without its rows.

**Fix.** The store's directory is locked before any file is touched, and the data directory while a
corrupt store is moved. Ingesting a directory that has vanished is an error.

**Test.** `test_second_open_changes_no_file` and `test_ingesting_deleted_files_fails` in
`tests/ledger/test_damaged_stores.py`. **Script:** `storage/second_start_damages_store`.

**Cost.** None.
