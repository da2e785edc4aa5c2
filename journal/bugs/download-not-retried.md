# A model download was not retried after disk space was freed

**Found.** A model saw it once as a tester, and the test below confirmed it. It has no reproduction script.

**Cause.** After a local failure, a node marked the model as unavailable until the gateway sent another `Directory`.

**Fix.** After a lack of space or an I/O error, the node tries again every 30 s, from its partial file.

**Cost.** A model that never fits costs a log line and a check every 30 s, and at most one chunk.

**Test.** `tests/node/test_download_retry.py`.
