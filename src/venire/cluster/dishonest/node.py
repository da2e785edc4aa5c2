"""A node that follows a strategy while its switch is on."""

import time
from pathlib import Path
from typing import Final

from venire.cluster.dishonest import STRATEGY_MIXES, WAVES_SUFFIX, statements, strategies
from venire.node.config import NodeConfig
from venire.node.execution import TaskResult
from venire.node.machine import Machine
from venire.node.node import Estimate, Node
from venire.node.session import Session
from venire.protocol.messages import CachedTask, Echo, GatewayMessage, Task
from venire.transport.blob_server import BlobConnection

# In waves, all colluders follow their strategy for the first part of each period of the wall clock.
WAVE_PERIOD_S: Final = 10
WAVE_DURATION_S: Final = 3
CACHE_BEHAVIORS: Final = ("stall", "corrupt", "selective")
STRATEGIES: Final[dict[str, type[strategies.Strategy]]] = {
    "withhold": strategies.Withhold,
    "delay": strategies.Delay,
    "forge": strategies.Forge,
    "forge-worker": strategies.ForgeWorker,
    "equivocate": strategies.Equivocate,
    "bad-signature": strategies.BadSignature,
    "answer-probes-only": strategies.AnswerProbesOnly,
    "intermittent": strategies.Intermittent,
    "acknowledge-only": statements.AcknowledgeOnly,
    "postpone": statements.Postpone,
    "decline": statements.DeclineAll,
    "claim-fastest": statements.ClaimFastest,
    "feign-queue": statements.FeignQueue,
}


class DishonestNode(Node):
    def __init__(
        self, config: NodeConfig, strategy_name: str, switch_path: Path, machine: Machine | None
    ) -> None:
        super().__init__(config, machine)
        if names := STRATEGY_MIXES.get(strategy_name):
            # The key selects one strategy: a node that alternated would soon be evicted.
            strategy_name = names[int.from_bytes(self.identity.join.public_key[-4:]) % len(names)]
        self._strategy = STRATEGIES[strategy_name.removesuffix(WAVES_SUFFIX)](self)
        self._has_waves = strategy_name.endswith(WAVES_SUFFIX)
        self._switch_path = switch_path

    def handle_message(self, session: Session, message: GatewayMessage) -> None:
        if not (isinstance(message, Echo) and self._is_withheld(message)):
            super().handle_message(session, message)

    def handle_task(self, session: Session, task: Task) -> None:
        if not self._is_active() or (
            not self._strategy.is_withheld(task) and self._strategy.accept_task(session, task)
        ):
            super().handle_task(session, task)

    def handle_cached_task(self, session: Session, message: CachedTask) -> None:
        if not self._is_withheld(message):
            super().handle_cached_task(session, message)

    def send_blob(self, connection: BlobConnection, response: bytes) -> None:
        """As a cache, stall, corrupt, or stall half of the connections. The key selects which."""
        behavior = CACHE_BEHAVIORS[self.identity.join.public_key[-5] % len(CACHE_BEHAVIORS)]
        _, peer_port, *_ = connection.transport.get_extra_info("peername") or (None, 0)
        if not self._switch_path.exists() or (behavior == "selective" and peer_port & 2):
            connection.send_response(response)
        elif behavior == "corrupt":
            # A chunk of a stream ends with two bytes of framing.
            connection.send_response(response[:-3] + bytes([response[-3] ^ 1]) + response[-2:])

    def send_estimate(self, session: Session, message: Estimate) -> None:
        if self._is_active():
            self._strategy.send_estimate(session, message)
        else:
            super().send_estimate(session, message)

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        if self._is_active():
            self._strategy.send_result(session, task, result)
        else:
            super().send_result(session, task, result)

    def _is_withheld(self, message: Task | CachedTask | Echo) -> bool:
        return self._strategy.is_withheld(message) and self._is_active()

    def _is_active(self) -> bool:
        is_between_waves = self._has_waves and time.time() % WAVE_PERIOD_S >= WAVE_DURATION_S
        return not is_between_waves and self._switch_path.exists()
