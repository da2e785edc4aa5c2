# Light gateways

## Problem

Every gateway applied every request of the network, so 18 gateways were slower than 12
([scale-out](scale-out.md)). Each also took a copy of the log and every signer's shares.

## Options

| Option | Verdict |
| --- | --- |
| Follow the redacted public log with a ledger that has no requests | Needs no trust in a peer, but replays every batch of the network, and all history after a restart. It still needs a peer for each outcome's path. |
| Subscribe to all ledger gateways and take each round's first copy | No failover pause, but three times the feed, and one hostile source could suppress a round's entries by sending first. |
| **One source at a time, with replay on a change** | Chosen. Sources keep 1,024 rounds, so a batch in flight needs no second commit. |

The first draft checked only epochs against the beacon. A source could then state any log time, which turns
every request into an immediate refusal without the stall that triggers a change of source. Checking a
header every 0.5 s costs two pairings a second instead of one per round.

It also restarted its estimate of log time at each change of source. Under overload the first header was late, and
30 requests were refused up to 2.3 s before their deadline. The estimate now continues across sources.

The first feed reported no outcomes: a light gateway dropped requests at its own `Settle` or their deadline.
Simulator seed 26 found one still executing requests after the others had finished them, so the feed now lists
a subscriber's finished keys.

A light gateway cannot read a text back from the log. If an append seems to fail and then binds, it reports
the entry as abandoned, and a ledger gateway takes it over.

## On 32 machines

10,000 nodes, `withhold`, one run each, timed for 25 or 30 s from the moment the dishonest nodes turn.

| Change | Offered a minute | Certified | Finding |
| --- | --- | --- | --- |
| 12 gateways, 3 with a ledger, clients use all | 330,000 | 284,000 | A ledger gateway's loop was 94% busy, a light one's 49%. Clients repeated about a third of their requests. |
| 3 + 12 gateways, clients use the light ones; silence timeout from latency; recent outcomes cached; 14 node machines | 450,000 | 343,000 | Repeats fell to about an eighth. Ledger loops 65 to 80%. A node machine had 6.9 of 8 cores busy or stolen. |
| The same, with full batches of 6 instead of 16 task overheads | 450,000 | 342,000 | p50 1.4 s instead of 2.2 s. Not adopted: no more answers. |

The repeats were a feedback loop. Answers come in batches, a gap of 0.5 s between two counted as silence, and hedges
from a silent gateway have no budget. Each cost a connection and a duplicate `Accept`, whose clean-up took 22% of a
signer's samples. In a virtual-time test with batches every 0.9 s, the new timeout alone lowers the extra calls
from 62% to under 5%.

Gateways asked 53 checkers per segment, against 36 on 2,500 nodes. Each finds the 2,000 silent nodes only through its
own 2.4 batches a second, so a larger pool takes longer to learn, and saturates meanwhile.

Spreading the nodes over all 32 machines let 450,000 a minute pass once the silent nodes were known, at a p99 of
2.3 s. The target of 450,000 within 1 s is missed, and so is version 1's 330,000, which had network-wide suspension
and three tuned settings: 250,000 for 5 minutes had a p99 of 1,041 ms. Not tried: probing the whole pool after a
wave of absences, and building a light gateway's certificates from its own batch instead of at its source.
