# Erasing an ID leaves the text under the IDs of its resubmissions (open)

**Found by** a model's reading of the client.

**Symptom.** `infer_many` resubmits a refused `a` as `a~retry`. Erasing either leaves the text readable under the other.

**Tried and undone.** `erase_request` read the neighboring IDs, and erased those with the same text. An independent tester, a model,
broke that with `client_erasure_is_rate_limited` and `client_erasure_leaves_copy`: the reads count against the rate limit, so 193
of 400 erasures failed, and copies remained behind an erased or hashed ID. Deleting the neighbors without reading them could destroy an
unrelated request.

**Decision.** An erasure reaches exactly the ID that it names, as in every release, and needs no read. docs/api.md says to erase the
refused IDs too. Retention and `admin erase` cover them all.

**Test.** `tests/client/test_request_paths.py::test_erasure_sends_no_read`. `tests/system/test_resubmissions.py` shows the bug, and is
expected to fail.

**Cost.** None.
