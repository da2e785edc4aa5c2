# A revoked log member keeps its open etcd connections (open)

**Found.** `docs/security.md` admitted it. It has no script.

**Symptom.** A connection to etcd that was opened before its certificate's revocation keeps full rights. Nor does
etcd check whether the member that it dials is revoked.

**Cause.** etcd consults its CRL only when it accepts a connection.

**Not fixed.** The launcher becomes etcd, so nothing is left to restart it, and a CRL does not name the revoked
role, so every revocation would restart every member. A restart would also not make etcd check whom it dials. Both
need a TLS proxy on etcd's connections, which was not built. The documented restart of the members ends the open
connections.

**Test.** `tests/log/test_access.py::test_revoked_log_member_loses_its_open_etcd_connection`, expected to fail.
