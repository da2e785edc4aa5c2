# The executor

## Problem

The scheduler of 747e526 stalled while a healthy majority ran. It had 75 constants, 12 settings and a
separate mode for distant nodes. A noisy tenant took the queue from a quiet one, and under overload 76%
of the requests with 2 s deadlines were refused. [The manual](../docs/scheduling.md) has the new rules.

## Method and its limits

- **Machine:** 32 virtual cores without VNNI, 4,000 nodes and the standard fault mix, in single runs of
  10 to 32 s. It saturates near 45,000 requests a minute. The machine with VNNI lost up to half of its
  cores to other tenants, so it gave no usable figure.
- **Model:** `python -m benchmarks.executor`, in virtual time, with the node costs of a VNNI core. It
  ranks rules and measures nothing. Its operator cost per batch changed from 200 to 120 ms midway, so
  compare figures only within a row.
- Changes that share a row were not run alone.

## Workers

Two workers now run all six segments, instead of two per segment in series. That is one round trip and
two wake-ups instead of six and twelve, so near and distant nodes need no separate paths. On the
machine, a lone request executes in 5 to 7 ms. The commit follows the first claim, which makes the second
worker a hedge. The serial path remains for nodes of version 1.

## Batch size

| Rule | Where | Result | Kept |
| --- | --- | --- | --- |
| Slots and hints | | Plain clients ignore hints | No |
| A partial batch waits for the previous one's service time (Nagle) | Three sites | Batches ran away to 130 to 256 requests, and so to 4 to 6 round trips | No |
| That wait times the service share of the duration | Model, 30,000/min | 39 batches/s, p99 175 ms, 38 CPU ms per answer; 112 batches/s on three sites | No |
| At least 62 ms × √gateways, and a limit from TCP's slow start | The same | 28 batches/s, p99 212 ms, 30 ms; 47 batches/s and p99 586 ms on three sites | Yes |
| Half the service time instead of all of it | Model, 110,000/min | p50 418 instead of 680 ms; 15.2 instead of 13.7 CPU ms | Yes |
| Full batches of 128 instead of 256 | The same | p50 633 instead of 680 ms, p99 2,332 instead of 1,974 ms | No |
| Light loads paced in proportion to the last batch | Machine, 6,000/min | 50 batches/s of 2 requests, on 22 cores | Only while no batch runs |
| The background gets a quarter of the window instead of half | Model, noisy tenant | Quiet p99 300 instead of 360 ms after the onset; goodput 98,000 instead of 105,000 | Yes |

## Timeouts

- At 30,000 a minute on the machine, a check takes 95 ms while its median vote takes 24 ms. Nine batches
  in ten meet a newly paused node and wait for the timeout. Spares that cover 99% of the batches would
  cost a third more tasks, by calculation.
- The first version replaced a committee that had few votes after 1 s. When a fifth of a saturated pool
  turned silent, it asked 287 members per segment. Waiting for the time to live brought that to 45 to 51,
  in a run on a quieter host.
- Extending at that time still collapsed the model with 12 gateways: 135 asked and 15,000 answers a minute.
  Giving the batch up, shrinking the window at once and backing off per extension gave 55 and 97,000.
- Three allowances were first multiplied. Checks then took 4 to 6 times the median vote while cores were
  idle. Now the largest applies.
- An allowance of four times the task's cost lets a third of the nodes be five times slower, with no node in
  back-off in the model.
- A node that fakes a long round trip could have been late forever. Its allowance is now capped by the
  pool's upper quartile.
- A committee stalled for 5 s when forged votes led and every member had replied. It now plans again after
  each vote once two roots exist.

## Congestion

- The first window ignored a batch's overhead. On a pool that slowed a hundredfold, dozens of one-request
  batches ran at once, and 14 of 675 requests were certified.
- It then shrank once for every batch that reported the same queue, and needed over 10 s to recover. A
  modeled 500 Mbit/s uplink carried 214 Mbit/s. One decrease per congestion, with small batches, gave 355 to
  428. That still misses the goal of 90%.
- With 12 gateways on two cores of nodes, the initial windows alone held 30 s of work. A lower minimum made it
  worse: batches shrank from 22 to 8 requests at the same rate, and goodput from 280 to 100 a second. Hence
  slow start, and pauses instead of smaller batches.

## Admission

The reproduction offers 200 requests a second to 40 nodes on 2 cores. The ratio is of the requests
certified with 2 s deadlines to those with 10 s.

| Predictor | Ratio | Admitted and then refused |
| --- | --- | --- |
| Twice the median batch duration | 0.35 | 33% |
| The slowest recent batch, and a fixed limit on outstanding work | 0.29, 0.35 | 2%, 11% |
| A limit steered by near misses, never below two tasks' overhead | 0.57, 0.64 | 13%, 11% |

Caution starves the batches: their overhead dominates, so admitting fewer requests does not make them
faster. No predictor handled a tenfold surge either, where 65% of the admitted were refused. So a surge's
requests are now bound only when they settle, and a wrong prediction costs a 429 instead of the ID.

## Not done

- The executor has about 30 independent named constants and several unnamed factors, against a goal of 25.
- Each gateway finds silent nodes only through its own committees. With 10,000 nodes and large batches, that
  takes tens of seconds. A sweep of probes would help against `withhold`, but not against
  `answer-probes-only`.
- Invalid signatures have no proof, so each gateway bisects for all of them: about 9 CPU seconds for 800.
- Forwarding a light load to one gateway would cut the mean queue of 52 ms without more batches.
