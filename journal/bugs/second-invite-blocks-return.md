# A member that was started with a second invite could not return after leaving

**Found by** an independent test of the operator's tools, which a model wrote and ran, as a lead without a script.

**Symptom.** The node served and left as usual. Its next start ended with "a new invite needs a new
identity", although the manual says to start it again.

**Cause.** Any new invite replaced the stored one, but the ledger admits a key only with the invite that
it first joined with.

**Fix.** The identity file records `has_joined`, and such a node ignores another invite with a warning.
The flag is cleared when the network ends or refuses the membership. So a rejected node still takes a
new invite, and one whose invite was already replaced returns if it is given the first again.
A later test (`first_invite_is_ignored_after_upgrade`, also a model's) showed that an upgraded member set the flag for
the second invite that 0.3.0 had stored, and then ignored the first. A gateway now gives such a member a `reason` with
the status `active`. `node status` prints it, and the node does not set the flag.

**Test.** `tests/node/test_second_invite.py`.

**Cost.** One write of the identity file at the first join. Earlier releases reject the new field. A node
that is given a second invite at its very first start after the upgrade has no flag yet.
