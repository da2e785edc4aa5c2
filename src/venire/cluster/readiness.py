"""Waits until a cluster serves, and explains why it does not."""

import json
import ssl
import time
import urllib.request
from collections.abc import Sequence
from http.client import HTTPException
from typing import Final

from venire.client.config import load_client_config
from venire.cluster.layout import ClusterError, Layout
from venire.cluster.processes import ProcessTable
from venire.node.status import read_status

_POLL_INTERVAL_S: Final = 0.1
_STATUS_TIMEOUT_S: Final = 5.0


def wait_until_serving(
    layout: Layout,
    processes: ProcessTable,
    names: Sequence[str],
    timeout_s: float,
) -> None:
    deadline_s = time.monotonic() + timeout_s
    expected_nodes = {name for name in names if processes.get_spec(name).role == "node"}
    config = load_client_config(layout.client_config_path)
    # Blocking HTTP, because a caller may already be running an event loop.
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}),
        urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=config.ca_path)),
    )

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

    def find_gateway_error(url: str) -> str | None:
        try:
            with opener.open(f"{url}/v1/status", timeout=_STATUS_TIMEOUT_S) as response:
                status = json.load(response)
        except (OSError, HTTPException) as error:
            return f"{url} does not respond: {error}"
        if not status["is_ready"]:
            return f"{url} is not ready: {status['readiness_error']}"
        if status["serving_node_count"] < (node_count := len(expected_nodes)):
            return f"{url} has {status['serving_node_count']} serving nodes, expected {node_count}"
        return None

    while True:
        names = [name for name in names if not is_joined_node(name)]
        waiting_nodes = expected_nodes.intersection(names)
        cause = next(filter(None, map(find_gateway_error, config.gateway_urls)), None)
        if cause is None and not waiting_nodes:
            return
        if time.monotonic() > deadline_s:
            cause = cause or f"{len(waiting_nodes)} nodes are not in the roster"
            first_by_role = {processes.get_spec(name).role: name for name in reversed(names)}
            tails = "\n".join(map(layout.format_log_tail, first_by_role.values()))
            raise ClusterError(f"not serving after {timeout_s:.0f} s: {cause}\n{tails}")
        time.sleep(_POLL_INTERVAL_S)
