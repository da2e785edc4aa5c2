"""The entry point of a log member of either back end."""

from contextlib import closing

from venire.log.config import LogMemberConfig
from venire.log.embedded import end_position
from venire.log.embedded.backend import EmbeddedBackend
from venire.log.embedded.store import LogStore
from venire.log.interface import LogError
from venire.log.rollback import DataState, RollbackDetector
from venire.log.server import LogServer
from venire.runtime import run_together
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

    async def serve_clients() -> None:
        await run_together(
            LogServer(config, EmbeddedBackend(store)).run(),
            detector.run_counter(),
            end_position.record_end_positions(config, store),
        )

    with closing(store):
        if store.end_position < end_position.read_end_position(config) and not trust_data:
            raise _create_rollback_error(config, DataState.OUTDATED)
        detector.mark_current()
        run_service(serve_clients(), name=config.name)
        end_position.write_end_position(config, store.end_position)


def _create_rollback_error(config: LogMemberConfig, state: DataState) -> LogError:
    return LogError(
        f"data_directory {config.data_directory} {state.value}, and the embedded log has no "
        "replica. Restore the current directory, or accept the loss with --trust-data."
    )
