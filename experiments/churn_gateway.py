"""A production gateway that also records the committees that it would draw from its own view."""

import heapq
import json
import sys
from hashlib import sha256
from itertools import islice
from pathlib import Path
from unittest.mock import patch

from venire.config import load_config
from venire.gateway.config import GatewayConfig
from venire.gateway.driver import Driver
from venire.gateway_launcher import run_gateway
from venire.protocol.committee import rank_committee

COMMITTEE_SIZE = 27
RECORD_FILE_NAME = "committees.jsonl"


def draw_by_shuffle(keys, randomness, commitment):
    ranking = rank_committee(
        randomness=randomness, commitment=commitment, segment_index=0, roster_size=len(keys)
    )
    return [keys[index] for index in islice(ranking, COMMITTEE_SIZE)]


def draw_by_rendezvous(keys, randomness, commitment):
    """The naive design's best case: a node in only one view matters only if it is drawn."""
    return heapq.nsmallest(
        COMMITTEE_SIZE, keys, key=lambda key: sha256(randomness + commitment + key).digest()
    )


class RecordingDriver(Driver):
    def handle_round(self, summary):
        super().handle_round(summary)
        links = self._registrar.links
        for commitment in summary.commitments:
            seed = summary.signed_header.signature, commitment
            own_view = sorted(key for key, link in links.items() if link.model_ids)
            committees = {
                "own view, shuffled": draw_by_shuffle(own_view, *seed),
                "own view, rendezvous hashing": draw_by_rendezvous(own_view, *seed),
                "pinned roster": draw_by_shuffle(summary.epoch.roster, *seed),
            }
            hashes = {
                name: sha256(b"".join(sorted(keys))).hexdigest()
                for name, keys in committees.items()
            }
            with (config.data_directory / RECORD_FILE_NAME).open("a") as file:
                file.write(json.dumps([commitment.hex(), hashes]) + "\n")


if __name__ == "__main__":
    config = load_config(GatewayConfig, Path(sys.argv[1]))
    with (
        patch("venire.gateway.gateway.Driver", RecordingDriver),
        # The archive then also sends the rounds with the other gateways' commits.
        patch("venire.archive.feed_connection._IDLE_INTERVAL_MS", 0),
    ):
        run_gateway(config)
