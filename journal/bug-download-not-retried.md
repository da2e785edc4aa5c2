# A model download was not retried after disk space was freed

**Found.** A model saw it once as a tester, and the test below confirmed it. It has no reproduction script.

**Cause.** After a local failure, a node marked the model as unavailable until the gateway sent another `Directory`.

**Fix.** Open.

**Test.** `tests/node/test_download_retry.py`.
