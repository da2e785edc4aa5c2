"""The entry point of a log member of either back end."""

from venire.log.config import LogMemberConfig
from venire.log.embedded.server import serve_log
from venire.log.interface import LogError
from venire.log.rollback import DataState, RollbackDetector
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
        raise LogError(
            f"data_directory {config.data_directory} {state.value}, and the embedded log has no "
            "replica. Restore the current directory, or accept the loss with --trust-data."
        )
    run_service(serve_log(config, detector), name=config.name)
