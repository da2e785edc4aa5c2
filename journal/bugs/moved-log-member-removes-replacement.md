# A moved log member's old process removed its replacement

**Found by** an independent test of the operator's tools, which a model wrote and ran.

**Symptom.** `apply` gave a running member's name to another machine. It then restarted another member, which waited for
good, and nothing was certified.

**Cause.** The new member removed the old one, whose service restarted and rejoined by removing the member of its name.
The new member forwards the old certificate's revocation only once it serves, which could be too late.

**Fix.** `apply` submits that revocation itself, and waits 2 s before it starts anything. etcd then refuses the old process.

**Test.** `test_moved_log_member_is_revoked_before_its_replacement_starts` in `tests/deploy/test_start_order.py`.

**Script.** `moved_log_member_removes_its_replacement`.

**Cost.** The old member counts as down from that moment, also if `apply` is interrupted. No reply confirms that each
member has the revocation: it has those 2 s and the new member's catch-up to learn it. A move without `apply`, or one that
keeps its certificate, must stop the old process first.

**A late revocation** now costs only time. The lasting outage had a [second cause](removed-member-blocks-restart.md), which is
fixed. With that fix, and `apply`'s revocation and its 2 s patched out, the script's three moves completed and the network certified
requests after each. The two processes removed each other for about 35 s in the first.
