# The answers of one round ended a gateway

**Found by** an independent test of the request path, which a model wrote and ran.

**Symptom.** 9,000 reads waited for one text of 64 KiB. When it was certified, the gateway exited.

**Cause.** The results of one loop iteration formed one frame, and the frontend closes its socket on a
frame above 256 MiB. A frontend's calls, a source's results, and the calls that a light gateway repeats
at a new source were sent in the same way.

**Fix.** All four use `BatchSender`, which sends messages of up to 1 MiB while the connection's buffer holds
less than 4 MiB. Splitting alone would have overflowed that buffer, and dropped answers and heartbeats.

**Tests.** `tests/gateway/test_large_messages.py` and `tests/transport/test_batching.py`. Reproduction:
`requests/waiting_reads_crash_gateway`.

**Cost.** Each item is encoded by a call of its own. A sender holds up to 1 GiB for a slow receiver. The
wire format is unchanged.
