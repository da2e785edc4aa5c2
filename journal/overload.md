# Overload

## Problem

At 4,000 nodes and 12,500 requests a second over 3 gateways, goodput fell to 76%, half of the
requests timed out, the generator made 356,200 failover attempts, and 12 s did not suffice to
recover. One gateway with 16 nodes on an idle machine showed the first cause: 4,400 rejections a
second raised its process from 0.56 to 0.93 cores, and admitted requests queued for 1.2 s.

## Changes

| Change | Reason |
| --- | --- |
| A 429 or 503 for `POST /v1/requests` is written straight after parsing | It saves aiohttp's task, request, writer and response. |
| A loop iteration starts at most 32 requests | A batch needs many consecutive iterations. |
| Each rejection lowers the interactive backlog limit by 1; it rises by 256 a second | A backlog of 1,024 drains in 12 s at a spare capacity of 83 requests a second. |
| Child and peer timeouts count ticks of the local loop | A stalled loop concluded that the others had failed. |
| Clients count a 429 as a response when they detect silence | A gateway that was shedding could look silent, which hedged all of its calls. |
| The idle limit is 16,384 connections | The generator opens up to 12,000, and the limit was 8,192. |
| The generator bounds its polls for hedge budget | Their cost grew with the number of open requests. |

The last five causes come from reading the code. The changes were measured only together.

## Measurements

One gateway, one signer and 10 nodes on 4 shared cores, plain HTTP, window and batch size 24.
Phases of 3 s offer 500, 5,000 and 500 requests a second. Capacity was about 360 a second, so
even the baseline queued. Each version has one usable run.

| | Before (`e8523e6`) | After (`75395c0`) |
| --- | --- | --- |
| Answers, baseline and overload | 1,091 and 661 (61%) | 1,080 and 864 (80%) |
| Main thread busy, baseline and overload | 44% and 92% | 45% and 79% |
| CPU per rejection, after subtracting the answers' share | 137 µs | 90 µs |
| Last rejection or latency above 1 s, after the overload | 1.9 s | 1.2 s |
| Generator lag p99 during the overload | 3.1 ms | 3.6 ms |

An earlier pair of runs shared its cores with a 4,000-node benchmark and was far over capacity in
every phase. Goodput was 20% before and 56% after. Generator lag p99 was 81 ms before and 2.5 s
after; that lag is unexplained.

## Options not built

- A second HTTP parser in front of aiohttp could disagree with it about where a request ends. The
  chosen design has one parser, but uses private attributes of aiohttp, whose minor version is
  therefore pinned.
- Front processes would take rejections and TLS off the main loop, but need its ledger to admit
  retries of known IDs. They are the next step, because 4,500 rejections a second still take
  about 40% of the loop.
