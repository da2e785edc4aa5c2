"""The parts of a running gateway, as its client API sees them."""

import socket
from collections.abc import Coroutine
from typing import Any

from venire.config import ConfigError
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.links import RelayConnection
from venire.gateway.dispatcher import Dispatcher
from venire.gateway.keyring import SECRET_SIZE_BYTES, Keyring
from venire.gateway.requests import RequestService
from venire.gateway.store.follower import Follower
from venire.replica.replica import VerifierPools
from venire.runtime import BackgroundTasks


class Gateway:
    def __init__(
        self, config: GatewayConfig, pools: VerifierPools, relay_sockets: list[socket.socket]
    ) -> None:
        secret = config.secret_path.read_bytes()
        if len(secret) != SECRET_SIZE_BYTES:
            raise ConfigError(f"{config.secret_path} must hold exactly {SECRET_SIZE_BYTES} bytes")
        keyring = Keyring(secret)
        self.config = config
        self._tasks = BackgroundTasks()
        self.follower = Follower(config, pools)
        self.dispatcher = Dispatcher(config.scheduling, self.follower, keyring, self._tasks)
        self._relay_sockets = {RelayConnection(self.dispatcher): end for end in relay_sockets}
        self.requests = RequestService(
            self.follower,
            self.dispatcher,
            keyring,
            self._tasks,
            [pools.beacon, pools.general, *self._relay_sockets],
        )

    async def run(self, *coroutines: Coroutine[Any, Any, None]) -> None:
        await self.follower.run(
            self._tasks.run(),
            self.follower.append_barriers(),
            self.follower.monitor_catch_up(),
            self.dispatcher.run(),
            self.dispatcher.track_round_trip(),
            self.dispatcher.registrar.run(),
            self.requests.run(),
            *(relay.run(end) for relay, end in self._relay_sockets.items()),
            *coroutines,
        )
