# The dashboard plotted a p99 of 10 s when the slowest request took 3.4 s

**Cause.** The plot showed the upper bound of a histogram bucket, and the bucket after 2 s ended at 10 s.

**Fix.** Percentiles come from the [traces](../measuring.md) of the batches. The histograms, which Prometheus still reads, have buckets at 3 and 5 s.

**Test.** `test_p99_is_the_latency_of_the_oldest_request_of_a_slow_batch` in `tests/gateway/test_latency_reports.py`. It replaces
`test_p99_is_the_bound_of_its_bucket`, which required the bound.
