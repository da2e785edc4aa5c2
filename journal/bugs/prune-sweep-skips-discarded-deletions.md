# A prune could leave outputs on a signer

**Found by** a model that read the code, and then shown by a unit test.

**Symptom.** The output of a pruned request stayed in the store if it was settled after the pruned round.

**Cause.** The sweep buffers its deletions with the open round. A signer that catches up discards that
round, but the sweep continued and recorded its completion.

**Fix.** A sweep that finds the ledger reloaded ends, and the next one starts again.

**Test.** `test_prune_sweep_repeats_the_deletions_of_a_discarded_round` in `tests/ledger/test_erasure.py`.
It has no reproduction script.

**Cost.** A sweep is repeated after a reload.
