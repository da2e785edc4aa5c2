# `erase_request` left the text under the IDs of its resubmissions

**Found by** an independent tester, a model, by reading.

**Symptom.** `infer_many` resubmits a refused `a` as `a~retry`. Erasing either left the text readable under the other.

**Cause.** Only the client knows that the two requests belong together, and its erasure named one.

**Fix.** The client reads the request first, and follows the chain in both directions while the earlier ID is refused and the
texts are equal. It erases the farthest copy first, so that a repetition after a failure finds the rest.

**Test.** `tests/system/test_resubmissions.py`.

**Cost.** One more read per erasure. A `DELETE` over HTTP still erases one ID. An ID of over 250 bytes is hashed for its resubmission,
so only the original ID finds both.
