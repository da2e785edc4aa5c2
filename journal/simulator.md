# The deterministic simulator

## Problem

Faults on a real cluster reach few interleavings and reproduce none. P1 to P4 depend on orderings
such as a crash between a write and its fsync.

## Options

1. **Drive only the sans-I/O parts** (ledger, scheduler, share collector). Not built as a fault
   simulator: it needs a second copy of the signer, the follower, the read barrier and catch-up, and
   those hold most of the ordering logic. `tests/support/network.py` is this design for one gateway,
   and serves the unit tests.
2. **Replace the event loop.** Chosen. `run_gateway`, `run_signer` and `Node` run unchanged on a loop
   in virtual time. A context variable assigns each callback to a process, so a pause holds its
   callbacks, and a crash disables its I/O in the middle of one. Production code had to stop iterating
   over sets for its dialers, sessions, waiters and membership updates. A seed costs about 2.5 s.

The fake curve replaces the two libraries rather than `protocol/bls.py`, so that module's own logic
still runs. Each seed enables a random subset of the 15 faults.

## Results at commit 0b1bc0b

| Run | Result |
| --- | --- |
| Seeds 0 to 1,999: 8.5 simulated hours, 26,609 faults, 1,633 old or empty disks, 77,983 settlements, 14,024 evictions; 473,247 certified and 94,276 refused replies, counting repeated reads | No violation |
| Seeds 0 to 9 with the real curve and model | No violation |
| Seeds 500 to 539 again, in another process with another hash seed | 40 equal traces |
| Time from the last fault until every gateway certifies | Median 0.7 s, p99 8.9 s, maximum 11.5 s |
| 13 planted bugs | Each reported by its checker |
| Fuzzing with 25 seeds | No failure |

In the eight slow recoveries examined, a restarted gateway was waiting for its nodes to reconnect
while another served. The simulator gives a node up to 10 s to notice a gateway's power loss.

## Bugs found

No random seed and no random mutation found a bug in the production code, including about 1,400
runs before the final ones. All of these came from reading the code or from scripted scenarios.
None could produce a wrong answer.

| Bug | Found by | Fix |
| --- | --- | --- |
| 30 admitted nodes that sent 426 kB claims to a stalled gateway filled its relay's buffer, which ended the gateway | Reading; reproduced on real processes | The relay drops replies beyond a backlog of 32 MiB |
| One unused invite could hold any number of connections. They raised one gateway's node count until the others stopped admitting requests | Reading; reproduced in the simulator | One connection per invite before its join |
| A copy of a drawn `Commit`, which any signer can append, cancelled the batch; copying each one made the request fail | Reading; reproduced in memory | A rejected copy of a drawn commit is ignored |
| A node that announced an unlisted model got no tasks and was never suspended | Reading; reproduced in the simulator | Unlisted models count as none |
| A recovered node was suspended again on its return, before its first task | A scripted test | A new report needs a new failure |
| One lost task left a node overdue and never asked again | Reading | Overdue nodes are probed |
| A silent node could clear its record by repeating `Ready` | Reading | Only a reconnection resets it, and a disconnection is a failure |
| Extending a task broke the expiry order, which delayed freeing later tasks | Reading | The task is inserted again |

The random runs missed these because their dishonest nodes follow the seven fixed strategies, and
their liveness checker asks only that service returns, not that every node does. They also rarely
last long enough for a suspension: 2,000 seeds produced 337 absence reports.

## Not covered

Resharing, adding or retiring a gateway and model rollouts are not among the faults. Pruning has
only a scripted test. So do the limits on peer messages and on handshakes (`user-waits.md`).
