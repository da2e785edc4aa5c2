# Recovery at the peak

## Problem

Three failures had not been run against the scheduler of [whole-pool](whole-pool.md): a rolling restart of the gateways, a mass failure, and the loss of all caches.

## Method

One 32-core EPYC machine ran 4,000 nodes, 3 gateways, 5 signers and etcd with TLS, at span 1. A fifth of the nodes followed `mixed` from the start, and 5% were paused.
The Python client, with its retries, offered 30,000 clauses a minute in an open loop, and did not verify the certificates. Latency counts from the scheduled time.

- **Rolling restart:** each gateway in turn is stopped, started, and awaited until `/readyz` succeeds.
- **Mass failure:** a third of the nodes, a gateway, two signers and the log's leader are killed, and restarted after 10 s. That repeats every 27 s. Killing 1,333 processes itself takes 1.1 to 1.5 s and most cores.
- **Lost caches:** under `benchmarks.wide_area`, a firewall rule drops all packets between nodes.

Each figure is one run. "Simulated" is `python -m benchmarks.executor mass-failure --strategy NAME`.

## A rolling restart

At 36260ad, 4% of the requests were not certified, and the others had a p99 of up to 20 s. Each gateway was ready with 1,200 nodes, about 5 s after its start, and the rest took 8 s more.
Meanwhile its committees had 88 members instead of 38, and its checks slowed the pool that the other two shared. The next gateway was already stopping.

A gateway now leaves requests to a serving peer until 90% of the roster has connected, or the count stops growing. That ends once and for all, or two that start together would wait for each other in turn.
Comparing with the peers' counts would be more exact, but one peer could then keep a gateway from serving.

**Afterward every request was certified, with a p99 of 1.32 s** and 1.7 s in the worst second shown. Each gateway was ready after 11 to 13 s, with about 3,500 nodes. That run, like the other later ones below, also had the changes
to the extensions and the window, and another machine, whose model kernel was about half as fast. A gateway accepts about 350 nodes a second, probably limited by its relays' key exchanges.

## A mass failure

At 36260ad the network collapsed: 840, 6,200 and 7,500 answers a minute in the 10 s after three kills. Checks took 3 to 7 s **while up to 26 cores were idle**.

The simulator's `crashes` case had a p99 of 340 ms with `mixed`, because it lacked the log's failover. With a stall of 1.5 s and cores a third slower it collapsed too, even under `withhold`. A trace of each batch showed this chain:

1. During the stall, each gateway starts about nine batches, which all draw when it ends.
2. That burst raises a draw's median from 15 to 600 ms. The late messages raise `timeout_factor` to 3.3, and the missing ones the back-off. Timeouts reach their limit of 3 s.
3. The burst is over after a second, but a dead or lying member is awaited for those 3 s, and so is one in each extension.
4. The window reads that as load, and shrinks to one batch of 13 at a time.

Below three fifths of the roster, every backed-off node is also readmitted at once, so the liars are in every committee.

| Simulated: certified; p99 ms | `mixed` | `postpone` | `withhold` |
| --- | --- | --- | --- |
| Before | 79%; 6,325 | 34%; 7,495 | 87%; 5,167 |
| Members that missed two tasks are asked, but not counted on | 50%; 8,029 | 37%; 6,363 | 87%; 6,382 |
| **That, and an extension once the votes have ceased** | 100%; 2,786 | 100%; 3,706 | 100%; 4,669 |
| That, with the window that starts no batch during a stall | 100%; 2,877 | 100%; 5,932 | 100%; 2,407 |

Wrong guess: that the readmitted liars were the cause. The second row shows no gain, since nobody has a record in the first seconds. Removed from the last row, it changes little for `mixed` and `postpone`.
It stays because of `decline`: 100 members asked instead of 125, and a p99 of 0.6 s instead of 3.1 in the last seconds.

