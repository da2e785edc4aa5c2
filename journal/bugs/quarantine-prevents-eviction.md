# A quarantine without a proof prevented an eviction

**Found by** one failure of `test_every_strategy_is_tolerated_and_sanctioned` on a loaded machine: the equivocating node stayed
`active`. All three of its wrong signatures belonged to one batch, whose `Certify` the stored log shows as invalid.

**Cause.** A verified quorum quarantines its dissenters for an hour, but only a settlement of the same input root proves their offense.
This batch's `Certify` was rejected, and its request was repeated in a batch with other input roots. No proof existed, and the node
was not drawn again. Any batch that ends after a quorum had that effect. Skipped verification made it likely, since the first invalid
signature of a proven node now ends a batch.

**Fix.** That quarantine lasts 2 s, plus up to 2 s until the next sweep. A settlement extends it to an hour, as before. Otherwise the
node is drawn again, and its next wrong vote evicts it.

An abandoned batch also passes its signatures to a repetition with the same requests. That alone left the test failing, because
repeated requests are usually regrouped.

**Rejected.** Committing the same batch again would keep the input roots after a rejection, but not after a forged claim upstream or
a timeout. Without the early quarantine, forgers would be drawn for another round.

**Cost.** A node that votes wrongly only in draws that never settle is excluded for seconds each time, instead of an hour.

**Test.** `test_forger_whose_first_batch_never_settles_is_evicted` in `tests/executor/test_dishonest_nodes.py`.

**Result.** The real test passed 19 of 19 runs, 15 of them as five copies on four cores. Twelve runs had a rejected `Certify`. In four,
a forger was evicted 3.4 to 6.4 s after it turned, which matches a second draw. All other evictions took at most 1.8 s.

**Open.** A proof is appended once. If that append fails, or its settlement certified nothing, the forger is quarantined for an hour
and not evicted.
