# Calls of two readiness routes delayed `/readyz`

**Found by** an independent tester's script, which a model wrote and ran.

**Symptom.** With 3,000 anonymous connections polling `/readyz` and `/v2/health/ready`, `/readyz` took
over 3 s. With the same load on one route, it took 0.17 s.

**Cause.** A caller shared only the latest execution of its type of operation, so interleaved unequal
operations each ran alone.

**Fix.** A caller joins the next execution of an equal operation on arrival, wherever that is in the queue.

**Test.** `test_interleaved_unequal_operations_share_executions` in `tests/gateway/test_frontend_calls.py`.

**Cost.** A frontend encodes each operation twice.
