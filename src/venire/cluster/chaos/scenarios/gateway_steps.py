"""Kills a gateway after each step of a request that is submitted once, and only to it."""

import asyncio
import sys
from typing import Final

from venire.cluster.chaos import crashing_gateway
from venire.cluster.chaos.injector import VENIRE_COMMAND
from venire.cluster.chaos.recorder import Recorder
from venire.cluster.chaos.trial import Trial
from venire.protocol.api import Submission
from venire.protocol.limits import DEFAULT_DEADLINE_MS

_EXIT_DELAY_S: Final = 0.5


def run_scenario(trial: Trial) -> None:
    name = trial.gateways[0]
    for step in crashing_gateway.STEPS:
        _restart_gateway(trial, (sys.executable, "-m", crashing_gateway.__name__, step))
        start_s = trial.clock.measure_offset()
        request_id, end_s = asyncio.run(_submit_request(trial))
        message = crashing_gateway.format_crash_message(step)
        if message not in trial.cluster.layout.get_log_path(name).read_text():
            trial.timeline.failures.append(f"{name} was not {message}")
        description = f"{message}, read elsewhere after {end_s - start_s:.2f} s"
        trial.add_expectation("takeover", description, start_s, [request_id])
    _restart_gateway(trial, VENIRE_COMMAND)


def _restart_gateway(trial: Trial, command: tuple[str, ...]) -> None:
    with trial.injector.kill_processes(trial.gateways[0]):
        trial.injector.set_command(trial.gateways[0], command)
    trial.wait_until_ready()


async def _submit_request(trial: Trial) -> tuple[str, float]:
    """Return the request ID, and the time by which every other gateway had responded."""
    client = trial.load.client
    url, *other_urls = client.gateway_urls
    async with Recorder(client, trial.clock, trial.load.directory) as recorder:
        request_id = f"{recorder.id_prefix}/0"
        submission = Submission(request_id, f"{request_id} Either party may terminate.")
        await recorder.post_request(url, client.api_key, submission, is_async=True)
        calls = await asyncio.gather(
            *(
                recorder.get_request(
                    reader, client.api_key, request_id, wait_ms=DEFAULT_DEADLINE_MS
                )
                for reader in (url, *other_urls)
            )
        )
        await asyncio.sleep(_EXIT_DELAY_S)
        await recorder.finish_session(other_urls)
    return request_id, max(call.end_s for call in calls[1:])
