# One segment in memory

## Problem

Every node held a whole model twice: the file's bytes, and the kernel's copy of them, which was int16
without VNNI. Importing BERT-base (110 MB) took 1.7 GB. A model could not exceed the smallest
volunteer's memory, which is the reason to have segments.

Model IDs had to stay, and an ID covers one hash of all weights, so the manifest could not gain a hash
per segment. The kernel's layout also depends on the CPU, so it cannot be the distributed format.

All times are from a Zen 5 virtual machine with a load average of 30 to 100.

## Choices

| Question | Choice | Rejected, by reasoning unless a number is given |
| --- | --- | --- |
| Where the packed segments live | Files without a name, rebuilt at each start | Named files, which need a format version, an index and invalidation when the CPU or release changes. Packing 640 MB takes 3 s, and the known-answer check that each start runs anyway takes 5 s |
| Loading and releasing | One permanent mapping, and `MADV_DONTNEED` | Reading into private memory, which is immune to the disk but copies, and shares nothing between the nodes of a machine |
| Checksum | XXH3, 10 ms per 102 MB including the page faults | SHA-256, which at 2 GB/s is slower than this disk. A node's own disk is faulty, not hostile |
| When to verify | On loading; again after a task if the file changed or the process had a major fault | After every task, which would double a short one. Only on loading, which misses a page that the kernel evicted and read again |
| The gap between hashing a file and packing it | A checksum per tensor, taken during the hashing | Nothing: the reference would read the same damaged bytes, and pass the known-answer check |
| Mixers | Always resident, in huge pages | Mapping 0.3 MB segments, which would put system calls into a 15 µs task |
| Repair of a corrupt model file | Download it again | A stored checksum per chunk, which is one more format for a rare event |

One gap remains: a page that is evicted, then read wrongly by another process that maps the same file.
Only the forked nodes of a local cluster share files.

## Peak memory above idle

The bound is 160 MB, on 60 nodes.

| Version | Forked nodes | Separate node |
| --- | --- | --- |
| The word table (31 MB) mapped with segment 0 | 170 MB | 145 MB |
| **Its rows read singly, with a checksum each** | 135 MB | 104 MB |
| The same, with one worker per segment | 142 MB | 120 MB |
| The same, with only AVX2 | 138 MB | 103 MB |

The wrong guess was that a mapped table costs only the rows that are used. The checksum touches every
page. A forked node's figure is higher because it has not yet touched the libraries' pages when idle.

Without VNNI a segment was a third of the model. The kernel now widens int8 weights as it loads them.
For MiniLM on AVX2, three pairs of processes that shared a core took 16.4, 17.3 and 17.6 ms per clause
before, and 16.0, 17.2 and 17.6 after. A tile of 6 rows instead of 4 took 16.3, 17.8 and 17.8.

## Cold tasks

The median ratio of a task from the disk to reading plus a resident task was 0.96 to 1.09 in three runs
of three lengths, one with only AVX2. Read-ahead overlaps the checksum with the disk. Single pairs ranged up to 4.0, since
the disk and the cores were shared. This disk reads 2.5 GB/s; a slower one brings the ratio nearer to 1.

## Costs

- The shipped model's code path is unchanged. In three alternating runs a segment at batch 8 took 15.0,
  14.8 and 16.4 µs per request, against 15.4, 15.8 and 16.5 at 0541fcb.
- MiniLM is slower: 3% in the quietest pair of runs while its word table was still mapped, and 9% to
  22% in four pairs of the final code under load. Copying the
  segments to anonymous huge pages recovered about 10% in one series and nothing in two others. Padding the
  files to 2 MiB with `MADV_HUGEPAGE` gave huge mappings and no gain beyond the noise.
- A model of 7.99 GiB (678 layers) was built, saved, hashed and packed within 5 MB of the process's
  initial memory, in 36, 31, 9 and 42 s. Its known-answer check took 268 s, and 1.45 GB for one segment.
  A node repeats the last three steps at each start. That model was not sent through a network.

## Import

Calibration now runs all texts through one block, quantizes it and writes it. The tokenizer's tables are
extracted 16,384 code points at a time. The files are identical, byte for byte.

| Model | Peak before | Peak after |
| --- | --- | --- |
| MiniLM-L6 | 766 MB | 286 MB |
| DistilBERT | 1,227 MB | 349 MB |
| BERT-base | 1,724 MB | 350 MB |

## The last figures for mapped files

The manual had these until nodes copied a segment into private memory instead, which adds about 9 ms from the page cache for 102 MB, and one copy per node.
Sixty nodes with a limit of 200 MB, 12 of them dishonest, certified all 30 answers of the model of 640 MB. They peaked 142 MB above an idle 203 MB, and a gateway at 119 MB.

| Tokens; median ms of a segment over 30 runs | Reading it | Resident | From the page cache | From the disk |
| --- | --- | --- | --- | --- |
| 8 | 40 | 8 | 18 | 50 |
| 75 | 35 | 37 | 47 | 77 |
| 512 | 42 | 216 | 227 | 263 |
