"""Names the replicas whose disks will soon be full."""

from collections.abc import Mapping
from typing import Final

_DAY_S: Final = 86_400
# The alert rules have the same period.
_WARNING_PERIOD_S: Final = 14 * _DAY_S


def describe_filling_disks(durations_s: Mapping[str, int]) -> list[str]:
    return [
        f"{name}: the disk will be full within {duration_s // _DAY_S + 1} "
        f"day{'s' * (duration_s >= _DAY_S)}, and the process then stops; enlarge it, or delete "
        "answers with `venire admin policy prune`"
        for name, duration_s in sorted(durations_s.items())
        if duration_s < _WARNING_PERIOD_S
    ]
