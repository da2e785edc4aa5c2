# `apply` waited forever for a signer without its share

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** After `rotate ca`, no `apply` finished if a signer's disk was lost. `--reshare` hung if a
signer's `keys.json` predated the last resharing.

**Cause.** A pending CA excluded every other change, and a signer cannot start without keys. The plan
made a dealer of every signer with a known clock key.

**Fix.** A pending CA is now a first pass over the processes that the inventory keeps, and an ordinary
pass follows. A machine whose signer has no keys reports that instead of starting it: after a new CA the
second pass reshares, and otherwise `apply` fails and names `--reshare`. Each machine also reports the
public keys of its shares, and only holders of a share in force deal.

**Test.** `test_signer_is_rebuilt_from_an_old_disk_and_during_a_change_of_the_authority` in
`tests/faults/test_deployment.py`. Reproductions: `operations/new_ca_with_lost_signer`,
`operations/reshare_rejects_old_share`.

**Cost.** A machine may get two tokens from one command.
