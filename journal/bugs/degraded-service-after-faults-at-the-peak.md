# Service stayed degraded after a recovery at the peak

**Found by** `venire chaos run random-faults --duration 70 --nodes 4000 --rate 30000`, which a model ran. It showed in one of three runs, whose faults differed.

**Symptom.** A signer was paused, a gateway and another signer were cut off in one direction, and 379 nodes were killed. Once every process was ready again,
153 of 702 timed requests were not certified, and 265 in the whole run. The next window certified all, the slowest in 13 s. No answer was wrong, and every acknowledged request had an outcome.

**Cause.** Not established. The host's steal time was not measured in that run, and 0.3.0 was not run for comparison.

**Open.** No fix was tried. There is no test, because it needs 4,000 processes and did not repeat in the next run.
