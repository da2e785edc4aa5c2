# A revoked log member keeps its open etcd connections (open)

**Found.** `docs/security.md` admitted it. It has no script.

**Symptom.** A connection to etcd that was opened before its certificate's revocation keeps full rights. Nor does
etcd check whether the member that it dials is revoked.

**Cause.** etcd consults its CRL only when it accepts a connection.

**Tried.** A script took etcd's sockets with `pidfd_getfd` and shut them down. That ended the revoked client's
connection, and the next append took 0.14 s. But the other members dialed the revoked one again, and it received that
append. The documented restart of the members has the same gap, so the manual now also says to move the member.

**Not fixed.** The reset needs the right to trace etcd, and would follow every revocation, because a CRL names no
role. It would not exclude the member. A TLS proxy in front of etcd's ports would not either. etcd has no option to
check whom it dials, and must dial the exact URLs of the member list.

**Tests.** In `tests/log/test_access.py`, `test_revoked_log_member_loses_its_open_etcd_connection` and
`test_revoked_log_member_receives_no_record_after_the_others_restart`, both expected to fail.
