"""Starts etcd, but never as a voter on a data directory that may lack acknowledged writes."""

import fcntl
import logging
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import Final

from venire.files import write_file_atomically
from venire.log.config import LogMemberConfig
from venire.log.etcd import install
from venire.log.etcd.admission import wait_for_admission
from venire.log.etcd.bootstrap import wait_for_new_peers
from venire.log.etcd.command import build_command, build_environment
from venire.log.etcd.crl import write_crl
from venire.log.etcd.database_check import has_excessive_overflow
from venire.log.etcd.maintenance import delete_leftover_files
from venire.log.etcd.monitor import monitor_member
from venire.log.etcd.raft_log import EMPTY_LOG_END, announce_log_end
from venire.log.etcd.rejoin import connect_to_quorum, rejoin_cluster
from venire.log.interface import LogError
from venire.log.rollback import DataState, RollbackDetector
from venire.restart_approval import consume_restart_approval
from venire.runtime import run_until_first, tune_garbage_collector
from venire.service import run_service
from venire.transport.revocation import RevocationSet

logger = logging.getLogger(__name__)

# Go's runtime polls every 20 µs after each wake-up. The slack delays timers, but no input or fsync.
_TIMER_SLACK_NS: Final = 500_000


def launch_member(config: LogMemberConfig, *, trust_data: bool) -> None:
    """Replace this process with etcd. Returns only if it is stopped earlier."""
    detector = RollbackDetector(config, database_name="member/wal")
    config.data_directory.chmod(0o700)
    if trust_data and not detector.database_path.exists():
        raise LogError(f"--trust-data requires an etcd database in {config.data_directory}")
    state = DataState.CURRENT if trust_data else detector.get_state()
    write_crl(config, RevocationSet(config.tls.ca_path))
    skips_admission = consume_restart_approval(config.state_directory) or trust_data
    etcd: install.Etcd | None = None

    async def prepare_member() -> None:
        nonlocal etcd
        etcd = await _prepare_data_directory(config, state, skips_admission=skips_admission)

    run_service(prepare_member(), name=config.name)
    if etcd is None:
        return
    delete_leftover_files(config)
    detector.mark_current()
    # etcd inherits the write end, so the monitor reads end-of-file when etcd exits.
    read_descriptor, write_descriptor = os.pipe()
    if sys.platform == "linux":
        # Clients cannot use a member without its monitor, so the kernel then stops etcd too.
        fcntl.fcntl(write_descriptor, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(write_descriptor, fcntl.F_SETSIG, signal.SIGTERM)
        fcntl.fcntl(write_descriptor, fcntl.F_SETFL, os.O_ASYNC)
    if os.fork() == 0:
        os.close(write_descriptor)
        # The last advance of the rollback counter must follow the exit of etcd.
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, signal.SIG_IGN)
        tune_garbage_collector()
        try:
            run_service(monitor_member(config, detector, read_descriptor), name=config.name)
        except Exception:
            logger.exception("the monitor failed")
        # libuv's exit handler would join the parent's worker threads, and crash.
        os._exit(0)
    os.set_inheritable(write_descriptor, True)
    with suppress(OSError):  # Only Linux has this file.
        Path("/proc/self/timerslack_ns").write_text(str(_TIMER_SLACK_NS))
    os.execve(etcd.path, build_command(etcd.path, config), build_environment())


async def _prepare_data_directory(
    config: LogMemberConfig, state: DataState, *, skips_admission: bool
) -> install.Etcd:
    version_path = config.state_directory / "etcd-version"
    if state is DataState.CURRENT:
        version = install.parse_version(version_path.read_text()) if version_path.exists() else None
        etcd = install.select_member_etcd(config, version or install.guess_unrecorded_version())
        _record_version(version_path, etcd)
        is_damaged = has_excessive_overflow(config.data_directory / "member/snap/db")
        if is_damaged or not (skips_admission or await wait_for_admission(config, etcd.path)):
            state = DataState.UNUSABLE
    if state is DataState.NEW and await _is_new_cluster(config):
        etcd = install.select_member_etcd(config)
    elif state is not DataState.CURRENT:
        logger.warning(
            "fenced: waiting for a quorum of the other members to catch up from",
            extra={"reason": f"the data directory {state.value}"},
        )
        etcd = await rejoin_cluster(config)
    _record_version(version_path, etcd)
    release = install.format_version(etcd.version)
    logger.info("starting etcd", extra={"executable": etcd.path, "version": release})
    return etcd


def _record_version(path: Path, etcd: install.Etcd) -> None:
    release = install.format_version(etcd.version)
    if not path.exists() or path.read_text() != release:
        write_file_atomically(path, release.encode())


async def _is_new_cluster(config: LogMemberConfig) -> bool:
    async def wait_for_bootstrap() -> bool:
        await wait_for_new_peers(config)
        return True

    async def wait_for_quorum() -> bool:
        (await connect_to_quorum(config)).close()
        return False

    async with announce_log_end(config, EMPTY_LOG_END):
        return await run_until_first(wait_for_bootstrap(), wait_for_quorum())