The new rule uses the slowest vote instead of the median. A queue that is still draining keeps producing votes, so a gap shows that it has ended. With n votes, a gap of 4/√n of the time so far is unlikely by chance.
It only extends the committee. The member stays awaited, so its penalty is as before, and a liar that votes early causes at most one extension per round. Two details mattered:

- A replaced member must count toward the failure rate at once. Otherwise the rate fell to 0, and a committee under `postpone` needed up to 14 rounds.
- An extension of one member has no votes to compare with, so the draw's own tail bounds it.

Without a failure it costs nothing. Simulated p99 and members asked, before and after: the peak with `mixed` 264 and 214 ms at 39.3; the emulated pool on 1,000 nodes 1,208 and 1,206 ms at 41.8 and 41.9;
three sites 626 and 562 ms; `minilm-turn` 1,269 and 957 ms.

**Real processes still miss the targets** of 1.5 s and a p99 of 3 s:

| The 10 s after kills 1, 2 and 3 | Before | After |
| --- | --- | --- |
| Answers a minute | 840; 6,180; 7,476 | 4,284; 23,129; 24,720 |
| Requests never certified, of about 5,000 | 3,058; 3,788; 3,193 | 1,520; 1,035; 938 |
| The same in the 17 s after each restart, of about 8,500 | 3,806; 6,026; 1,394 | 1,775; 943; 618 |
| Until a request sent after the kill is certified, s | 4.8; 4.7; 3.7 | 7.7; 3.3; 4.1 |

The later crashes are no worse than the first, but the network never drains its queue between them. Checks still take 2 s with 8 to 18 cores idle, and I did not find why. The simulator lacks three things that this run has: forging
workers, whose batches commit again; the clients' 100,000 retries on the same cores; and the verifiers' queues, which reached 2.6 s after the first kill. At the smallest eligible set, reports are ignored, so a gateway may have to find
each invalid signer again. Real `delay` nodes also vote up to 450 ms late, which lengthens the tail that the new rule waits for. Both are guesses. The next step is this run with `withhold`, and a trace of each round of extensions.

## Lost caches

With 200 caches and 2,000 nodes, goodput fell to 540 a minute, and the uplink of 400 Mbit/s carried 30. That run was already overloaded before the loss, but the cause is plain: 20 s later, nearly every task still went
to the caches first and then fell back. A failed blob suspends its six caches, so the next blob and each extension chose six others, and every check took 2 to 3 s. That closed the window, which slowed the search further.

A circuit breaker now sends everything directly after four of six consecutive blobs have failed. It probes with one committee, and closes only on a majority of votes from members that did not ask the gateway, which
the dishonest cannot supply. Probing with all traffic would close the window again each time.

**Its first version did not help.** On 1,000 nodes, 100 caches and 160 Mbit/s, both versions certified about 1,000 a minute or less after the loss. Both runs were again behind before it, with 12,000 a minute offered, so their windows were full.
Tasks kept going to the caches. The likely cause was in the breaker: it numbered blobs as they were published, which interleaves concurrent batches, and it looked only at the latest four failures, which arrive out of order. It now numbers them as their
checkers get them, and keeps 64 failures. In that run the new executor also asked 61 members before the loss, against 43, so neither of its two new rules applies to members that fetch from caches any more.

The corrected breaker ran only on a small network below its uplink's limit: 80 nodes, of which 60 are caches, and 180 requests a minute on three busy cores, one run each. From the third second on, only the probes
used the caches. Both versions certified everything.

| Seconds: p50; p99 | Before the loss | The first 10 s | The next 12 s |
| --- | --- | --- | --- |
| 36260ad | 1.2; 2.4 | 3.7; 6.2 | 4.0; 6.8 |
| **With the breaker** | 1.0; 3.3 | 2.1; 3.0 | 1.9; 3.7 |

At the peak, the breaker cannot be enough. A full window falls back at once, which is seconds of the uplink on a thousand TCP connections that lose packets. A third of the members were then suspected. The gateway must pace
its direct sends by the replies, as `uplink_window` in experiments/archive does.

