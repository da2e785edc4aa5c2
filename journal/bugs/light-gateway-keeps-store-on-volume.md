# A gateway that became light kept most of a store that was a mount point

**Found by** an independent test of the operator's tools, which a model wrote and ran, with `light_gateway_keeps_store_on_volume`.

**Symptom.** It logged `Permission denied: 'lost+found'`, and the tables remained where erasure no longer reaches.

**Cause.** Only a symbolic link counted as a volume. The recursive deletion of a mount point stopped at root's directory.

**Fix.** In a mount point, only the store's files are deleted. `rmdir` fails there with `EBUSY`, also for a bind mount within one
file system, which `Path.is_mount` misses.

**Test.** `test_light_gateway_deletes_only_the_store_files_of_a_mount_point` in `tests/replica/test_linked_store.py`. Its mount point is a mock.

**Cost.** None.
