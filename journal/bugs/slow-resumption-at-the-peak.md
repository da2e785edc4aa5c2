# Answers resume late after a site's loss at the peak

**Found by** `venire chaos run mass-failure --nodes 4000 --rate 30000`, which a model ran with a third of the nodes killed instead of 49%.

**Symptom.** The first new answer missed the 2 s of the resumption window. [The manual](../../docs/fault-tests.md#results) has the figures.
No timed request was lost or refused, whereas [version 1](../version-1-site-tests.md#loss-of-a-site) shed about 40% on machines without headroom.

**Cause.** Not established. The scenario passes on 150 nodes. At the peak, all processes and the load generator share 32 cores.

**Open.** No fix was tried. There is no test, because the miss needs 4,000 processes and depends on the machine's speed.
