# Making the test suite pass every time

Two tests that had passed single runs on a busy machine failed about half the time on an idle one.
To find the others, the whole suite ran on many two-core virtual machines at once, eight of them
beside a busy loop, and the socket and timer tests were repeated 5 to 20 times per machine.

| Round | Suite runs | Failed | Causes |
| --- | --- | --- | --- |
| 1 | 40 | 9 | Ports (7), duplicate execution (1), starved scenario (1); one also had a false suspension |
| 2 | 40 | 2 | Stale status (1), starved scenario (1) |
| 3 | 45 | 0 | The result of one more run was not collected. |
| 4, all of `make test` at 9968011, no busy loops | 44 | 0 | Two more were stopped at 97%. The others took 292 to 733 s, with a median of 636 s. |

## Defects in the system

- **Duplicate execution.** A retry that reached a gateway before the round with its binding was
  checked and settled twice. The first plan was to relax the test to one execution per gateway, but
  the promise is one execution, so the second gateway now drops its copy when it sees the binding.
  Its workers may have run by then; avoiding that would put a barrier before every admission.
- **False suspension.** An honest node was suspended 41 s after its last task. CPU starvation was a
  wrong guess: it had answered every task. A second key that presented its used invite displaced
  its connection, and an old failure, never cleared on an idle network, made the 12 s absence
  timeout count as expired. Both are fixed, each with a deterministic test.

## Defects in the tests

| Symptom | Cause | Fix |
| --- | --- | --- |
| A log member did not start | Unreserved ports above 10,000, on machines whose ephemeral range starts at 16,384 | Reserve a block, as a local cluster does |
| HTTP 400 in the OpenAPI test, 10 of 17 runs of `tests/api` alone | tritonclient modified a shared header dictionary | Make it read-only |
| A wrong member count | The status came from a gateway that was behind | Read after a barrier |
| An unexpected hedge, 1 of 10 runs on overloaded cores | A stall of the test process also silences its mock gateways | A clock that counts only idle time |
| The gateway crash scenario missed its 10 s deadlines | It shared two slow cores with other clusters | Run it alone: 58 of 58 pass, 20 of them beside a busy loop |

Moving that scenario earlier, to balance the two test processes, was tried first. It then ran beside
the benchmark tests and failed 1 of 6 runs.

## Duration

The suite is CPU-bound: about 1,130 CPU seconds, a quarter of them in pytest and over half in
signers, gateways and log members. A default cluster takes 10 CPU seconds to start and half a core
while idle, so more test processes cannot help on two cores. Tuning the garbage collector lowered
its share of the simulated tests from 14% to 9%. Between rounds 2 and 3 the median on unloaded
machines went from about 640 s to 610 s, which is small beside the differences between machines
(281 to 1,054 s in round 2).

## The bug reproductions of earlier releases, before 0.5.0

All 140 scripts for bugs of 0.2.0 and 0.3.0, except the load and scale ones, ran at 70fd7a0, at a low priority on shared cores. None showed its bug. In `bulk_no_failover_after_backoff`, the script's restart of a gateway failed once, for a cause that was not recorded, and it passed at 1d64026.
The set-up of four no longer applied at 718f967 and still does not:
`slow_clock_refuses_early`, `retention_erases_new_request`, `cache_pauses_limited_nodes` and `moving_log_starts_empty_log`. These needed an adapted set-up, and kept their checks:

| Scripts | Adaptation |
| --- | --- |
| Those that delete by path or import moved modules | `?request_id=`, and the new module names |
| Four that play a node | Tasks arrive as `Task`. `old_link_version_excludes_honest_caches` states version 4, since a gateway now rejects its trigger, version 2. |
| `rate_record_stops_gateways` | The NaN is in a record of the new rate limiter. |
| `waiting_reads_crash_gateway` | A backlog no longer keeps an interactive request pending, so the nodes are paused instead. |
