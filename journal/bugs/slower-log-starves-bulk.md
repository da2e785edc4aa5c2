# Bulk work stayed slow after the round trip to the log rose

**Found by** an independent fault test under load, which a model wrote and ran. It may explain an earlier run in which
bulk requests got no capacity for 45 s.

**Symptom.** The delay to the log rose by 70 ms each way while another tenant was active. 3,000 bulk
clauses then took 46 to 49 s, and 11 s if the delay was there from the gateways' start.

**Cause.** A stage's base time is the lowest seen, and rises only while the delay exceeds 500 ms. A
background that yields has a target of about 100 ms. A lasting rise between the two counts as queueing
until the gateway restarts.

**Fix.** Raising the base times at the background's own target would hide the queueing that other gateways cause. Instead, the lease's
reads measure the round trip directly, as the shortest of the last 30. The base times of the draw and the settlement rise by as much as
it has. On two saturated cores, that estimate stayed at 1.0 to 1.3 ms without a delay, and at 142 ms with 70 ms each way.

**Tests.** `tests/executor/test_slower_log.py`. Its network now reports its round trip, as a gateway's lease does.

**Script.** `slower_log_starves_bulk`, on two cores. The job before and after the rise took 32 and 53 s without the fix, and with it
36 and 37 s, and 28 and 21 s. The script's fixed limit of 25 s is for four cores, so the first of those runs exceeded it. `--control`
took 25 and 22 s, and exceeded the limit in a run beside other tests.

**Cost.** None measured. The correction follows a rise by 15 s, and does not cover a rise of the distance to the signers alone.
