"""Counts the rounds that an exported log of rules version 4 has saved by deferring entries.

python -m experiments.shared_rounds LOG_DIRECTORY
"""

import sys
from pathlib import Path

from venire.client.public_log import iterate_rounds
from venire.protocol import entries

REQUESTING_TYPES = (entries.Commit, entries.Settle, entries.RedactedSettle, entries.Sync)


def main(log_directory):
    round_count = saved_count = 0
    for public_round in iterate_rounds(log_directory):
        requests = [
            logged
            for logged in public_round.entries
            if logged.is_valid and isinstance(logged.entry, REQUESTING_TYPES)
        ]
        round_count += 1
        saved_count += sum(logged.is_deferred for logged in requests[:-1])
    print(f"{round_count} rounds, {saved_count} saved")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
