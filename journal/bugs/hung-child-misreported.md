# The dashboard misjudged a hung child process

**Found by** an independent test of the dashboard in Chromium, which a model ran. It has no script.

**Symptom.** With one child process paused at every gateway: a relay was reported as "0 of 24 nodes respond"; one pool
process left an idle network green, although it refused every request; another made it red, although it certified all.

**Cause.** A hung relay makes its nodes time out, and the diagnosis took the gateways' errors for symptoms of that. A
verifier counted as hung only while it had a job. Any hung relay or verifier counted as "cannot certify".

**Fix.** While a relay or verifier hangs and too few nodes respond, the nodes are unknown, so the child is the cause.
A pool pings its idle children, and queues the job of a hung one again, so one working verifier is enough. A gateway with
a hung child still diverts requests. If no other serves, it counts as certifying while it has a relay, a general
verifier, rounds and a quorum of nodes.

**A wrong guess.** The first version treated a hung beacon verifier as an outage. A real cluster certified everything
without it: a gateway with a ledger then fetches the signed rounds from its peers.

**Tests.** In `tests/gateway/test_status_reports.py`: `test_hung_relay_is_not_blamed_on_the_nodes`,
`test_idle_verifier_that_hangs_is_unresponsive`, `test_hung_child_is_no_outage_while_requests_are_certified`,
`test_gateway_with_a_hung_child_certifies_only_with_a_spare_and_no_serving_peer` and
`test_hung_beacon_verifier_is_an_outage_only_without_rounds`. In `tests/replica/test_liveness.py`:
`test_job_of_a_paused_child_completes_in_another`.

**Cost.** An idle verifier wakes every 0.7 s. A job that takes over 0.6 s may run twice. A real shortage of nodes is
not shown at a gateway while its child hangs.
