# A large embeddings call kept running after its client had gone

**Found by** `load/disconnected_embeddings_keep_running`, which a model ran. 0.3.0 passes it.

**Symptom.** Ten seconds after the disconnect, 673 of 1,000 texts were still pending. They were computed and billed under random IDs that nobody could read.

**Cause.** Binding bulk items on arrival also bound the texts of a tensor or embeddings call with more than 64, which has a bulk call's priority.

**Fix.** Those stay unbound while the caller waits, like the texts of a smaller call. Their admission is unchanged.

**Test.** `test_disconnect_drops_the_texts_of_a_large_atomic_call` in `tests/gateway/test_admission.py`.

**Cost.** A retry after a disconnect computes the unfinished texts from the start, as in 0.3.0.
