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

The first feed reported no outcomes: a light gateway dropped requests at its own `Settle` or their deadline.
Simulator seed 26 found one still executing requests after the others had finished them, so the feed now lists
a subscriber's finished keys.

A light gateway cannot read a text back from the log. If an append seems to fail and then binds, it reports
the entry as abandoned, and a ledger gateway takes it over.
