# Giving a lost log member's name to a machine that ran another process stopped the network

**Found by** an independent tester, a model, with `log_moved_to_running_machine_stops_network`. It was a regression.

**Symptom.** `apply` restarted `log-0`, which waited for the new `log-2` for good. Nothing was certified, and no further
`apply` was accepted.

**Cause.** Only machines without any running process started first. The others restarted in turn, so a stopped member on
one of them was queued behind restarts that need its confirmation. A stopped signer was queued likewise.

**Fix.** Every machine first starts its stopped log member and signer. Restarts begin once those are ready. At first only log
members were awaited. A later script, `empty_signer_beside_restart_stops_network`, showed that a signer with an empty store
and a restarted one then wait for each other.

**Test.** `tests/deploy/test_start_order.py`.

**Cost.** One more step of the enrollment, which an assignment announces, so an operator of 0.3.0 still works.
