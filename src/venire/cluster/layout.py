"""The files of a local cluster's directory."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final, Literal, TypeAlias

from msgspec import Struct

from venire.errors import VenireError

Role: TypeAlias = Literal["log", "signer", "gateway", "node"]

_LOG_TAIL_SIZE_BYTES: Final = 3000


class ClusterError(VenireError):
    """A cluster command cannot proceed."""


class ProcessSpec(Struct, frozen=True, kw_only=True):
    """What is needed to start a process. It is written once, so readers need no lock."""

    version: Literal[1] = 1
    name: str
    role: Role
    strategy: str | None = None
    invite: str | None = None


class Layout:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.client_config_path = directory / "cluster.json"
        self.settings_path = directory / "settings.json"
        self.genesis_path = directory / "genesis.json"
        self.switch_path = directory / "dishonest.switch"
        self.node_counter_path = directory / "node-counter"
        self.operator_directory = directory / "operator"
        self.ceremony_directory = directory / "ceremony"
        self.model_directory = directory / "models"
        self.spec_directory = directory / "processes"
        self.run_directory = directory / "run"

    def get_spec_path(self, name: str) -> Path:
        return self.spec_directory / f"{name}.json"

    def get_key_directory(self, name: str) -> Path:
        return self.directory / "keys" / name

    def get_signer_keys_path(self, name: str) -> Path:
        return self.get_key_directory(name) / "signer-keys.json"

    def get_identity_path(self, name: str) -> Path:
        return self.get_key_directory(name) / "identity.json"

    def get_config_path(self, name: str) -> Path:
        return self.directory / f"{name}.toml"

    def get_command_path(self, name: str) -> Path:
        """An optional JSON array that replaces `python -m venire` for an operator process."""
        return self.run_directory / f"{name}.command"

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def get_pid_path(self, name: str) -> Path:
        return self.run_directory / f"{name}.pid"

    def format_log_tail(self, name: str) -> str:
        path = self.get_log_path(name)
        with path.open("rb") as file:
            file.seek(max(path.stat().st_size - _LOG_TAIL_SIZE_BYTES, 0))
            return f"{path} ends with:\n{file.read().decode(errors='replace').rstrip()}"

    @contextmanager
    def hold_lock(self, name: str, *, is_shared: bool = False) -> Iterator[None]:
        with (self.run_directory / f"{name}.lock").open("a") as file:
            fcntl.flock(file, fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX)
            try:
                yield
            finally:
                # Closing is not enough if another thread has forked in the meantime.
                fcntl.flock(file, fcntl.LOCK_UN)
