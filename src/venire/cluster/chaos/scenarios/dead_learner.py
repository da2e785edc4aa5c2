"""Of five log members, one dies while it rejoins. Then another loses its disk."""

import asyncio
import signal
import time
from contextlib import closing
from typing import Final

from venire.cluster.bench.crashes import open_member_channel
from venire.cluster.chaos.trial import RecoveryError, Trial
from venire.log.etcd.channel import messages

_REGISTRATION_TIMEOUT_S: Final = 60.0


def run_scenario(trial: Trial) -> None:
    leader, first, second, *_ = trial.order_log_members()
    with trial.injector.kill_processes(first, disk="empty"):
        pass
    asyncio.run(_kill_as_learner(trial, first, leader))
    with trial.injector.kill_processes(first):
        time.sleep(6)
        with trial.injector.kill_processes(second, disk="empty"):
            pass
        trial.wait_until_ready(exempt_names=[first])
        trial.observe_service(f"{second} has rejoined beside a dead learner", 3)
    trial.wait_for_recovery()


async def _kill_as_learner(trial: Trial, name: str, leader: str) -> None:
    deadline_s = time.monotonic() + _REGISTRATION_TIMEOUT_S
    with closing(open_member_channel(trial.cluster, leader)) as channel:
        while time.monotonic() < deadline_s:
            response = await channel.send_request(messages.MemberListRequest())
            if any(member.isLearner for member in response.members):
                trial.cluster.processes.send_signal(name, signal.SIGKILL)
                return
            await asyncio.sleep(0.005)
    raise RecoveryError(f"{name} did not register as a learner")
