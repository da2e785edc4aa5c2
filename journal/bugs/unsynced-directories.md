# New directories were not synced

**Found by** reading the code; the project's journal admitted it.

**Symptom.** A power cut could lose a synced file together with its new parent directory. It was not
observed.

**Cause.** `write_file_atomically` and the creators of data directories synced only the directory
that holds the file.

**Fix.** `files.create_directory` syncs the parent of each directory that it creates. The two files
that `deploy/rollout.py` writes without fsync are in temporary directories and are read only by the
process that wrote them, so they need none.

**Test.** `tests/test_files.py`. It has no reproduction script.

**Cost.** One fsync per new directory.
