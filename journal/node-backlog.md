# What a node promises

## Problem

A gateway learned about a node only from its votes and its silence. With a model of 100 ms, a node that was working
through a queue looked like a paused one, was skipped, and still did the work. The scheduler needs facts instead: when
the node will reply, how fast it is, and how much work it has. The node had none of them. It ran a short task inside the
socket's callback, so its queue was the socket's buffer, and it queued up to eight long tasks for a thread, first come
first served, whichever gateway sent them.

## Design

`venire.node.backlog.Backlog` holds every task, and does no I/O, so the executor's simulator runs it too.

| Question | Decision | Why |
| --- | --- | --- |
| When is a task acknowledged? | If it asks, and its reply will take longer than a threshold that the gateway sets | A cheap task on an idle node costs no message, and an older gateway gets none. |
| How does a busy node answer at once? | Tasks run in steps of 5 ms, or of one request, and the sockets are read between them | A thread for every task would cost each forked node a stack, and each task two context switches. Steps also give cancellation and overtaking. |
| Which time does it state? | Two: the expected finish, and a promise | The gateway can hedge on the first and penalize on the second. The deadline is compared with the first, so an idle node declines nothing that it could do. |
| Wall time or CPU time? | Wall time, after a first estimate from the CPU time of a sample task | Other programs on a volunteer's machine really delay a vote. The first estimate must not be inflated, because the estimate returns to its best value when no samples arrive. Otherwise a node that was slow once would decline everything, and never measure again. |
| When is a cached task acknowledged? | When its inputs have arrived | Only then is its cost known, and streams deliver them with the reference. |

## Shares

A share of 1/G for each of G gateways is the literal reading of "reserve a share". It was rejected on paper: with 13
gateways, an idle node would promise a task of 130 ms for 1.7 s, and a gateway could not tell that from a lie.

The rule that was built follows the dynamic thresholds with which switches share a buffer. A promise is the weighted sum of
the work up to its task. Work counts 1.2 times, plus 0.4 if it is from the same gateway, plus 0.4 if it is also of the same
model and class (2.4 for the background). A new task goes before another only if that sum, with the new task, still
ends before the other's promise. No task can therefore break a promise, and each gateway can fill only a part of the time
that the others have left. Nothing idles, because the weights change only promises and the order.

In virtual time, one or three gateways flood a node with 18 times its capacity, in random sizes, models, classes and
deadlines. Another sends 250 tasks of 20 ms with a deadline of 300 ms. The node was 99.9% busy in every row.

| Weights: all work, gateway, flow | Served beside one flood; longest wait | Beside three |
| --- | --- | --- |
| 1, 0, 0: first come, first served | 0 | 0 |
| 1.2, 0, 0: only a margin | 56 | 0 |
| 1.2, 0.4, 0 | 250; 25 ms | 250; 170 ms |
| **1.2, 0.4, 0.4** | 250; 45 ms | 250; 60 ms |

The flow's weight is what lets a gateway's foreground overtake its background, and its small model its large one.
`test_flooding_gateways_break_no_promise_and_leave_a_share` runs a shorter form of this load.

## What went wrong

- **Steps were first cut by the present estimate.** With 50 nodes on each core of a busy machine, wall times were many
  times the CPU times, so steps shrank, and their overhead slowed the machine further: 9,731 µs per task of 128 requests, 36% of it in the
  interpreter. Cut by the best speed seen, the same task took 6,560 µs, with 10% in the interpreter.
- **A sample's weight first grew with its own duration,** which biases the average toward preempted steps. It now grows with the
  expected duration.
- **A step can wait for the disk** for 30 times its estimate, and a node that revised its promises only between steps broke them
  then. While a step runs on the thread, the loop now checks every 5 ms, and postpones what is about to be late.
- **An emulated machine that sleeps inside the engine** needs a thread, and wakes once per request and segment: 170,000
  times a second at 38,000 answers a minute. It now only reports how long a step lasts, and takes steps of four requests.

## Cost

The dispatch of a task, which includes the backlog, the limits and the counters, takes about 150 µs with cold CPU caches: 8% of
a task of 16 requests, and up to 2% of one of 128 ([node-cost.md](node-cost.md)). A node used to run a short task beside a long one.
It now runs one at a time, so a short task can wait for one request of a large model.
