# A forged `replaced_key` made the audit fail

Found by an independent test of volunteer nodes, which a model wrote and ran. After one node's first
join, `venire audit` reported a non-member in the roster.

**Cause.** The ledger neither verifies nor obeys the `replaced_key` of an invite that has an index.
The audit did not know that the first join of a group gives all its invites their indices, and
obeyed the field.

**Fix.** The audit records `group_keys` as the ledger does, from the verified join only. No ledger
rule changed, so existing logs pass.

**Test.** `tests/analysis/test_audit_invites.py`. Script: `nodes/forged_replaced_key_fails_audit`.

**Cost.** None.
