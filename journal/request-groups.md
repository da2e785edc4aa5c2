# One message and one state for a group of texts

## Problem

The frontend split a call into one `Submit` per text, and the main process put them together again. `admission/service.py` had 495 lines and 10 collections. A waiting text could be in five
of them, or in a sixth in front of the service, and each cancellation, repeated read and erasure had to search them all.

## Design

A `Submit` carries the texts of a call that share a model and a deadline. Its `Group` is found by call ID from its arrival to its admission, whether it waits for its lookup, its turn or its tokens.
It then holds the keys that await their append, and their one timer. The reassembly of atomic calls, the cache of decisions, the timers by time, the lists of leases and the delayed calls are gone.

Reads, cancellations and answers stay per text. They are the feed's messages too, and a text's result can come from another batch, gateway or year. So the code is about as long as before, in four files with one job each.

Using one rule for all retries exposed a fault. A retry of a single unbound request waited in the read queue, and if the first call disconnected meanwhile, the `POST` got 404.

## The share of the loop

Bulk admission had 15% of the main loop. The rewrite's profile showed that admission is about a third of that loop's work for a bulk item, so the loop could never be more than half full.
A slice now gets the idle share of 70% if the previous one admitted something and the executor is not congested. A flood of rejections, or a backlog, keeps the 15%.

| One gateway, 4 nodes, 8 AMD EPYC cores, 6 calls of 1,000 in flight; alternated | 15% | By the executor's need |
| --- | --- | --- |
| Answers a second | 1,996, 2,078, 2,242 | 2,264, 2,538, 2,627 |
| The loop's µs per answer | 366, 354, 319 | 313, 271, 271 |
| Control: single requests a second | 809, 850, 892 | 899, 899, 870 |

## What a request costs, and the roofline

Sampled in `benchmarks.gateway_cpu` and `benchmarks.frontend`, on a busy Ice Lake core. The least times are estimates from the primitives.

| Step | µs now | Least | What the least pays for |
| --- | --- | --- | --- |
| Admission, with the executor's queue | 85 for a bulk item, 120 for a single request | 5 | An HMAC and a hash of the text |
| The `Accept` | 20 | 10 | Compression and encryption |
| The answer | 35 | 5 | Three paths, and one decryption |
| The frontend, a single request without sockets | 200 to 280 | 30 | Parsing, a hash, and 4.5 kB of JSON |

The rewrite changed none of these by more than the noise, which is about a fifth, and neither did replacing a single request's asynchronous generator by a coroutine. The profiles are flat: the largest part is the executor's `add_request`, with 40 µs.
On 36 machines, admission was about 7% of the samples in a gateway's main loop, and the rest was mostly work per batch. Reaching the least times needs columns instead of objects from the frontend to the executor, which would thus gain under a tenth.

## The interfaces

`python -m benchmarks.callers` on 8 Ice Lake cores, with 10 nodes and passages of CUAD's validation split. Median milliseconds of one caller, from one run of 3 to 15 calls each.

| Texts | `/v1/requests` | `/v1/bulk` | `Client` | `AsyncClient` | tritonclient | openai |
| --- | --- | --- | --- | --- | --- | --- |
| 1 of 300 B | 81 | 84 | 102 | 99 | 103 | |
| 1 of 16 kB | 79 | 80 | 96 | 97 | 91 | |
| 100 of 300 B | | 281 | 267 | 231 | 283 | |
| 1,000 of 300 B | | 829 | 819 | 810 | 702 | |
| 60 of 16 kB | | 264 | 371 | 307 | 309 | |
| A small encoder, 1 | 52 | 55 | 65 | 65 | 67 | 69 |
| The same, 500 | | 699 | 633 | 663 | 782 | 737 |

The largest absolute gap was that a tensor of 1,000 beat the bulk route, which is the loop's share above. Two gaps of 12 to 22 ms remain for a lone text:

- **The Python clients** spend 18 ms on pairings, which the other callers leave out.
- **A derived ID** is read before it is submitted, which takes a barrier. Sending both at once would hide it. But an erasure between them would then look like an earlier one, and the text would be stored again under its next ID.
