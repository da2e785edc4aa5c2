"""The erasure of a text that was refused, and submitted again under derived IDs."""

import signal

import pytest

from tests.system.helpers import DEADLINE_MS, open_client
from venire.client.errors import PrunedError

TEXT = "Ohio law governs."


def test_client_erases_the_copies_of_a_resubmitted_text_and_nothing_else(start_cluster):
    cluster, node_names = start_cluster(4), [f"node-{index}" for index in range(4)]
    # Each chain has two refusals, an answer, and a request that is no resubmission.
    chains = [[name + "~retry" * count for count in range(4)] for name in "abc"]
    with open_client(cluster.config_path) as client:
        cluster.stop(*node_names, signal_number=signal.SIGKILL)
        for request_id in ["other", *(item for chain in chains for item in chain[:2])]:
            assert client.infer(TEXT, request_id=request_id, deadline_ms=100).status == "refused"
        cluster.start(*node_names)
        for request_id in (item for chain in chains for item in chain[2:]):
            reply = client.infer(TEXT, request_id=request_id, deadline_ms=DEADLINE_MS)
            assert reply.status == "certified"
        client.infer("Another text.", request_id="other~retry", deadline_ms=DEADLINE_MS)

        for index, (*copy_ids, kept_id) in enumerate(chains):
            client.erase_request(copy_ids[index])
            for request_id in copy_ids:
                with pytest.raises(PrunedError):
                    client.get_reply(request_id)
            assert client.get_reply(kept_id).text == TEXT
        client.erase_request("other")
        assert client.get_reply("other~retry").text == "Another text."
