"""A gateway dies with acknowledged requests, while two survivors cannot reach each other."""

import asyncio
import time
from typing import Final

from venire.cluster.chaos.namespaces import NODES
from venire.cluster.chaos.recorder import Recorder
from venire.cluster.chaos.trial import Trial
from venire.protocol.api import Submission

_REQUEST_COUNT: Final = 60
# The requests are spread over this time, so that several entries bind them.
_SUBMISSION_DURATION_S: Final = 0.6


def run_scenario(trial: Trial) -> None:
    with trial.injector.partition_network(trial.gateways[2:3], trial.gateways[3:]):
        time.sleep(4)
        start_s = trial.clock.measure_offset()
        request_ids = asyncio.run(_orphan_requests(trial))
        trial.add_expectation("takeover", "requests of a killed gateway", start_s, request_ids)
    trial.wait_for_recovery()


async def _orphan_requests(trial: Trial) -> list[str]:
    """Return the IDs that the first gateway acknowledged before its death."""
    client, name = trial.load.client, trial.gateways[0]
    url, *other_urls = client.gateway_urls
    async with Recorder(client, trial.clock, trial.load.directory) as recorder:

        async def submit_request(index: int) -> str | None:
            await asyncio.sleep(_SUBMISSION_DURATION_S * index / _REQUEST_COUNT)
            request_id = f"{recorder.id_prefix}/{index}"
            submission = Submission(request_id, f"{request_id} Either party may terminate.")
            call, _ = await recorder.post_request(url, client.api_key, submission, is_async=True)
            return request_id if call.status == 202 else None

        # Without its nodes, the gateway cannot finish what it acknowledges.
        with trial.injector.partition_network([name], [NODES], is_one_way=True):
            request_ids = await asyncio.gather(*map(submit_request, range(_REQUEST_COUNT)))
            with trial.injector.kill_processes(name):
                await recorder.finish_session(other_urls)
    return list(filter(None, request_ids))
