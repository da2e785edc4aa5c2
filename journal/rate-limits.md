# Rate limits for many tenants

## Problem

Gateways leased each tenant's tokens by compare-and-set on one shared record per tenant
([the first design](shared-tenants.md)). Every lease was a log entry and a signed round. All gateways together kept
5% of a limit in advance, which is one token per gateway at 100 a minute. So 1,000 such tenants, each sending 30 a minute,
cost about a round per request, and 44% of the peak was certified. Tenants without limits suffered too.

Three things had to hold at once:

1. A tenant far below its limit never waits.
2. A gateway appends at most one entry per interval, whatever the number of tenants.
3. A burst over all gateways keeps to the limit, also through crashes and partitions, and one gateway can get all of it.

## Options

Only the first and the last were built. The other figures are arithmetic.

| Option | Why not |
| --- | --- |
| A lease per tenant | Measured above. |
| The same leases, batched in one entry per interval | Meets 2, but not 1. With 13 gateways and a limit of 100, the 5% reserve is no token, so every request waits for an interval and a round. A larger reserve adds to the burst, because the bucket refills while it is held. |
| One record for all tenants and gateways, by compare-and-set | Exact and simplest. Only one write succeeds per round trip, and a distant gateway loses every race while a near one writes. |
| Derive the buckets from the billing data of `Accept` entries | No entry at all, but a waiting request is bound only with its `Settle`. Every gateway could admit a whole bucket first, and light gateways see no other gateway's entries. |
| Each gateway spends 1/G of the tokens that it sees | My first guess, and wrong: a gateway that publishes repeatedly drains the bucket, while G − 1 others still spend from an old view. |
| A fixed 1/G of the bucket and the rate | A client of one gateway gets a third of its limit. |
| **Holds, announced in one record per gateway** | Chosen. |

## The design

It is Dekker's pattern, with the log as the memory barrier. A gateway writes how much it may spend, waits for its own write,
and then reads what the others have written. The later writer always sees the earlier one, so writes never conflict, and
no gateway needs to know who is alive.

- **The default hold is a rule, not a row.** One number covers every tenant, including one that has sent nothing yet.
- **A hold counts against the bucket's capacity,** not its refill. A dead gateway thus shortens a burst, and does not lower the rate.
- **Amounts are refill times in integer microseconds.** A changed limit needs no conversion, and claims that fill a bucket exactly
  do not block each other by rounding.
- **A record holds only what has changed.** Each gateway adds the records to its own view. After a restart or a missed record it asks for a snapshot,
  and a gateway that shuts down writes one. Each record also has the largest debt, which bounds all buckets if nobody can send a snapshot.
- **Conflicting claims go by age.** Priority by name would starve one gateway's clients under a flood. Priority by the record's
  time fails too: a rewrite for another tenant reverses it, and both gateways then give way.
- **Holds expire after 10 s and count as spent.** Forgiving them would let a tenant spend a bucket, lose the gateway, and spend another.

A hostile gateway's false record would outlast its retirement in the others' views, so a retirement refills the buckets.

## A wrong turn: stateless records

My first version put every tenant's debt into every record, so that the buckets were a pure function of the latest records and a restart needed no special case.
I counted entries and not bytes. The log keeps every record for ever, and one tenant's claims made all gateways repeat all debts five times a second.
A model that tested it independently found that. In the simulator, with 3 gateways and 1,000 tenants, for 6 s:

| Bytes of rate records | Leases (0.4.0) | Stateless records | Changes only |
| --- | --- | --- | --- |
| Limit 10 a minute, 6 sent: 600 requests | 98,521 in 602 entries | 1,056,737 in 93 | 41,065 in 93 |
| Limit 100 a minute, 30 sent: 3,000 requests | not measured | 99,773 in 9 | 97,730 in 9 |

## Results

1,000 tenants send 500 requests a second together, for 5 s without limits and then 12 s with a limit of 100 a minute. Real processes with 20 nodes ran on one
AMD EPYC machine of 32 cores, three times for each version in alternation.

