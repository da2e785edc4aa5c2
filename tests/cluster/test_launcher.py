import json
import os
import signal
import subprocess
import sys

import psutil
import pytest

from tests.support.waiting import wait_until
from tests.system.helpers import finish_command, run_command, start_command
from venire.cluster import ports
from venire.cluster.fork_client import SERVER_NAME
from venire.cluster.launcher import LocalCluster
from venire.cluster.layout import ClusterError
from venire.pidfile import read_live_pid


@pytest.fixture
def cluster(tmp_path):
    """A small cluster that is not running. Its path is too long for a Unix socket address."""
    cluster = LocalCluster(tmp_path / ("long-" * 25))
    cluster.create(5, gateway_count=1, signer_count=1, dishonest_share=0.2, strategy="withhold")
    yield cluster
    cluster.down()


def test_zombie_and_reused_pid_are_not_alive(tmp_path):
    path = tmp_path / "pid"
    code = f"import venire.pidfile as p; p.acquire_pid_file({str(path)!r}); input()"
    with subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE) as process:
        assert wait_until(lambda: read_live_pid(path)) == process.pid
        process.kill()
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        assert read_live_pid(path) is None
    path.write_text(str(os.getpid()))
    assert read_live_pid(path) is None


def test_concurrent_commands_work_while_the_network_is_down(cluster):
    commands = ["add --nodes 2", "add --nodes 2", "start node-0", "start node-0", "remove node-1"]
    processes = [start_command(f"cluster {text} --dir {cluster.directory}") for text in commands]
    added_names = "".join(map(finish_command, processes)).split()
    assert sorted(added_names) == ["node-5", "node-6", "node-7", "node-8"]

    output = run_command(f"cluster status --dir {cluster.directory} --json")
    statuses = {status.pop("name"): status for status in json.loads(output)["processes"]}
    pids = {name: status["pid"] for name, status in statuses.items() if status["pid"]}
    assert set(pids) == {"node-0", "node-1", *added_names}
    assert statuses["node-4"] == {
        "role": "node",
        "pid": None,
        "data_directory": str(cluster.directory / "data" / "node-4"),
        "strategy": "withhold",
    }
    server = psutil.Process(cluster.processes.get_pid(SERVER_NAME))
    assert server.num_threads() == 1
    wait_until(lambda: {child.pid for child in server.children()} == set(pids.values()))
    with pytest.raises(OSError, match="in use"):
        ports.bind_port(cluster.settings.network.first_port)

    cluster.processes.send_signal("node-0", signal.SIGSTOP)
    run_command(f"cluster down --dir {cluster.directory}")
    assert {status.pid for status in cluster.list_processes()} == {None}
    for name, expected_error in (("node-1", "removed"), ("../settings", "no process named")):
        run_command(
            f"cluster start {name} --dir {cluster.directory}", expected_error=expected_error
        )


def test_failed_start_reports_the_log_and_stops_everything(cluster):
    cluster.layout.get_config_path("signer-0").write_text("misspelled = 1")
    with pytest.raises(ClusterError, match=r"(?s)signer-0 exited.*unknown keys: misspelled"):
        cluster.up()
    assert {status.pid for status in cluster.list_processes()} == {None}
    with pytest.raises(ClusterError, match="other options"):
        cluster.create(6)


def test_create_leaves_a_foreign_directory_alone(tmp_path):
    (tmp_path / "notes.txt").touch()
    with pytest.raises(ClusterError, match="not empty"):
        LocalCluster(tmp_path).create(5)
    run_command(f"cluster down --dir {tmp_path}", expected_error="holds no cluster")
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]
