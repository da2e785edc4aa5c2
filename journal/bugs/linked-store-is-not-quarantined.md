# A corrupt store behind a symbolic link could not be set aside

**Found by** a model that read the recovery code, and reproduced in a test. It has no script.

**Symptom.** If `data/store` was a symbolic link, a replica with a corrupt store exited at every start with
`IsADirectoryError`, and never recovered from its peers. A mount point cannot be renamed either.

**Cause.** The quarantine renamed `data/store` over a new directory beside it.

**Fix.** Such a store's files move into a directory inside it, and files that are not the store's stay. The corruption marker
is written first and deleted last, so the next start completes an interrupted move. Renaming the link would have put the new
store on another disk, which may be too small or unencrypted. A bind mount within one file system is recognized by the
rename's `EBUSY`.

**Tests.** `tests/replica/test_linked_store.py`. Its mount points are mocks.

**Cost.** None.