## New lies

| Simulated: mean check ms; p99 ms | The peak | The emulated pool on 1,000 nodes |
| --- | --- | --- |
| `mixed` | 24; 214 | 386; 1,226 |
| `feign-busy`: declines with a backlog that explains it | 21; 197 | 452; 1,186 |
| **`feign-queue`**: promises 1 to 8 times the usual time, states no backlog and a fast machine, and keeps its word | 84; 284 | 521; 1,852 |

`feign-queue` is never sanctioned or excluded, because only lateness beyond a stated time counts as slowness. Its delay is bounded, but it lasts. It is in `venire.cluster.dishonest`, and not in `mixed`, whose composition the fault tests' seeds depend on.

The simulated cluster's tasks took no time, so no node there had ever acknowledged one. With slow nodes and lost frames, the first run found that a batch retained its texts for up to 75 s: losses had inflated the time to live, and a skipped liar
was held to a promise of that length. A promise that ends over 6 s and one task later is now ignored.

## The trace of a mass failure

Every batch of one gateway was traced through a crash: 4,000 nodes under `mixed` at 30,000 a minute, on 16 cores, at 8de3c08d. Answers resumed after 4.0 s. It showed why checks took 2 s beside idle cores:

1. **The crash itself occupies the machine.** A killed process closes its sockets only after it has freed its memory. The connections closed between 0.5 and 2.3 s after the kill, and no round was signed for 1.9 s. Other machines' crashes cost the survivors nothing.
2. **A closed connection did not reach the running batches.** One batch waited 8.4 s for dead workers, whose timeouts had grown fourfold twice from an estimate that the crash had inflated. Three such batches kept all others from starting for 3.5 s.
3. A check that was drawn from the old eligible set asked 150 members, where a new commit needs 60.
4. A stated time counted as "about due" up to 1.5 times the slowest vote ahead. After a burst that is over a second, while an extension took 10 ms. `acknowledge-only` hit that interval in most batches.
5. Waiting counts as load, load removes the redundancy, and then each extension needs another.

Both earlier guesses were minor: the searches for invalid signatures ended after a few batches, and `delay` accounted for 0.14 of about 6 missing votes per committee.

`python -m benchmarks.executor late-crash` is fitted to that trace, with a stall of 1.1 s. Each row adds to the one before. The seeds differ by as much as most rows do.

| Simulated | p99 of the worst 5 s, ms, by seed | Mean execution; check, ms |
| --- | --- | --- |
| Before | 2,596; 2,416 | 114 to 123; 121 to 125 |
| Disconnected members are replaced at once, and a commit from before the crash is abandoned | 2,216; 2,815 | 89 to 90; 118 to 122 |
| Late promises exclude, a shorter interval is due, and replaced members do not lengthen the tail | 1,815; 2,146; 2,927 | 81 to 93; 96 to 122 |
| An extension has its full redundancy | 1,886; 3,104 | 96 to 99; 105 to 130 |
| A decline counts as two misses, and two workers replace two | 2,033; 2,606 | 88 to 97; 101 to 118 |
| **Every batch that started before the crash is abandoned, so that they merge** | 1,966; 1,886 | 58; 79 to 81 |
| Not kept: the fifth row, with the eligible set's floor at half of the roster | 2,384; 2,836 | 80 to 89; 90 to 95 |

The fourth and fifth rows show no gain beyond that noise. The lower floor saves 5 tasks per committee but no time, so the floor stays.

Real processes ran on one 32-core EPYC machine, three alternated times, as in `python -m benchmarks.mass_failure`. Each run had a crash with `--defer-exits`, and 26 s later one without.
The new version had the first five rows. The p99 covers 1 s before the crash to 10 s after it.

