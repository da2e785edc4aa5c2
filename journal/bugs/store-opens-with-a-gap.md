# A store opened although writes were missing

**Found by** a model that tested storage and had not written it.

**Symptom.** After a lost WAL, an older copy unpacked over the directory, or one flipped bit in the
MANIFEST, a gateway became ready, answered 404 for certified IDs and served erased ones. A missing
or halved MANIFEST made it exit at every start.

**Cause.** RocksDB flushes column families separately, takes a damaged MANIFEST record for a torn
tail, and replays whichever WAL files exist. Nothing checked that the result was a prefix of the writes.

**Fix.** Write n adds marker n and deletes marker n - 1, so a gap leaves a second marker
(`ledger/continuity.py`). Ingested files are counted too. A store that fails the check or lacks a
file is set aside and caught up.

- Markers in all three families made each purge rewrite the last payload file, which an existing
  test forbids. Now flushes are atomic and two families have markers.
- Checking the tables against the headers would take time linear in the history at every start.

**Test.** `tests/ledger/test_damaged_stores.py`. **Scripts:** `storage/lost_wal_loses_answers`,
`storage/lost_wal_hides_answers`, `storage/manifest_bit_flip_loses_answers`.

**Cost.** Four more operations per write, one more file per ingested range, and the families flush
together. The store version is unchanged, because 0.3.0 ignores the markers. A gap that a store
already had under 0.3.0 is not detected.
