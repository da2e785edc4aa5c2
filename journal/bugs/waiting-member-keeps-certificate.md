# A waiting log member never loaded its new certificate

**Found by** an independent tester, a model, with `waiting_log_member_ignores_new_certificate`. It was a regression.

**Symptom.** A member restarted with a revoked certificate, and still waited after `certificate install`. The crash of one
other member then stopped the network.

**Cause.** The loops that wait for a quorum created their TLS context once, and certificates are reloaded only once etcd runs.

**Fix.** Each retry reloads the files.

**Test.** `tests/log/test_waiting_certificate.py`.

**Cost.** One TLS context per failed attempt.
