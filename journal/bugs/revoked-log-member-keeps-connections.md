# A revoked log member keeps its open etcd connections (partly open)

**Found.** `docs/security.md` admitted it. Its script is `revoked_log_member_replicates`.

**Symptom.** A revoked member kept replicating and voting, even after the others' restart. A connection to etcd that
was opened before its certificate's revocation keeps full rights.

**Cause.** etcd consults its CRL only when it accepts a connection, and never for a member that it dials.

**Fix.** After a revocation, each member reads the certificate at every peer URL of etcd's membership. If one is
revoked, the remaining member with the lowest ID removes it, which ends its Raft streams in both directions. A rotation
installs the new certificate first, so it removes nobody. The removal needs a linearizable read at every remaining
member, and must leave the quorum as large as it was: 2 of 2, or 3 of 4.

**Cost.** A revoked member now counts as down, so another of three that restarts waits until it is renewed or moved.
`certificate revoke` says so. The member exits once, and copies the log again when it rejoins. Each revocation costs
one TLS handshake per pair of members, repeated every second while one is unreachable or revoked.

**Open.**

- Records still reach the member until its removal, about a second after the others learn the revocation or start. Making
  appends wait for the first check would let one unreachable member delay the log after every start, and would not cover
  a revocation that arrives while the members run.
- While another member is down or revoked, or with an even number of members, nobody is removed. Removing one of three
  then would stop the log, with a stopped member that waits for a quorum that needs its own vote. Going from four to
  three, or from five to three, would commit on two disks in place of three.
- Open client connections keep their rights until etcd restarts. A script took etcd's sockets with `pidfd_getfd` and
  shut them down, which worked, but needs the right to trace etcd. Restarting etcd after each revocation would follow
  every rotation, because a CRL names no role, and would stop a log of three whose revoked member is out.
- A hostile member can refuse the handshake of the check, or add itself again over an open connection. Moving it, which
  restarts the others, ends both.

Replacing the peer URL in place of the removal was not built: etcd keeps the streams of an updated peer. Refusing the
revocation would leave the stolen key valid for new connections too.

**Tests.** `tests/log/test_revoked_members.py`. Its `test_revoked_log_member_is_removed_while_another_is_down` and
`test_revoked_log_member_receives_no_record_after_the_others_restart`, and
`test_revoked_log_member_loses_its_open_etcd_connection` in `tests/log/test_access.py`, are expected to fail.