| | 8de3c08d | New |
| --- | --- | --- |
| Deferred exits: resumes after, s | 1.02; 0.90; 0.99 | 0.67; 0.74; 0.95 |
| p99, s | Rejected (3%); 2.00; 1.15 | 0.64; 0.98; 0.96 |
| SIGKILL: resumes after, s | 2.48; 2.30; 1.73 | 1.71; 1.87; 1.39 |
| p99, s | Rejected (9%); 4.41; 2.94 | 3.13; 3.08; 2.76 |
| While 1,333 nodes start on the same cores in 10 s: p99, s | Rejected; 3.96; 3.68 | 3.29; 1.99; 1.74 |

A host disturbed the first old run. Starting all killed nodes at once starves the others completely, for 16 s on 16 cores, because a node lowers its priority only once it has started. That probably explains the failures after each restart in the first table of this entry.

`mass-failure`, `mass-withholding` and `failing-caches` had no violation on 8 cores, and the first resumed after 0.32 s.

Ten crashes in a row ran only in the simulator, on 1,000 nodes at 15,000 a minute without a stall. The p99 of their 5 s was 1,020 ms for the first, 878 for the tenth, and at most 1,063.

**These rules have a cost under a heavy overload.** `heavy --nodes 1000 --rate 15000 --duration 12` is bistable: its checks last as long as a task lives. By seed, it certified 9,910, 7,535 and 7,890 a minute before, and 6,460, 8,155 and 6,160 with them.
They now apply only while at most two fifths of a committee acknowledge, which gave 9,330, 6,430 and 6,190, and 9,330, 6,375 and 8,785 once one late promise counted only once. The window and the workers had changed too, and I did not separate those. On 500 nodes all variants were within 4,070 and 4,480.

## Feigned queues

A vote cannot disprove a stated queue, so the lie gets a price instead: the member counts as backlogged for 100 times its excess, and the gateways' load reports spread that. `postpone` had never been excluded on short tasks either.

| Simulated | Before | After |
| --- | --- | --- |
| `cluster --rate 500000`, `feign-queue`: mean check; p99 per 5 s, ms | 351; 1,912, 1,786 | 125; 1,456, 860, 709 |
| The same, `postpone` | 158; 1,766, 1,107 | 99; 1,324, 777, 639 |
| From idle to 30,000 a minute, `feign-queue`: mean check; p99 | 99; 326 | 52; 286 |

Under `withhold` the first case has 93 ms, and 1,042 and 746. From idle, the other ten strategies had a p99 of 195 to 291 ms in their worst 5 s before this change.

Beside a gateway that asks for twice each node's time, a heavy pool at a quarter of its limit certifies everything, with a p99 of 1.8 s and 53 members asked.

The first version allowed for 4 tasks of the draw's own size. A small batch on a busy heavy pool then excluded honest members, which took the places of the slow ones above the floor: a p99 of 5,568 ms instead of 1,415. The allowance now follows the
longest recent task. So a feigned queue of up to 8 heavy tasks is still free, and costs that pool a p99 of 2.1 s instead of 1.5.

On 256 saturated cores, a version without the limit of two fifths probably excluded honest members at random: about 700 were left out. Under congestion only repeated lateness now counts. On 11 saturated
simulated machines, a quorum then has 38.2 signers, against 37.6 without the rule. `feign-queue` takes longer to find: a p99 of 1,900 and then 857 ms in the first case.

## Colluding workers

A worker's timeout follows from earlier claims, and both workers were chosen for speed. Colluders with the fastest machines therefore become both, and can then claim just before each timeout, which raises the next one without limit.
The simulator's `capture-workers` does that. No real strategy does, because no node is faster than the others on one machine.

