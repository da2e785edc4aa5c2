# Starting 4,000 node processes

The goal was 4,000 real node processes serving within 45 s, at 8 MiB each. A node that compiles its
own engine holds 93 MiB of anonymous memory, so nodes are forks of one warmed server.

Figures come from `benchmarks/launcher.py` on a 32-core virtual machine that other work kept at a
load average of 100 to 400. Each is one run, so times are rough; memory repeats within 0.2 MiB.

## Start time

| 4,000 nodes, etcd | Create | Spawn | Until all serve | Total |
| --- | --- | --- | --- | --- |
| One process forks all; files are synced one by one | 11.6 s | 74.3 s | 2.0 s | 88 s |
| Children of the server fork 250 each, 8 at a time; 8 threads sync files | 7.6 s | 31.9 s | 1.7 s | 41 s |

A fork costs its parent 8 ms of system time, so a single parent needs 32 s even on an idle machine.

## Memory

Private dirty memory of one node in a pool of 60, idle and after 1,000 bulk requests:

| Done in the parent before forking | Idle | After load | Kept |
| --- | --- | --- | --- |
| Imports, the engine, `gc.freeze` | 9.5 MiB | 11.9 MiB | |
| Plus filling pymalloc's partly used pools | 9.5 | 11.4 | no |
| Plus filling malloc's free chunks | 8.8 | 10.7 | no: needs glibc through ctypes |
| Plus a TLS ClientHello | 7.6 | 9.7 | yes |
| Plus a whole TLS handshake | 7.7 | 9.7 | no |
| Plus a ClientHello, an event loop, signatures and decoders | 6.8 | 9.3 | yes |
| The last row, filled chunks and a 64 KiB mmap threshold | 6.7 | 8.3 | no: each large task would map and fault fresh pages |

The first guess, that children dirty pages by allocating into the holes that LLVM leaves, was mostly
wrong. The largest cost was OpenSSL building its algorithm tables in every child.

At 4,000 nodes, PSS fell from 9.6 to 6.8 MiB when idle, and from 11.0 to 8.3 MiB after 5,000 bulk
requests. The same requests on 300 nodes leave 10.7 MiB, so a busy node misses the goal. The growth
is in the malloc heap; it has not been attributed further.

## Liveness and ports

A process holds a POSIX record lock on its PID file. Comparing a PID with its start time would need
a separate zombie check and a separate lock against two concurrent starts. `flock` is inherited by
a gateway's children, which would keep a killed gateway alive. A record lock has neither problem,
and survives the exec into etcd.

The fork server holds the first port of a 128-port block. A registry of blocks on disk would also
protect a cluster that is entirely down, but would need cleaning and sharing between users.
