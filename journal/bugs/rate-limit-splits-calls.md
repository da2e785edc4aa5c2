# The rate limit split calls with several texts

**Found by** independent tests of tenants and of clients, which models ran.

**Symptom.** A tensor call got 429 and had bound some of its texts. A client that obeyed `Retry-After` never got through.

**Cause.** Each text took its own token. An attempt used up what had accumulated, and `Retry-After` covered one token.
The timer that sheds a request at 90% of its deadline could split a call too.

**Fix.** The main process collects all submissions of a tensor or embeddings call, and decides once: it takes tokens
for the new texts or none. Such a call is shed as a whole, and only while none of its texts is bound. `/v1/bulk`
keeps a token per item, since each line has its own status.

**Tests.** In `tests/gateway/test_admission.py`: `test_rate_limited_call_takes_nothing_and_passes_after_retry_after`,
`test_call_that_can_never_fit_the_rate_limit_is_told_so` and `test_call_with_a_bound_text_gets_no_429`.

**Scripts.** `tenants/rate_limited_call_binds_requests`, `clients/rate_limit_starves_batch_calls`.

**Cost.** The texts of such a call, up to 1,000, are admitted in one step of the main loop. That was not timed.
