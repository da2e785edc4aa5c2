# A log member stopped working after 2^30 calls to its etcd

**Found by** a model's test with a lowered limit. It has no script.

**Symptom.** Once the HTTP/2 connection had no stream IDs left, every call failed and was repeated forever.

**Cause.** grpclib keeps such a connection, because it is still open.

**Fix.** The channel closes it on that error, and the repetition connects again.

**Test.** `tests/log/test_lifetimes.py::test_connection_to_etcd_is_replaced_after_its_last_stream_id`.

**Cost.** One reconnection in 2^30 calls.
