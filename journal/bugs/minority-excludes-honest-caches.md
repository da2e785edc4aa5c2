# A dishonest fifth got honest caches excluded

**Found.** A model found it as a tester of the nodes, with `nodes/old_link_version_excludes_honest_caches`.

**Cause.** Checkers of each link version get their own publication, and reports were counted per publication. Nodes that alone stated a version were all of its recipients, so five reports excluded a cache.

A draw can also make the dishonest fifth half of one task's checkers: on 100 nodes, 10 of 19 excluded two caches.

**Fix.** There is one link version, and so one publication. A task that half of its checkers report is evidence against a cache: the negative logarithm of Chernoff's
bound on the chance that a fifth of the nodes fill that many seats. The cache is excluded at a sum of 20, and each task on it deducts 1. Ten of 19 count 5, half of 40
count 9, and all of 13 count 21. Requiring two failed tasks would have been simpler, but keeps a dead cache in use for a second task, and still fails on a small network.

**Cost.** A cache that fails just half of its checkers carries at least three tasks before it is excluded, instead of one. Three spare stripes cover that.

**Test.** `test_fifth_that_is_half_of_one_task_excludes_no_cache` and the test after it, in `tests/delivery/test_cache_abuse.py`.
