"""Copies each blob whole to a few caches, all of which a checker asks at once.

    RACING_CACHE_COUNT=2 python -m benchmarks.wide_area \\
        --variant experiments.scale_out.racing_caches -- venire bench --caches 400

The comparison with erasure coding is in journal/caches.md.
"""

import os
import sys

if "gateway" in sys.orig_argv:
    from venire.gateway.delivery import sender

    sender.count_stripes = lambda size_bytes: int(os.environ.get("RACING_CACHE_COUNT", "3"))
    sender.count_data_stripes = lambda stripe_count: 1
