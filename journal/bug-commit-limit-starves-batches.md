# With two commits a second, a forging worker can stop a gateway (open)

**Found by** the simulator's seed 143, which a model ran. Release 0.3.0 fails it too.

**Symptom.** With 5 nodes, 3 gateways and `max_commits_per_second` 6, every request was refused for 45 s: 288 valid commits, 238
invalid ones and 4 settlements.

**Cause.** A batch commits again for each forged claim that its checkers contradict, so it exceeds its gateway's share of two. The
rejected commit abandons the batch, with the results that it had established, and the next batch starts over. In a trace, the last
30 batches of one gateway all ended that way, after 1 to 4 commits.

**Open.** No fix was tried. A batch would have to keep its claims and repeat a rejected commit in the next second. The default
limit is 5,000.

**Test.** `tests/simulation/test_seeds.py::test_forging_worker_stops_no_gateway_with_two_commits_per_second`, expected to fail.
