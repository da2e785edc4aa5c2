# A signer with an old share reported that it was ready

**Found by** an independent test of the operator's tools, which a model wrote and ran, as a lead without a script.

**Symptom.** After its keys file was restored from before a resharing, a signer could not sign. Its
`/readyz` gave 200, and `apply --renew` ended with "The network matches the inventory".

**Cause.** Readiness meant only that the signer followed the beacon, which the others produced.

**Fix.** `/readyz` fails while the policy lists a share that the keys file lacks. `deploy join` does not
wait for that to end, because a resharing changes the policy only after every signer has started. It
reports the state instead, and `apply` exits with 1 and names `--reshare`.

**Test.** `tests/system/test_old_share.py`.

**Cost.** None.
