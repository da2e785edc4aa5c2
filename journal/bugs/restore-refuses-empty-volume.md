# `admin restore` refused an empty store on a volume of its own

**Found by** an independent tester, a model, with `restore_refuses_empty_mount_point`.

**Symptom.** If `data/store` is an empty mount point, or a link to an empty directory, the command says to move it away, which a mount point does not allow. Nothing is lost.

**Cause.** The restore verifies a copy beside the store and renames it, so that no replica opens half of one. A rename cannot cross volumes or replace a mount point.

**Fix.** The copy is verified in a directory on that volume, and its files then move up. The corruption marker exists for that time, so an interrupted move opens as corrupt and the replica catches up from its peers.

**Tests.** `test_backup_is_restored_onto_an_empty_volume` and the next two in `tests/replica/test_interrupted_copies.py`. They use a symbolic link.
