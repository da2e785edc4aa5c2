"""Sends every checker the texts, from which it recomputes the segments before its own.

    python -m benchmarks.wide_area --variant experiments.scale_out.checkers_from_texts \\
        -- venire bench

The comparison is in journal/caches.md.
"""

import sys

from msgspec.structs import replace

if "gateway" in sys.orig_argv:
    from venire.gateway.executor.batch import Batch

    def build_task_from_texts(batch, commit, segments, build_task=Batch._build_check_task):
        texts = build_task(batch, commit, range(1)).inputs
        return replace(build_task(batch, commit, segments), inputs=texts, input_segment_index=0)

    Batch._build_check_task = build_task_from_texts
