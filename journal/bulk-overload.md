# A bulk overload at late archives

## Problem

With 16 light gateways, 3 archives and 1,500,000 bulk items a minute, [2% were certified](time-table.md#a-collapse-of-the-small-pool). Every archive's loop was full, and the nodes idled.

`python -m benchmarks.archive_overload` reproduces it on 8 Zen 5 cores: 4 light gateways, 12 nodes at span 6, calls of 250 with a deadline of 15 s, and archives that are
suspended for 88% of every 10 ms. Of 12,000 items a second, about 1,800 were certified for 15 s. Then none was, and the clients repeated 300,000 items a second.

## Causes

A certified item costs an archive about 25 µs. Each of these paths costs more, and each began because the archives were late, so it made them later.

| Trigger | Work at the archive | Now |
| --- | --- | --- |
| A gateway changed its source, missed rounds or reported a stall. | It forwarded every waiting item with its text, and again at each further change. Building such an answer takes 150 µs or more. | It looks up the keys, and reads only those that have ended. The reply waits for the queued rounds, from which it may answer them itself. |
| One item of a batch was refused, shed or a duplicate. | The other 950 were answered from the store. | The gateway answers the certified leaves. Only an erasure sends a batch to the store. |
| A gateway stopped serving. | It bound its whole backlog, up to 27,000 items, so that others could take it over. | Items behind a backlog get 503, and their IDs stay free. |
| A live gateway made no progress. | The idle ledger gateways adopted its entries: a decryption per item, a duplicate execution, and then the second row. | An archive that is over 1 s late counts that as congestion. It adopts from a silent gateway after 3 s. |
| A source sent no round for 2.5 s. | The gateway reconnected and skipped rounds, which lost its running batches. | A source that reports its lag gets three times as long. |
| A lookup timed out. | The gateway sent further ones, whose replies it no longer awaited. | It sends none until the late one is answered. |
| The window overshot at the start. | Up to 15,000 items per gateway were bound on arrival, and those that missed their deadline were refused one by one. | From 1,024 requests on, the limit is a quarter, and nothing is bound behind a batch that has run for 1/16 of the deadline. |

My first guess, and the first lead, was the adoption. It was the smallest part: at most 7% of two profiles in the collapse, mostly the inspection of entries. Forwarded reads and lookups had 38 and 50%.

Two things went wrong on the way:

- `is_lagging`, which means 500 ms, is true a sixth of the time in an idle network, because its rounds are 600 ms apart. Using it for the takeover failed two tests.
- Releasing every unanswered key of an own `Settle` broke the case of a `Settle` that precedes its `Accept`. That now needs a gap since the submission.

## Results

The same command, one run each. The figures are items certified a second, in the rows of 5 s from the second one until the load ends.

| Version | Archives | Certified | Refused | Timed out |
| --- | --- | --- | --- | --- |
| Before | 0.14 cores | 1,486; 2,106; 3; 398; then 0 | Unknown: no answer arrived | 49% |
| The first six rows but the fifth, and the quarter | 0.10 cores | 4,907; 4,283; 2,754; 3,324 | 0 | 3.5% |
| All rows | 0.10 cores | 3,700; 4,870; 4,033; 5,331 | 0 | 0.3% |
| The first six rows but the fifth, and the quarter | Not limited | 3,400; 3,192; 2,917; 2,189 | 2.7% | 0 |
| All rows | Not limited | 5,075; 5,150; 4,899; 5,007 | 0 | 0 |

Without the limit, the 8 cores are the capacity. The last version also has the scheduler's earlier recognition of an overload. I did not measure the rows one by one, because the collapse
is a threshold: with archives that shared one core with a busy process, and got 0.15 each, the old code kept 3,200 a second, and a version with only rows 1, 3, 4 and 6 had 2,100.
`tests/gateway/test_overloaded_archives.py` shows each by its counts.

The last 0.3% was one batch that had gone to the store. A saturated archive's iterations take hundreds of milliseconds, and one slice of 0.5 ms in each answered five reads a second. A slice now
lasts 15% of the previous iteration. With that, on 16 cores, archives of 0.15 cores certified 4,700 to 7,600 of 16,000 a second, and refused none. 0.1% still timed out, for a reason that I did not trace. After the load fell to 2,000
a second, the backlog took 15 s to drain, and the slowest call of the next 5 s took 2.1 s.

On 256 Zen 4 cores, commit 6618d9b certified 93.7% of 1,100,000 a minute, and then 81.6% of 1,500,000, against 2.3% before. Its goodput of 810,000 and 919,000 was the nodes' capacity, and nothing was refused or timed out.

## The loop's cost per request

| Change | Gain |
| --- | --- |
| The ledger groups a round's finished keys by run. The archive had kept each pending key's gateway, sorted each entry's deadlines, and read the runs back. | In `benchmarks.gateway_cpu --calls bulk`, 24.8 and 23.1 µs before, and 22.6 and 22.8 after. |
| A lookup of 32 keys or more reads its rows on a thread. RocksDB releases the GIL for that. | 2.8 to 5.0 µs of the loop per key before and 0.5 after, for 250 keys in a store of 3,000,000. It was 10% of a profile on Zen 4, and grew with the store. |
| A status call stops at the first entry whose usage is unpublished. | It was 7% of that profile. Not measured again. |
| A call's items wait up to 50 ms for the rest of their call before they are bound. | Entries of 211 items instead of 94, at 4,000 a second. An archive's loop had 0.17 to 0.19 cores before and 0.17 to 0.18 after, which proves nothing. |
| Sorting the outcome rows before the write | None: 2.4 to 2.9 µs per row either way. Dropped. |

**What stands in the way.** The write of the outcome rows holds the GIL for 2.7 µs per row, and is 9 to 13% of the loop. In a test, a write of 200,000 rows on another thread stopped the loop for all of its 270 ms,
so moving it needs another process, and then a second place for the rows that are not yet written. The rest is flat, and mostly per round. 1,500,000 a minute has not been measured: no pool so far had the nodes for it.

## Lookups

`benchmarks.archive lookups` on 8 cores answered 21% and then 0% of 5,000 a second, while a gateway's main loop was mostly idle. I attribute that to the generator: each of its timeouts closed a connection, so that handshakes took the cores. It now opens its
connections first and keeps them. On 16 Zen 5 cores with 40 nodes, 94% were then answered from a cold cache, and 100% in the next phase. The machine had 1 to 2 idle cores.

An archive's loop used 0.65 to 0.71 cores. Alone, a miss costs it 360 to 480 µs, and 43% of the first 10,000 lookups miss, against 25% of the fourth. So a cold cache and the machine stand in the way, and not
the gateway's share, for which `late_read_slices.patch` was meant. It stays untested.

## Remaining limits

- A disconnect still binds the items behind a backlog, as the API promises. A client that abandons a large backlog with short deadlines gets refusals.
- Items without a waiting caller are bound on arrival or rejected, by the window's estimate alone.
- While the archives are late, a hostile gateway that stays connected keeps its requests for up to 60 s, as it does while its successor is congested.
