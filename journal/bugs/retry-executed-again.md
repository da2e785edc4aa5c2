# A retry was executed again

**Found by** the project's own documents and tests. A model's independent test of the clients then
repeated a finished job of 1,000 requests at light gateways, and all 1,000 were executed again.

**Cause.** A light gateway has no ledger, so it took every ID for a new one.

**Fix.** It asks its source which keys are bound before it admits a submission. A lookup in parallel with
the execution would lose the race on an idle gateway. A source announces that it understands lookups, so
one of 0.3.0 gets none. Lookups end after 0.5 s and are limited per tenant, so that a flood stays away from
the source. A retry without a lookup is executed, as before.

**Test.** `tests/gateway/test_light_calls.py`. Reproduction: `clients/light_gateways_repeat_finished_work`.

**Cost.** One more round trip to the source for each submission, and one key lookup there.

**Second cause.** A waiting request is bound only with its settlement, so its retry at a second gateway was
executed there too. Both got the same outcome. Binding it with its `Commit` lets the other gateways
drop it before their checks. That was tried in the simulator, and passes the test, but breaks two promises:

| Case | Bound at the settlement | Bound at the commit |
| --- | --- | --- |
| A hedge, while the first gateway's checks are lost | Certified in 0.04 s | 2.64 s, after a takeover; the bound is 1.5 s |
| 1,000 bulk items of 1.5 s, at one commit a second | At most 50 refused | 756 refused instead of getting 429 |

That change was dropped. The duplicates were also why `light-overload` failed now and then: in the history of a failed
run, each POST of one ID to all 12 gateways was followed by a rise in latency, once from 0.3 s to 1.7 s.

**Second fix.** Gateways announce their batches beside their failure reports, and a later duplicate defers its commit for a
bounded time. Nothing is bound earlier, so both promises hold. A light gateway sees no other gateway's `Settle`; on the
announcement of one it binds its requests, and that round finishes them.

**Tests.** `test_retries_that_precede_the_binding_are_checked_by_one_gateway` in `tests/gateway/test_takeover.py`,
and `tests/gateway/test_announcements.py`.

**Runs without steal,** while other tests kept the machine's other 16 cores busy:

| Scenario | Code | Passed | Delay after the overload, s |
| --- | --- | --- | --- |
| `light-overload`, 16 cores | Before | 2 of 3 | 1.70, 0.69, 0.95 |
| `light-overload`, 16 cores | After | 10 of 10 | 0.35, 0.25, 0.36, 0.11, 0.40, 0.26, 0.15, 0.44, 0.27, 0.21 |
| `noisy-tenant`, 8 cores | After | 10 of 10 | 0.16 to 0.42, in its 20 windows |

With a share of each core stolen, after the fix:

| Scenario | Share | Passed | Delay after the overload, s | Slowest request in the overload, s |
| --- | --- | --- | --- | --- |
| `light-overload` | 30% | 2 of 2 | 1.15, 1.32 | 7.2, 6.1 |
| `light-overload` | 50% | 0 of 1 | 2.47 | 7.4 |
| `noisy-tenant` | 30% | 2 of 2 | 0.36 and 0.48; 1.47 and 0.97 | 1.6, 2.1 |
| `noisy-tenant` | 50% | 2 of 2 | 0.48 and 1.04; 1.06 and 0.52 | 2.9, 3.4 |

One run of `light-overload` at 30% before the fix failed with 2.18 s, and its slowest request took 4.1 s. So on a starved network
the slowest request may now take longer, probably because a deferred hedge helps it less.

**Cost.** Two announcements per batch to each other gateway, of 8 bytes per request. A retry that follows a stalled or crashed
gateway's start by less than 0.5 s waits for the rest of that time. A duplicate still takes its 12 workers' tasks, of about 150.
