# Among five log members, a lost disk admitted an old one

**Found by** a model, by reading, and then shown with real members. An independent tester, also a model,
found it too, with `empty_member_admits_old_disk`. With signers on the same machines,
`empty_and_old_machines_give_second_output` got two certified outputs for one ID. Both scripts now pass.

**Symptom.** Three members acknowledged records. One lost its disk, one was restored from a snapshot, and the
third was down. The restored member and the two lagging ones formed a quorum without those records.

**Cause.** The member without data announced an empty log, which ends before every other. So the member whose
log really ended first started too.

**Fix.** An empty log is no earlier end. It admits the others only if so many are empty that a quorum needs
every member that has data. With three members, nothing changes.

**Tests.** In `tests/log/test_admission.py`, `test_lost_disk_does_not_admit_an_old_disk_among_five_members`
and `test_three_of_five_members_restart_beside_two_lost_disks`.

Signers had [the same fault](empty-signer-confirms-restored-one.md).

**Cost.** After a restart of all five, one lost disk and one member that stays down need `--trust-data`.
