# Request IDs for clients that choose none

## Problem

`openai` and tritonclient send no idempotency key, so each attempt of a call got random request IDs. A request is billed when it is
bound, and a call can fail after some of its texts are. On 12 nodes with MiniLM, 0.4.0 billed 576 texts for 192 returned: a call
missed its 10 s, was bound and refused, and `openai` repeated the 504 twice. A text beyond the model's length did the same with a 400.
These are two cases of one kind. The others are a client's timeout, a crashed gateway and a 503 in the middle of a call.

## Options

| Option | Covers | Why not |
| --- | --- | --- |
| A longer default deadline | The 504 | A client's timeout, a crash and a long text still bill twice. |
| Count tokens in the frontend | The long text | The same, and every frontend needs every tokenizer and spends its time on each text. |
| Bill only returned answers | All | No gateway knows that a response arrived, and a caller who disconnects early could read the answers by ID for free. |
| One ID from the hash of the whole call | Identical retries | A caller that removes the long text, or splits the call, pays again. |
| **One ID from the hash of each text** | All | Chosen. It needs no state, so it works at any gateway. |

## What derived IDs would have broken

| Concern | A plain hash of the text | What we do |
| --- | --- | --- |
| Erasure | The log keeps the hash of an ID for good, so anybody with the request keys could confirm a guess of an erased text. | The hash is keyed with the caller's API key, which the operator does not store. |
| Erasure | An erased text would get 410 for ever. | It has a second ID, and then random ones. An unbounded chain would cost a caller who erases after each use one round trip per earlier use. |
| Retention | Today's answer could be a request that expires tomorrow. | The hash includes the UTC day. For 30 minutes after midnight a call first reads the previous day's IDs, or a retry across midnight would pay twice. |
| Refusals | A refusal is billed and final, so no retry can reuse it. | Such a call is never bound for lack of time: it fails, and its unfinished texts are dropped. Its default deadline is 10 minutes, at interactive priority. |
| Overload | With a long deadline, a queue would grow until every caller has timed out. | Admission rejects the call behind a backlog that might outlast that deadline, as for a large call. The bound for 60 s, tritonclient's timeout, was too tight: the estimate is pessimistic, and it rejected the second of two calls. |
| Shared texts | Two waiting calls with a common ID were both bound at once, so that a 429 bound nothing. | Derived calls skip that. Their 429 may follow a partial binding, which the retry reuses. |

The first version replaced an ID whenever its submission got 410. An independent test, which a model wrote, erased the ID of a waiting call: the
DELETE returned 204, and the call stored the text again under the next ID. A 410 does not say whether the erasure preceded the submission, and a
tombstone for a submission that still awaits its admission looks like any other. So a call now reads its IDs first, skips those that are already erased,
and passes a later 410 on. Reading only after a 410, or beside the submission, would leave that race open.

We first meant to ignore a tensor call's `id`, which the protocol only echoes. But 0.4.0 documents it as the request ID, and a program that erases by it
would get 404 and might take that for success. So `id` is tried first, and a derived ID replaces it only if it has another text or is erased.

## Cost and remainder

- Equal texts within a day are billed once, which the operator gives up.
- Each call makes one read of its IDs before it submits them, and two more in the first 30 minutes of a day. On 8 nodes and busy cores, the median
  tensor call with derived IDs took 153 ms for one text, 257 ms for 64 and 2.03 s for 1,000, against 137 ms, 204 ms and 1.94 s with a `request_id` tensor.
- A small call that shares a text with a queued bulk call waits for it. If the other call misses its deadline, both fail, at no cost.
- A tensor call with an `id` reuses work only under that `id` and in that order.
- If a gateway loses a model's nodes, it binds its waiting texts so that another can take them over. An outage that outlasts their deadline bills their refusal.

The tests are `tests/gateway/test_derived_ids.py`, and `test_call_without_its_long_texts_reuses_the_failed_call` with both clients.
