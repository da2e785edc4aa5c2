# The manual's first remedy for a waiting signer was refused

**Found by** an independent tester, a model, with `replacement_refused_while_signer_waits`.

**Symptom.** With two signers of five lost and a third restarted, the manual offered replacing the machines or `--trust-data`.
`apply` refused the former with "cannot reach the log or enough signers".

**Cause.** The manual was wrong. A replacement is a change of the policy, which the present signers must sign, and the
third signs only once someone vouches for its disk. Skipping that unasked would undo the check.

**Fix.** The manual gives both steps in order, and `apply` names the first when it finds the network stopped.

**Test.** `test_change_of_a_stopped_network_names_the_remedy` in `tests/deploy/test_moves.py`. The script follows the old advice,
so it still fails. A copy that first restarts the signer with `--trust-data`, with the same check, passes.

**Cost.** None.
