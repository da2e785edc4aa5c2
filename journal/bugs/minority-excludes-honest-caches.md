# A dishonest fifth got honest caches excluded

**Found.** A model found it as a tester of the nodes, with `nodes/old_link_version_excludes_honest_caches`.

**Cause.** Checkers of each link version get their own publication, and reports were counted per publication. Nodes that alone stated a version were all of its recipients, so five reports excluded a cache.

**Fix.** A publication's reports are weighted by its share of the task's checkers, so no minority of them reaches the threshold of half.

**Cost.** While link versions are mixed, a bad cache needs more reports from the larger group.

**Test.** `tests/delivery/test_cache_abuse.py::test_minority_with_its_own_link_version_excludes_no_cache`.

**Open.** A draw can make the dishonest fifth half of one task's checkers. The script then still fails, in 3 of 5 runs on 100 nodes. In the one
of those that logged the counts, 10 of 19 checkers excluded two caches. No request failed in the two whose output was kept. A second task's reports would be needed, which
keeps a failed cache in use for longer; that was not tried. `test_fifth_that_is_half_of_one_task_excludes_no_cache` is expected to fail.
