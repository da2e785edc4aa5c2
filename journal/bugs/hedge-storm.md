# The client doubled the load of a congested network, and two overload scenarios failed on a busy host

**Found by** CI, in `light-overload` and `noisy-tenant`. A model measured the cause with `steal_cpu`, which imitates a busy host.

**Symptom.** A timed request was posted two to five times while the network was saturated, and the delay after the overload exceeded 1.5 s.

**Causes.**

- The hedge budget was 10 a second whatever the call rate, so a client of 8 calls a second could hedge every call. The hedge delay
  stopped at 1.5 s, however slow the usual call was. One prompt answer exempted every hedge from the budget.
- The scenarios limit the nodes to two cores, of which the quiet tenants alone need one. If the host takes half of each core, they saturate
  the nodes before the overload starts, so the scenario's premise fails.

**Fix.** Hedges also draw on a budget that answers refill, one per 20. The delay follows twice the mean latency up to 3 s, and the exemption needs a
low mean latency. In the scenarios, `cluster/chaos/capacity.py` returns stolen time to the nodes on further cores. They never get more than two cores' time,
and without steal nothing changes. It sees only the hypervisor's steal, not that of `steal_cpu`. No limit, timing, workload or seed changed.

**Tests.** `tests/client/test_hedging.py::test_hedges_on_a_congested_network_are_a_small_share_of_the_calls` had 1.8 to 2.2 posts per call before the fix,
and has under 1.2. `tests/chaos/test_capacity.py` covers the scenarios' capacity.

**Runs of `light-overload`.** The other cores were busy with other tests. Eight cores are too few for its 12 gateways: the operator's processes alone use over six.

| Code | Cores | Imitated steal | The host's steal | Posts per call in the overload | Delay after it, s | Passed |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 8 | None | 7% | 1.7 to 3.1 | 3.73 | No |
| New budget | 8 | None | 13% | 1.1 to 1.4 | 2.32 | No |
| 0.3.0 | 8 | 25% | 12%, 31% | 2.1 to 5.2 | 1.20; 34 of 114 not certified | No, no |
| New budget | 8 | 25% | 21%, 21% | 1.1 to 1.5 | 8.59; 0.94 | No, no |
| Old budget | 8 | 50% | 0% | 1.9 to 3.0 | 2.79 | No |
| New budget | 8 | 50% | 3% | 1.2 to 1.6 | 3.46 | No |
| Both changes | 8 | None | 23%, 10% | 1.1 to 1.6 in the second | 4.14; 2.88 | No, no |
| Both changes | 16 | None | 1% | Not counted | 0.44; 1.05 | Yes, yes |

The runs with a delay below 1.5 s failed for requests that were not certified. So the budget ends the storm, but does not make a starved network pass.

**Cost.** While the mean latency is above 0.75 s, a call leaves a stalled gateway after up to 3 s instead of 1.5 s. With its budget spent, a client hedges
once in 2 s, so on a starved network a call can wait for one slow gateway until its timeout.

A later failure on idle cores had another cause, the [duplicate executions](retry-executed-again.md).

**Open.** The original bound of `noisy-tenant`, on the slowest request, is `test_noisy_tenant_delays_no_request_of_another_tenant_beyond_the_bound`. It is expected to fail,
but not strictly, because it depends on timing. `TimedNetwork` with slowdowns of 2 to 8 did not reproduce it.