| Second worker, simulated on 1,000 nodes | Shipped model: certified; p99 ms | Heavy model | Three sites |
| --- | --- | --- | --- |
| The first voter, as before | 54%; 8,065 | 46%; 8,169 | p99 624 ms |
| A random one of the faster half | All; 184 | 99%; 6,041 | Fails `test_distant_nodes_are_not_late` |
| A random signer | All; 183 | All; 2,570 | Fails it too |
| That, or a far nearer signer | | All; 2,570 | 658; fails it too |
| **A random signer, and near first voters join the first workers** | All; 186 | All; 2,540 | 617 |

Any preference for the second worker can be won by the dishonest, and a bound from the votes' times would misjudge a worker that uploads large activations. Without an attack, a heavy batch executes in 214 ms instead of 187.
So the second worker stays, although dropping it would save 1 task in 42: it is what bounds a first worker with a good record.

## Repeating the batches after the loss of the caches

When the circuit breaker opens, the gateway now cancels its running batches, and starts again with the initial window. One run each under `benchmarks.wide_area`, on 8 cores, with 300 nodes, 40 caches, one gateway,
3,000 requests a minute and 40 Mbit/s, which carry about 19 answers a second directly:

| | 8de3c08d | New |
| --- | --- | --- |
| The longest time without an answer, s | 7.5 | 3.5 |
| Answers a second in the 19 s after the loss | 3.8 | 10 |

**That misses 2 s and 80%.** The breaker opened after 0.9 s. One batch of 17 is 4.5 MB, and the link's buffer holds 1 MB, so its checks took 2.4 s with retransmissions, and the window then stayed too small to fill the link.
At 400 Mbit/s a batch is a tenth of that share, but this was not measured. What stands in the way is that direct sends are not paced.

A task also went directly if its caches had a queue of over 300 ms. That [collapsed three real sites](three-sites.md), and is deleted.

## A stall and a rolling restart on Zen 5

One run each on 12 cores, with 1,200 nodes at span 6 under `mixed`, and the Python client without verification.

- **Rolling restart** at 30,000 a minute: all 13,985 requests were certified, with a p99 of 1.13 s. Each gateway was ready after 7 s, with 96% of the nodes.
- **An 8 s stall of the signers** at 24,000 a minute, beside a second tenant and a slow log leader: every later request was certified. The p99 was under 1 s from 9 s after the stall, apart from one second at 1.01 s.
  At the best rate seen, the backlog needs 4 s. The first 5 s certified only 340 a second, while the clients' 3,300 waiting requests retried at all gateways, up to 7,700 times a second.
  With [separate batches](shared-pool.md#separate-batches-for-a-large-backlog) and the earlier 429, a second run also took 9 s, and the other tenant's p50 was normal after 4 s. The target is about 7 s. Two or three cores
  idled meanwhile, so the waits after 8,184 further 429s are the next suspect.
  On 8 cores that load alone saturates the machine, and it did not recover in 35 s.

Two further options gained nothing in the simulator. Not counting on the members of reports that the eligible set's floor ignores left the p99 of `late-crash` at 1,722 ms.
Choosing the first worker by its time to a first message shortened the execution of `cluster` from 86 to 84 ms.

**Open:** in a run with random faults on 4,000 nodes, a restarted gateway's first batches took 5 to 8 s, just as a seventh of the nodes and a log member were killed. One batch is a new gateway's whole window, so it certified almost nothing for 10 s.
The simulator does not reproduce that.

## A lagging source

At 1,550,000 a minute one archive fell behind, and its light gateways waited for seconds. An archive now states when its latest round is 0.5 s old, and a gateway leaves it after 0.6 s if another does not.
Comparing the sources' round numbers would let a hostile one attract every gateway. Only a test covers this too.

## Ten crashes in a row

At 2169633 on 32 Zen 5 cores, all 144,934 answers were certified and checked, and they resumed after 2.5, 2.3, 2.7, 2.6, 2.6, 2.5, 2.8, 2.5, 2.6, 2.5 s. The benchmark first printed 0.2 s for the last nine: the crashes that it looked at began 3 to 5 s after their
scheduled times, from which it counted. It now reports the longest stall of each window.
