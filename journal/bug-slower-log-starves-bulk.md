# Bulk work stays slow after the round trip to the log rises (open)

**Found by** an independent fault test under load, which a model wrote and ran. It may explain an earlier run in which
bulk requests got no capacity for 45 s.

**Symptom.** The delay to the log rose by 70 ms each way while another tenant was active. 3,000 bulk
clauses then took 46 to 49 s, and 11 s if the delay was there from the gateways' start.

**Cause.** A stage's base time is the lowest seen, and rises only while the delay exceeds 500 ms. A
background that yields has a target of about 100 ms. A lasting rise between the two counts as queueing
until the gateway restarts.

**Why it is open.** The small fix raises the base times at the background's own target. But the
other gateways' bulk work holds the delay at that very target, and a gateway cannot tell it from distance.
Each rise would hide real queueing and enlarge the windows, which takes away the protection of
interactive requests. A minimum over a recent period drifts in the same way. This is reasoned, not measured.
A safe fix needs a sample without any gateway's bulk work, or the log's round trip from its heartbeats.

**Test.** `tests/executor/test_slower_log.py`, expected to fail. Reproduction: `t4/slower_log_starves_bulk`.
