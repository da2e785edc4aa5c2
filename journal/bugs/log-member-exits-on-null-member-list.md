# A restarting log member exited with `TypeError` while another was starting

**Found by** an independent test of the operator's tools, which a model wrote and ran, with `log_member_exits_on_null_member_list`.

**Symptom.** After all members crashed, one rarely exited at its start. Its next start succeeded.

**Cause.** A starting etcd answered `GET /members` with `null`, and the admission's new check for a removal iterated over that.
A learner's wait for its listing had the same mistake.

**Fix.** The admission treats `null` like an unreachable peer, and the learner polls again.

**Tests.** `tests/log/test_null_member_list.py`.

**Cost.** None.
