# Erasing an ID left the text under the IDs of its resubmissions (partly open)

**Found by** a model's reading of the client.

**Symptom.** `infer_many` resubmits a refused `a` as `a~retry`. Erasing either left the text readable under the other.

**First attempt, undone.** `erase_request` read and verified the neighboring IDs, and raised any error of a read. An independent tester,
a model, broke that with `client_erasure_is_rate_limited`: reads count against the rate limit, so 193 of 400 erasures failed.

**Fix.** The client follows a link only from a refused request to the same text under the derived ID. `infer_many` returns that second
request as the outcome of the first, so it is a resubmission whoever sent it. The named erasure no longer depends on the reads: if they fail for
`retry_timeout_s`, it erases what it has found, and logs a warning. The replies are not verified, because any gateway can erase
any request anyway. The most distant copy is erased first, so a repetition after an error finds the rest.

**Tests.** `tests/system/test_resubmissions.py`, `tests/client/test_resubmissions.py`, and
`test_erasure_succeeds_if_reads_are_rate_limited` in `tests/client/test_request_paths.py`.

**Cost.** One read for each erasure, and one for each neighbor of a refusal or of a `~retry` ID. They spend the tenant's limit of reads, which tombstones share.
At that limit, or in an outage, the `DELETE` starts up to `retry_timeout_s` later.

**Open** (`test_copy_behind_an_erased_hashed_or_unreadable_id_is_erased`, expected to fail, and `client_erasure_leaves_copy`).

| Case | Why the client cannot fix it |
| --- | --- |
| An ID of the chain is already erased | It answers 410 whatever its text and status were. A resubmission and an unrelated request under the derived ID then look the same. |
| The named ID is a hash of a long one, or a file job replaced the ID | A hash has no inverse, and no route lists IDs. A file job's replacement of an erased ID is random. Erasing a long first ID does reach the hash that `infer_many` derives. |
| The reads fail | Raising instead leaves the named text too, which was the first attempt's regression. |

Retention and `admin erase` cover all of these.
