# A dishonest fifth got honest caches excluded

**Found.** A model found it as a tester of the nodes, with `nodes/old_link_version_excludes_honest_caches`.

**Cause.** Checkers of each link version get their own publication, and reports were counted per publication. Nodes that alone stated a version were all of its recipients, so five reports excluded a cache.

**Fix.** A publication's reports are weighted by its share of the task's checkers, so no minority reaches the threshold of half.

**Cost.** While link versions are mixed, a bad cache needs more reports from the larger group.

**Test.** `tests/delivery/test_cache_abuse.py::test_minority_with_its_own_link_version_excludes_no_cache`.
