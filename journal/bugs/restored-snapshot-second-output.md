# A machine restored from a snapshot gave an ID a second output

**Found by** a model's independent test of storage, `storage/old_log_member_votes`.

**Symptom.** One machine with a log member and a signer returned to a snapshot while first one
minority and then another was down. One ID got two certified outputs, and both verified.

**Cause.** Both roles judged their disks by local evidence, which a snapshot restores too. A signer also
counted itself toward the threshold that it caught up with, and compared only signed rounds, although a
signer learns a round's signature later than a gateway does.

**Fix, for signers** (`signer/admission.py`). A status carries the signer's last round and its hash. A
restarted signer signs once its ledger holds those of `signers - threshold + 1` others.

**Fix, for the log** (`log/etcd/admission.py`). With one old disk, a quorum without a committed entry
needs every member that lacks the entry, and so the one whose Raft log ends first. A restarted member
therefore starts only if a waiting member's log ends before its own, or once the others have committed an
entry without it.

| Option | Why not |
| --- | --- |
| Start all members once all are present | The two that lack an entry can still win the first election. |
| A linearizable read as the others' confirmation | It shows a leader, and not that a quorum holds the earlier entries. |
| Parse the WAL for its end | It would have to predict etcd's repairs. An isolated etcd reports the result. |
| Rejoin at every start | It copies the whole log, and cannot restart all members. |
| Signers vouch for a log member | They do not know of acknowledged entries that no round holds yet. |

**Tests.** `tests/log/test_admission.py::test_damaged_and_lagging_members_form_no_quorum[take_snapshot]`
and `tests/signer/test_admission.py`.

Five tests required progress after a restart with one of three log members, or two of five signers, down.
The running processes cannot tell that state from this bug's, because only those that are down hold later
evidence. These tests now pass `--trust-data`, and keep their assertions.

The fix first made a change of the CA wait forever beside a lost log member or signer, which
`tests/faults/test_deployment.py` showed. That change restarts every process, and must precede the
replacement, so `deploy apply --trust-data` lets the remaining ones skip the confirmation for that one start.

**Cost.** A restart needs both other log members of 3, and 3 other signers of 5, or else an operator with
`--trust-data`. Two corrupt signers can keep a restarted one from signing. A log member starts etcd two or
three times. `Status` has one more field, which earlier releases ignore; their statuses confirm only signed
rounds. Each role tolerates one undetected old disk at a time, and a second output needs both rules to fail.
