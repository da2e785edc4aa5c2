import signal
import subprocess
import sys
from contextlib import ExitStack

from tests.support.waiting import wait_until
from tests.system.helpers import (
    CLAUSE,
    certify_clause,
    fetch_status,
    open_client,
    run_command,
    wait_for_node_status,
)

# A node that ignores the end of its membership, and keeps reconnecting.
NODE_PROGRAM = """
from venire.cli.main import main
from venire.node.node import Node
Node._finish = lambda node, error: None
main()
"""


def test_revoked_nodes_that_keep_running_form_no_quorum(start_cluster, tmp_path):
    """Any two of five members are a quorum."""
    cluster = start_cluster(3, gateway_count=1, signer_count=3)
    config_path = cluster.config_path
    options = f"--operator {cluster.layout.operator_directory} --config {config_path}"
    invites = run_command(f"admin invite issue --count 2 {options}").split()
    with ExitStack() as stack:
        processes = []
        for index, invite in enumerate(invites):
            directory = tmp_path / str(index)
            arguments = ["-c", NODE_PROGRAM, "node", "--dir", directory, "--invite", invite]
            processes.append(stack.enter_context(subprocess.Popen([sys.executable, *arguments])))
            stack.callback(processes[-1].kill)
            wait_for_node_status(directory / "data", "active")
        for node in cluster.list_processes("node"):
            cluster.stop(node.name, signal_number=signal.SIGKILL)
        certify_clause(config_path)

        for invite in invites:
            run_command(f"admin invite revoke {invite} {options}")
        for index in range(len(invites)):
            wait_for_node_status(tmp_path / str(index) / "data", "left")
        # With fewer, no committee would be drawn, whatever the revoked nodes did.
        wait_until(lambda: fetch_status(config_path).roster_size == 3)
        with open_client(config_path) as client:
            assert client.infer(CLAUSE, deadline_ms=5_000).status == "refused"
        assert [process.poll() for process in processes] == [None, None]
