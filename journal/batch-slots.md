# Batch slots

## Problem

At 30,000 requests a minute, the queue was the longest stage: 65 ms of 181. The network started 27
batches a second, one every 37 ms, but a request could join only those of its own gateway, one every
111 ms. Choosing the gateway with the fewest calls in progress made that worse, because that gateway
has usually just started a batch: with round-robin, at db3eda7, the queue had taken 52 ms.

## Options

| Option | Result |
| --- | --- |
| 39 batches a second | The queue fell to 39 ms, but the other stages slowed, and p99 rose from 265 to 274 ms. |
| Round-robin again | Recovers at most 14 ms, and [overloads the slowest gateway](scale-out.md) of many. Not built. |
| Batches take other gateways' requests from the log | Would help every client, but needs three times the `Accept` entries, at 13 ms of CPU each. Not built. |
| **Gateways start batches in rotation, and clients address the next one** | The queue fell from 65 to 25 ms and p99 from 260 to 215 ms, at the same batch rate and CPU. |

Each figure is one run of 25 s under `delay`, with 4,000 nodes. Gateways derive the rotation from log
time, which they already estimate. A client needs no synchronized clock: the hint counts from its
request's arrival, and the client counts from the send time, so the network delay cancels out.

A client that ignores the hint gains nothing. An overloaded gateway sends none, and one missing hint
returns the client to the choice by load.

## What failed

- An idle lane used to start at once. With slots, the first request of a slot would often get a batch
  to itself, so the first version made an idle lane wait for the end of its slot. In the simulator,
  that cut four concurrent callers of one gateway from 114 to 72 requests a second. The lane now waits
  only after a batch of four or more, and only while requests keep arriving within 12 ms.
- A paused gateway keeps its slots until its hint expires. In a simulation at 500 requests a second,
  73 calls went to it instead of 48.

## Alternated comparison

These runs of 45 s compare 1930d68 with 3c8b91d, which also had
[changes for a saturated pool](scheduling.md#toward-90000-a-minute), two of them since removed. The host was faster during the
first new run.

| Version | p50 ms | p99 ms | CPU ms per answer | Asked per segment |
| --- | --- | --- | --- | --- |
| Old | 192 / 190 / 184 | 367 / 311 / 273 | 36.0 / 35.1 / 35.2 | 39.3 / 39.2 / 39.1 |
| New | 113 / 141 / 149 | 177 / 213 / 231 | 28.9 / 35.6 / 37.4 | 40.7 / 41.6 / 41.8 |
