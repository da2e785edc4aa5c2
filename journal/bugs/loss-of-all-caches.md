# The loss of all caches stalled service, and a late cache stayed in use

**Found.** The project's [measurements](../../docs/caches.md#measurements) admitted it: on a small uplink, almost nothing was certified for 6 s after all caches became unreachable. It has no reproduction script.

**Cause.** A checker asks the gateway after one timeout, but reports an incomplete blob's caches only after three. Until then the gateway keeps naming caches, and admits requests at a rate that direct delivery cannot carry. A stripe that arrives within the timeout is never reported, however late.

**Fix.** Once most checkers of a blob have asked the gateway, it names none of that blob's caches for four fetch timeouts, by when the reports have arrived. There is no back-off, since the uplink may be the cause. A circuit breaker for all caches, as in `experiments/archive/uplink_window.patch`, was rejected: with a fifth of the caches dishonest, about 2% of the tasks have four bad ones, and each would put all traffic on the uplink.

A node counts a surplus stripe as late 100 ms after its round trips, its announced queue and its size at 10 Mbit/s, and reports a cache after five in a row. "After the vote" alone is no usable rule: the honest cache that is farthest away is always that late, and then the next one would be.

**Not measured.** The 6 s came from a run on 51 machines, which was not repeated. The tasks in flight at the failure still go directly, and that patch's window for the uplink is not applied, so a shorter stall may remain.

**Cost.** After a stall of most checkers, tasks use other caches or the uplink for at least 1.2 s. A node sets one more timer per cached task.

**Test.** `test_next_task_goes_directly_after_every_checker_fell_back`, `test_cache_whose_stripes_always_arrive_after_the_votes_is_excluded` and the test after each, in `tests/delivery/test_cache_abuse.py`. The second one now holds each stripe for 300 ms after the votes. Before, it was about 10 ms late, which is the queue time that its gateway announces.
