# A burst of valid first requests was disconnected

**Found by** an independent test of the HTTP API under load, which a model wrote and ran.

**Symptom.** Of 400 new connections that each sent a `POST` of 60 KB with a valid key, 43 to 50 were aborted without a status.

**Cause.** A connection left the anonymous budget of 32 MiB only when its handler ran, an iteration of the loop after its input was charged.

**Fix.** The key is checked as soon as the request's head is parsed.

**Test.** `test_first_request_counts_as_anonymous_only_without_a_valid_key` in `tests/api/test_resource_limits.py`.

**Script.** `burst_of_large_posts_is_disconnected`.

**Cost.** One more hash of the key per connection.
