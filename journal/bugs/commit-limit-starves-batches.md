# With two commits a second, a forging worker could stop a gateway

**Found by** the simulator's seed 143, which a model ran. Release 0.3.0 fails it too.

**Symptom.** With 5 nodes, 3 gateways and `max_commits_per_second` 6, every request was refused for 45 s: 288 valid commits, 238
invalid ones and 4 settlements.

**Cause.** A batch commits again for each forged claim that its checkers contradict, so it exceeds its gateway's share of two. The
rejected commit abandons the batch, with the results that it had established, and the next batch starts over. In a trace, the last
30 batches of one gateway all ended that way, after 1 to 4 commits.

**Fix.** A batch that has already replaced a commit keeps its claims after a rejection, and commits again when the executor's pause
ends, before any new batch. A batch whose first commit is rejected is still abandoned, because merging its requests into a larger
batch is what keeps a low limit usable.

**Cost.** While the ledger rejects every commit, such a batch appends an invalid one every 400 ms until its requests end.

**Test.** `tests/simulation/test_seeds.py::test_forging_worker_stops_no_gateway_with_two_commits_per_second`.
