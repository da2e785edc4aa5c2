# The disk could change verified weights

Admitted in [segment-residency.md](../segment-residency.md). A weight page that was evicted and read
again wrongly could make an honest node sign a wrong output, and an unreadable one ended it with
`SIGBUS`.

**Cause.** The kernel computed on a mapped file, so the checksum and the task could see different
bytes.

**Fix.** A segment is read into anonymous memory and verified there. A read error is a
`CorruptSegmentError`. The count of page faults and the second checksum are gone.

**Tests.** `test_disk_cannot_change_a_verified_segment` and
`test_unreadable_segment_gives_no_output` in `tests/model/test_segments.py`.

**Cost.** Loading 102 MB from the page cache took 15 ms instead of 6 (median of 9), and 83 ms
without huge pages. A resident segment costs nothing more. The forked nodes of a local cluster share
the segments that their parent loaded, but with a memory limit each has its own copy.
