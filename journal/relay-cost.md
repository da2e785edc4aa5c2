# The CPU time of a gateway's data path

## Problem

At 30,000 a minute a batch costs the relays 25 CPU ms and the verifiers 22. With full batches, a gateway's loop takes 0.6 cores per 50,000 a minute.
Which part of that is removable?

All figures are from three Ice Lake cores whose neighbors were busy, so repeats differ by 10 to 20%.

## Where it goes

`perf` ran on a gateway with 200 nodes and batches of 10, and `py-spy` on its loop with batches of 91.

| Process | Per batch | Largest parts | Least |
| --- | --- | --- | --- |
| Relays | 35 ms, or 210 µs per task and vote | Interpreter 39%, Linux 28%, OpenSSL 13%, uvloop 9%, libc 8% | The 41% in Linux and OpenSSL: a task is one write, and a vote one read |
| Verifiers | 25 ms | blst 85%: 2.8 ms per committee, and about 5.6 ms for the six workers | About 11 ms, with one final exponentiation for all twelve signatures |
| Loop | 69 ms at 91 requests | The 3 ms timer 18%, rounds and answers 15%, claims 9%, sending tasks 7%, admission 6%, votes 5% | |

The loop's profile is flat. Hashing the activations is 5.5% of it, and encoding and copying tasks 5%.

A committee's check, warm, in µs: adding 35 votes 109, adding their keys 135, the subgroup check 107, hashing to the curve 107, two Miller loops of 518, and the
final exponentiation 683.

## Options

| Option | Result |
| --- | --- |
| After a vote, a relay blocks for up to 2 ms on the gateway's socket alone, so that further votes share a wakeup | **No gain.** `benchmarks.relay --nodes 200 --rate 800`, three alternated runs: 114, 139, 142 µs per vote before, and 127, 147, 132 after. The gateway woke 0.16 instead of 0.22 times per vote, and a vote's p50 rose from 6 to 8.5 ms. It is `relay_polling` in experiments/archive. |
| One job for a batch's six committees, on paper | 9 ms instead of 17, with the random weights that keep each aggregate valid alone. The last quorum then waits 9 ms instead of 2.8. Five together and the last alone take 10.6 ms. That is 2.5% of the operator's time per batch, so it was not built. Rules version 4 keeps only the aggregates' sum, which needs no weights: 6.5 ms. |
| No check at the gateway, since every signer repeats it, on paper | Saves 17 ms and the verify stage. One invalid vote then costs five signers' pairings and a round, and the gateway needs both paths. Not built. |

Wrong guess: that wakeups dominate a relay. My first comparison, on whole clusters, showed 12% less per batch, but those runs had smaller batches.

## A worker's task first

A full batch's six committees take a relay about 60 ms to encrypt and send, and it did that without a pause. Another batch's next worker waited behind it, and so did the previous worker's claim, up to six times a batch.
A relay now queues frames per link, writes 512 KiB per iteration of its loop, and writes a worker's task at once. An `Echo` keeps its turn, so it still measures the queue that a checker's task sees.

| | In order | Worker first |
| --- | --- | --- |
| A worker's claim, in ms, when its task of 256 follows one for 219 checkers by 2 ms; 12 times each | 56 to 85 | 8 to 22 |
| 200 nodes on 8 cores with batches of 37, one run each: the execute stage, ms; the relay's CPU ms per answer | 54; 0.54 | 54; 0.57 |

So it helps only when large batches overlap. In the first row the worker had priority on its core. On a machine that all nodes share, it waits in Linux's queue instead.

With batches of 239 a relay takes about 0.5 ms per answer: Linux 32%, OpenSSL 29%, the interpreter 21% and copies 11%. OpenSSL 3.0 has no VAES code, and Python cannot choose TLS 1.3's cipher.
Wrong guess: that one relay of three took all connections. That run had 8 cores, and so only one relay. With two or three, they get equal shares.
