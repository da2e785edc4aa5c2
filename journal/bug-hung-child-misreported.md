# The dashboard misjudged a hung child process

**Found by** an independent test of the dashboard in Chromium, which a model ran. It has no script.

**Symptom.** With one child process paused at every gateway: a relay was reported as "0 of 24 nodes respond"; one pool
process left an idle network green, although it refused every request; another made it red, although it certified all.

**Cause.** A hung relay makes its nodes time out, and the diagnosis took the gateways' errors for symptoms of that. A
verifier counts as hung only while it has a job. Any hung relay or verifier counts as "cannot certify".

**Fix.** While a relay or verifier hangs and too few nodes respond, the nodes are unknown, so the child is the cause.

**Still open.** The green and the red banner. Pinging idle verifiers, or telling the pools apart, would change
readiness and admission, which needs the fault scenarios to be run again. Neither was tried.

**Tests.** In `tests/gateway/test_status_reports.py`: `test_hung_relay_is_not_blamed_on_the_nodes`, and the expected
failures `test_idle_verifier_that_hangs_is_unresponsive` and `test_hung_child_is_no_outage_while_requests_are_certified`.

**Cost.** A real shortage of nodes is not shown at a gateway while its child hangs.