| Version | Rounds per request: no limits; limits | p50 in ms: no limits; limits |
| --- | --- | --- |
| 0.4.0 | 0.11 to 0.12; 1.02 to 1.05 | 147 to 156; 198 to 225 |
| Holds | 0.12 to 0.13; 0.12 to 0.13 | 143 to 144; 135 to 140 |

Both certified every request there. The 44% was measured on 8 cores, which I did not repeat on idle ones.

In the simulator (`tests/gateway/test_rate_limits.py`), 300 tenants cost each gateway 3 entries in 9 s, and none of 900 requests waited.
In 40 seeds of 30 s with crashes, pauses, partitions and log faults on 5 gateways, no burst exceeded 121 at a limit of 120. The test allows that one token for the gateways' estimates of log time.

## Costs

- While any tenant has a limit, each gateway appends an entry every 3 s, even when idle.
- The number of entries is constant, but their size is not: about 30 bytes for each tenant that has spent since the previous one.
- A request beyond the hold waits for up to two intervals of 0.2 s and their rounds. A lease took one round.
- A crash costs every tenant a tenth of a minute's requests. After a crash of all gateways, every bucket is as empty as the emptiest was.
- During a rolling upgrade from 0.4.0, the gateways of each release apply the limit separately.

## A burst below the limit after a stall

At a load average of 90, `test_rate_limit_holds_across_gateways` once admitted 7 of 15 requests. My first guess was that gateways reject for each other's outdated
claims. The simulator did not show that in 220 seeds, and rejecting only for spent tokens lowered a flood's share from 158 to 157 without curing anything. With gateways that pause
for up to 0.4 s, 1 of 90 seeds admitted 13. The paused gateway polled the latest records, missed one, estimated the bucket as too empty, and got no snapshot in time.

The archive now sends the rows that each round wrote, and the gateway applies them round by round. All of 80 seeds admit 15, against 39 of 40 just before.
Sending every gateway's entries beside the latest rows was the alternative. But a view built from entries cannot notice that a source has left some out, and would then miss a hold.

My first version evaluated each round at that round's time, so that a replaced hold would not expire during the replay. That let a flood exceed the limit by 1.5 tokens: a debt is capped at a minute from
the present, and an earlier present forgives the difference. The same fault already existed for a restarted gateway, whose estimate of log time can lag by seconds. It forgave 1.8 tokens in 1 of 24 seeds of the
fault test. The cap now counts from the latest record's time.

Another of those seeds used only 70 of 120 tokens, because the holds of several failed gateways counted as spent. That is the design, so the test's lower bound now allows for them.

**The stall was not the real failure, and my first guess was right.** Repeating the real test at a load average of 100 failed 7 times in under 220, with 6 or 7 answers. A log of the claims showed why. Gateway A is
granted its claim, and so loses its priority. B has meanwhile rejected its submissions for A's claim. A's admission is sliced, so it sees B's outdated claim before it has spent the grant, and rejects too.
The simulator admits in no time, and showed that only once a test paused A's queue. A submission now waits while tokens are only claimed, and is rejected once they are spent. That needed two details:

- A claim for less than one waiting call is not made. Such fractions blocked the next token, which was the loss from 158 to 157 above.
- A claim that shrinks is written at once. Otherwise 1 of 60 simulated bursts waited out its 3 s behind a hold that nobody needed, and got 3 of 15.

The real test then passed 200 times of 200, at a load average of about 50, and so did 150 simulated bursts.

## The refill of a full bucket

A flood of 20 s with a limit of 120 got 157 or 158 tokens by the phase of the clock, of a possible 159, and its test had been lowered to 157. A record debited its tokens at its own time. The first ones are spent
about 0.8 s before it, and a full bucket does not refill, so 1.6 tokens were lost.

A record now states an earlier time for its debit: the latest of each submission's time less the tokens that its tenant had spent before it. That leaves every bucket at least as empty as the submissions did, in any order of the
records. All of 8 phases then got 159, but their largest burst was 120.0 of 120, with no room for the gateways' different estimates of log time. With a margin of 300 ms they get 158 or 159, at a burst of 119.4 at most, and the test has its bound back.
