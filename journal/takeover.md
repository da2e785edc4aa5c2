# Takeover and readiness

## Problem

At 747e526 survivors divided a dead gateway's requests by `position % len(serving_names)`, each with its
own list of names. Two survivors that could not reach each other computed different divisions, and over
half of the requests had no executor. Positions are mostly multiples of 100, so the division was also
uneven. A gateway that only claimed to serve kept its requests for good.

Readiness compared a gateway's node count with its peers' reports. One stale or false count made healthy
gateways answer 503, for 11 s in the reproduction.

## Options

| Option | Verdict |
| --- | --- |
| Rendezvous hashing over each gateway's own list | Closes the gap between survivors, but a successor that falsely reports serving keeps its share. |
| Leases in the log | One view for all, at the price of a ledger rule, and a lease holder can still do nothing. |
| Every survivor takes everything | Multiplies the load just as capacity falls. |
| Take over any request older than a timeout | A healthy gateway's bulk backlog is old by design, so overload would duplicate itself. |
| **An order of succession per `Accept`, advanced by local observation of settlements** | Chosen. Each gateway is in every order, so no combination of views leaves a request without an executor. |

A report can now only hasten the takeover of the reporter's own requests. Readiness comes from the local
failure detector. Only the chosen option was built.

## Results

| Reproduction | 747e526 | Now |
| --- | --- | --- |
| One of 4 gateways dies, two survivors partitioned | Over half never run | All 23 acknowledged requests certified 3 s after the kill. The other 37 got 503, because the gateway noticed that it had no nodes. |
| One gateway loses its nodes, 10 of 40 nodes crash | 503 for 11 s at the others | 200 of 200 certified there; longest gap 0.5 s |

With 12 gateways and a saturated pool, a batch can take longer than the 3 s progress timeout, and gateways report
stalls, so the first version could add duplicates to an overload. A live gateway's requests now wait for a multiple
of the check durations in the log, which an idle successor can see too, and for the successor's congestion to end.

## Remaining limit

A hostile origin or successor that keeps settling some of its requests can let others reach their deadline.
They end in refusals. It cannot delay a request that a live, honest gateway has bound.
