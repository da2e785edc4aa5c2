"""The entry point of a log member of either back end."""

from contextlib import closing

from venire.log.config import LogMemberConfig
from venire.log.embedded.backend import EmbeddedBackend
from venire.log.embedded.end_position import EndPositionFile
from venire.log.embedded.store import LogStore
from venire.log.interface import LogError
from venire.log.rollback import DataState, RollbackDetector
from venire.log.server import LogServer
from venire.service import run_service


def run_member(config: LogMemberConfig, *, trust_data: bool = False) -> None:
    """Serve until SIGTERM or SIGINT. `trust_data` skips the rollback check for this start."""
    if config.backend == "etcd":
        from venire.log.etcd.launcher import launch_member

        launch_member(config, trust_data=trust_data)
        return
    detector = RollbackDetector(config, database_name="log.sqlite")
    state = detector.get_state()
    # There is no peer to catch up from, so only evidence of lost records prevents the start.
    if state in (DataState.EMPTY, DataState.OUTDATED) and not trust_data:
        raise _create_rollback_error(config, state)
    store = LogStore(detector.database_path, quota_size_bytes=config.quota_size_bytes)
    with closing(store), closing(EndPositionFile(config.state_directory)) as end_position_file:
        if store.end_position < end_position_file.read_position() and not trust_data:
            raise _create_rollback_error(config, DataState.OUTDATED)
        end_position_file.write_position(store.end_position)
        detector.mark_current()
        run_service(_serve_clients(config, store, end_position_file), name=config.name)


async def _serve_clients(
    config: LogMemberConfig, store: LogStore, end_position_file: EndPositionFile
) -> None:
    await LogServer(config, EmbeddedBackend(store, end_position_file)).run()


def _create_rollback_error(config: LogMemberConfig, state: DataState) -> LogError:
    return LogError(
        f"data_directory {config.data_directory} {state.value}, and the embedded log has no "
        "replica. Restore the current directory, or accept the loss with --trust-data."
    )
