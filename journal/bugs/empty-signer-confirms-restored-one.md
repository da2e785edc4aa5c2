# An empty signer and a restored one confirmed each other

**Found by** an independent tester, a model, with `empty_and_old_machines_give_second_output`. The
[fix of the log](lost-disk-admits-old-disk.md) made that script pass, and left the signers' half open.

**Symptom.** Three signers signed rounds. One lost its disk, one was restored from a snapshot together with the
log, and the third was down. In the simulator, the first two then signed second versions of those rounds.

**Cause.** A signer counted every peer whose last round it held. An empty peer's last round says nothing about
what it has signed. And the empty signer counted the restored one, which was itself still unconfirmed.

**Fix.** A signer that starts with an empty store writes a marker, and deletes it on admission. The marker is a
file because such a store catches up at once, and looks complete after another restart. Its status reports the
marker, and whether it awaits admission. A signer with the marker counts for no signer with data, and counts only
admitted signers itself. The confirmations of all others suffice, which lets all restart together beside empty
ones. So do three peers without a signed round, so that a new network starts with four signers.

**Tests.** In `tests/signer/test_admission.py`, `test_empty_and_restored_signers_do_not_confirm_each_other`. The
two after it show the starts that need no override.

**A regression.** An independent tester, a model, showed that `apply` could then [restart a signer beside an empty
one](stopped-voter-started-last.md). Its script `new_ca_beside_empty_signer_stops_network` showed that a change of the CA waited for good if one signer was omitted and another was
empty. A machine now reports an empty store, so `apply` fails before the restart, and `--trust-data` skips the confirmation. The tests are in
`tests/deploy/test_authority_change.py`.

**Cost.** If one signer is down, one is empty and a third restarts before the empty one is admitted, both wait for
the first or for `--trust-data`. `Status` has two more fields. Signers of 0.3.0 ignore them, and count as admitted.
