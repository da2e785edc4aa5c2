"""Starts etcd, but never as a voter on a data directory that may lack acknowledged writes."""

import asyncio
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
from venire.log.etcd.bootstrap import wait_for_new_peers
from venire.log.etcd.command import build_command, build_environment
from venire.log.etcd.crl import write_crl
from venire.log.etcd.maintenance import delete_leftover_files
from venire.log.etcd.monitor import monitor_member
from venire.log.etcd.rejoin import connect_to_quorum, is_removed_from_cluster, rejoin_cluster
from venire.log.interface import LogError
from venire.log.rollback import DataState, RollbackDetector
from venire.runtime import cancel_tasks, tune_garbage_collector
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
    etcd: install.Etcd | None = None

    async def prepare_member() -> None:
        nonlocal etcd
        etcd = await _prepare_data_directory(config, state)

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


async def _prepare_data_directory(config: LogMemberConfig, state: DataState) -> install.Etcd:
    version_path = config.state_directory / "etcd-version"
    version = install.parse_version(version_path.read_text()) if version_path.exists() else None
    if state is DataState.CURRENT and await is_removed_from_cluster(config):
        state = DataState.REMOVED
    if state is DataState.CURRENT:
        etcd = install.select_member_etcd(config, version or install.guess_unrecorded_version())
    elif state is DataState.NEW and await _is_new_cluster(config):
        etcd = install.select_member_etcd(config)
    else:
        logger.warning(
            "fenced: waiting for a quorum of the other members to catch up from",
            extra={"reason": f"the data directory {state.value}"},
        )
        etcd = await rejoin_cluster(config)
    release = install.format_version(etcd.version)
    if etcd.version != version:
        write_file_atomically(version_path, release.encode())
    logger.info("starting etcd", extra={"executable": etcd.path, "version": release})
    return etcd


async def _is_new_cluster(config: LogMemberConfig) -> bool:
    async def wait_for_quorum() -> None:
        (await connect_to_quorum(config)).close()

    bootstrap_task = asyncio.create_task(wait_for_new_peers(config))
    tasks = (bootstrap_task, asyncio.create_task(wait_for_quorum()))
    try:
        completed, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in completed:
            task.result()
        return bootstrap_task in completed
    finally:
        await cancel_tasks(*tasks)
