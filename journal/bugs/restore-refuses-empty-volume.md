# `admin restore` refuses an empty store on a volume of its own

**Found by** an independent tester, a model, with `restore_refuses_empty_mount_point`.

**Symptom.** If `data/store` is an empty mount point, or a link to an empty directory, the command says to move it away, which a mount point does not allow. Nothing is lost.

**Cause.** The restore verifies a copy beside the store and renames it, so that no replica opens half of one. A rename cannot cross volumes or replace a mount point.

**Open.** No fix was tried: moving single files needs another proof that the restore was complete. A replica with an empty store still catches up from its peers.

**Test.** `test_backup_is_restored_onto_an_empty_volume` in `tests/replica/test_interrupted_copies.py` is expected to fail.
