"""Waits until a cluster serves, and explains why it does not."""

import time
from collections.abc import Sequence
from typing import Final

from venire.client.config import ClientConfig, load_client_config
from venire.cluster.layout import ClusterError, Layout
from venire.cluster.processes import ProcessTable
from venire.feed.upgrades import OLD_RULES_DETAIL
from venire.node.status import read_status
from venire.protocol.api import GatewayStatus
from venire.runtime import run_in_new_loop

_POLL_INTERVAL_S: Final = 0.1


def wait_until_serving(
    layout: Layout,
    processes: ProcessTable,
    names: Sequence[str],
    timeout_s: float,
) -> None:
    # Importing aiohttp is slow, and most cluster commands do not need it.
    from venire.deploy.services import is_process_ready

    deadline_s = time.monotonic() + timeout_s
    expected_nodes = {name for name in names if processes.get_spec(name).role == "node"}
    config = load_client_config(layout.client_config_path)

    def is_joined_node(name: str) -> bool:
        pid = processes.get_pid(name)
        if pid is None:
            raise ClusterError(f"{name} exited; {layout.format_log_tail(name)}")
        report = read_status(layout.get_data_directory(name))
        if report is None or report.pid != pid:
            return False
        # A suspension from before a restart can last for a day.
        if report.status == "suspended":
            expected_nodes.discard(name)
        return report.status in ("active", "suspended")

    def is_ready(name: str) -> bool:
        # Until a restarted signer signs, the crash of another one can leave it waiting.
        if processes.get_spec(name).role == "signer" and processes.get_pid(name) is not None:
            return is_process_ready("signer", layout.get_config_path(name))
        return is_joined_node(name)

    while True:
        names = [name for name in names if not is_ready(name)]
        waiting_nodes = expected_nodes.intersection(names)
        cause = _find_gateway_error(config, len(expected_nodes))
        if signers := [name for name in names if processes.get_spec(name).role == "signer"]:
            cause = cause or f"{signers[0]} is not ready"
        if cause is None and not waiting_nodes:
            return
        if time.monotonic() > deadline_s:
            cause = cause or f"{len(waiting_nodes)} nodes are not in the roster"
            first_by_role = {processes.get_spec(name).role: name for name in reversed(names)}
            tails = "\n".join(map(layout.format_log_tail, first_by_role.values()))
            raise ClusterError(f"not serving after {timeout_s:.0f} s: {cause}\n{tails}")
        time.sleep(_POLL_INTERVAL_S)


def _find_gateway_error(config: ClientConfig, node_count: int) -> str | None:
    # Importing aiohttp is slow, and most cluster commands do not need it.
    from venire.client.status import fetch_statuses

    statuses = run_in_new_loop(fetch_statuses(config.gateway_urls, ca_path=config.ca_path))
    for url, status in statuses.items():
        if not isinstance(status, GatewayStatus):
            return str(status)
        # Only a running network can leave rules version 1.
        if not (status.is_ready or status.readiness_error == OLD_RULES_DETAIL):
            return f"{url} is not ready: {status.readiness_error}"
        if status.serving_node_count < node_count:
            return f"{url} has {status.serving_node_count} serving nodes, expected {node_count}"
    return None
