"""A gateway that adopts each trial's settings while it runs, and keeps its node connections."""

import asyncio
import json
import os
from pathlib import Path
from typing import Literal

import msgspec

from experiments.alternatives.designs import replace_attribute
from experiments.alternatives.single_votes import SingleVoteCheck
from experiments.alternatives.trials import SETTINGS_VARIABLE
from venire.gateway.dispatcher import Dispatcher
from venire.gateway.scheduling.config import SchedulingConfig
from venire.gateway.scheduling.pipeline import Stage
from venire.gateway.scheduling.scheduler import _create_lanes

POLL_INTERVAL_S = 0.1


class TrialConfig(SchedulingConfig, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # Workers that are asked at once besides the `worker_count` that must agree.
    spare_worker_count: int = 0
    # Whose votes are verified on arrival. See single_votes.py.
    single_votes: Literal["none", "unproven", "revoking"] = "none"


class SpareWorkerStage(Stage):
    def _ask_nodes(self, nodes):
        if nodes and not self.asked:
            for _ in range(self._context.config.spare_worker_count):
                if worker := self._context.nodes.choose_worker(self.task.model_id, nodes):
                    nodes.append(worker)
        super()._ask_nodes(nodes)


class ReconfiguredDispatcher(Dispatcher):
    def __init__(self, config, *arguments):
        self._base_settings = msgspec.structs.asdict(config)
        super().__init__(TrialConfig(**self._base_settings), *arguments)

    async def run(self):
        await asyncio.gather(super().run(), self._follow_settings())

    async def _follow_settings(self):
        path, previous_text = Path(os.environ[SETTINGS_VARIABLE]), None
        context = self.scheduler._context
        initial_absence_rate = context.absence_rate.value
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if not path.exists() or (text := path.read_text()) == previous_text:
                continue
            previous_text, update = text, json.loads(text)
            settings = self._base_settings | update["settings"]
            context.config = config = msgspec.convert(settings, TrialConfig, strict=False)
            for lane, new_lane in zip(self.scheduler._lanes, _create_lanes(config), strict=True):
                new_lane.window._base_time_ms = lane.window._base_time_ms
                lane.window = new_lane.window
            if update["is_reset"]:
                context.absence_rate.value = initial_absence_rate
                for node in context.nodes._records.values():
                    if node.model_ids:
                        node.is_overdue, node.penalty, node.failing_since_ms = False, 0, None


def install_patches():
    replace_attribute("venire.gateway.gateway", "Dispatcher", ReconfiguredDispatcher)
    replace_attribute("venire.gateway.scheduling.pipeline", "Stage", SpareWorkerStage)
    replace_attribute("venire.gateway.scheduling.batch", "SegmentCheck", SingleVoteCheck)
