# A large embeddings call kept running after its client had gone

**Found by** `load/disconnected_embeddings_keep_running`, which a model ran. 0.3.0 passes it.

**Symptom.** Ten seconds after the disconnect, 673 of 1,000 texts were still pending. They were computed and billed under random IDs that nobody could read.

**Cause.** Binding bulk items on arrival also bound the texts of a tensor or embeddings call with more than 64, which has a bulk call's priority.

**Fix.** Those stay unbound while the caller waits, like the texts of a smaller call. Their admission is unchanged.

**Test.** `test_disconnect_drops_the_texts_of_a_large_atomic_call` in `tests/gateway/test_admission.py`.

**Regressions.** An independent tester, a model, found two, which smaller calls already had. The two tests after that one show them.

- `overlapping_embeddings_retry_gets_503`: a retry's reads were still queued when the first call's disconnect dropped the texts. They now wait on an unbound text at once, even without a read token.
- `bulk_items_dropped_with_embeddings_call`: a bulk item with the ID of a waiting request only read it. It now binds that request.

Their scripts then passed 2 of 3 runs and 1 of 1. The failed run, beside other tests, had one 503 for too few responding nodes, which was not examined.

**Cost.** A retry after a disconnect computes the unfinished texts from the start, as in 0.3.0. Like a smaller call, a large one gets 503 if its gateway is cut off for 5 s.
