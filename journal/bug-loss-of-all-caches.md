# The loss of all caches stalls service, and a late cache stays in use

**Found.** The project's [measurements](../docs/caches.md#measurements) admitted it: on a small uplink, almost nothing was certified for 6 s after all caches became unreachable. It has no reproduction script.

**Cause.** A checker asks the gateway after one timeout, but reports an incomplete blob's caches only after three. Until then the gateway keeps naming caches, and admits requests at a rate that direct delivery cannot carry. A stripe that arrives within the timeout is never reported, however late.

**Fix.** Open. `experiments/archive/uplink_window.patch` tried a window for the uplink and a circuit breaker for all caches. It is a large change of admission that was never verified, and is not applied.

**Test.** `test_next_task_goes_directly_after_every_checker_fell_back` and `test_cache_whose_stripes_always_arrive_after_the_votes_is_excluded` in `tests/delivery/test_cache_abuse.py`. The first shows the late reaction, and does not measure the stall.
