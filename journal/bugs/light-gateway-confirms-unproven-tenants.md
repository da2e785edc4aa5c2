# A light gateway confirmed a change of the tenants before it had accepted it

**Found by** an independent tester, a model, which read the code. Shown in the simulator.

**Symptom.** A light gateway whose sources run 0.3.0 must fetch the proof of some changes. It confirmed the change's round meanwhile,
so `admin erase` could take its second cutoff before that gateway had bound the tenant's waiting requests.

**Cause.** The confirmation followed the applied round, even if the tenants were stale.

**Fix.** A gateway confirms no round while its tenants are unproven or unreadable.

**Test.** `test_light_gateway_confirms_a_change_only_once_it_has_the_proof` in `tests/gateway/test_light_tenants.py`.

**Script.** `probes/erase_misses_light_gateway_that_awaits_proof` lost no erasure in three trials before the fix, and was not rerun.

**Cost.** A command waits for that proof. While a gateway cannot decrypt the tenants, it waits as long as for one that is down.
