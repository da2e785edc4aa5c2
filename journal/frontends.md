# Frontend processes

## Problem

At 747e526 aiohttp ran on the scheduler's loop. A rejection cost it 90 µs even after a shortcut through
five private attributes of aiohttp ([overload](overload.md)), every bulk item was a task, and two
proxy processes copied each HTTPS byte once more. All anonymous calls shared one memory budget, which
a declared `Content-Length` reserved, so 32 stalled uploads made `/metrics` answer 429.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| HTTP server | aiohttp's low-level server in forked processes that share the listening socket | A server of our own on httptools. It was not built: it would trade a kept library for CPU that is no longer on the critical loop. |
| Timeouts | In the frontend, one per HTTP call. The main process holds a dictionary entry per waiting read. | A future and a timer per request in the main process, as before. |
| Certificates | The main process sends Merkle paths and the batch's JSON, encoded once. | Sending leaves for the frontends to hash. Each frontend would rebuild every tree, and would cache neighbors' data that erasure must then reach. |
| Rejections | A token bucket of 429 results per class of calls in each frontend. | Credits from the main process, which would duplicate the admission rule. Shedding everything in the frontend, which would always reject retries of known IDs. |
| Response counts | Shared memory. | Messages, which would wake the main process for each local rejection. |
| Stalled uploads | Reserve memory on arrival, one budget per public route, and evict the oldest stalled call. | A separate budget for monitoring alone. The same uploads would still have blocked the operator's revocations. |

The rejected options were judged by reasoning, not measured.
