"""Scheduling parameters. None of them affects what a certificate proves."""

from typing import Annotated

from msgspec import Meta, Struct

from venire.protocol.limits import MAX_BATCH_SIZE


class SchedulingConfig(Struct, frozen=True, kw_only=True):
    # For all gateways together. A batch costs about 230 signatures and node wake-ups whatever
    # its size, so a higher rate trades CPU for a shorter wait in the queue.
    batches_per_second: Annotated[float, Meta(gt=0)] = 27.0
    # The rate to which batches for distant nodes may rise in order to stay at this size, whose
    # compressed activations fit TCP's initial window of 10 packets.
    max_distant_batches_per_second: Annotated[float, Meta(gt=0)] = 80.0
    distant_batch_size: Annotated[int, Meta(ge=1, le=MAX_BATCH_SIZE)] = 11
    max_batch_size: Annotated[int, Meta(ge=1, le=MAX_BATCH_SIZE)] = 128
    # With this many batches in flight only full ones start, so batches grow when nodes slow down.
    max_partial_batch_count: Annotated[int, Meta(ge=1)] = 2
    # Requests in flight per lane. The working limit shrinks while tasks queue at the nodes.
    max_window_size: Annotated[int, Meta(ge=16)] = 512
    # Workers that must agree on a segment before its commit.
    worker_count: Annotated[int, Meta(ge=1, le=3)] = 2
    # Further workers asked at once if they are distant, so that a lost packet delays no stage.
    distant_spare_worker_count: Annotated[int, Meta(ge=0, le=8)] = 2
    # Distant workers of all segments start together, from the texts. That saves five round trips,
    # and each of them repeats the earlier segments.
    has_parallel_distant_workers: bool = True
    # Bounds on the unexpected failures that a committee's first prefix tolerates.
    min_spare_count: Annotated[int, Meta(ge=0)] = 1
    max_spare_count: Annotated[int, Meta(ge=0)] = 5
    # Nodes are reported after this time if a fifth of the pool goes silent together, and
    # proportionally sooner for a larger share. A lower value also suspends more paused nodes.
    outage_timeout_ms: Annotated[int, Meta(ge=0)] = 7_000
