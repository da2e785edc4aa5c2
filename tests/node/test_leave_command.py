"""`venire node leave` ends with a true exit status, and a full disk hides no status."""

import errno
import signal
from pathlib import Path

import pytest
from click.testing import CliRunner

from venire.cli import node as node_command
from venire.node.status import StatusReport, read_status, write_status


@pytest.mark.parametrize("old_reason", ["", "a reason that is longer than the new one"])
def test_status_is_updated_on_a_full_disk(tmp_path, monkeypatch, old_reason):
    def fail_write(path, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    write_status(tmp_path, StatusReport(status="active", reason=old_reason))
    monkeypatch.setattr(Path, "write_bytes", fail_write)
    write_status(tmp_path, report := StatusReport(status="left", reason="it left"))
    assert read_status(tmp_path) == report


def invoke_leave(directory):
    (directory / "identity.json").touch()
    return CliRunner().invoke(node_command.command, ["leave", "--dir", str(directory)])


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize(("stored", "actual"), [("active", "left"), ("left", "active")])
def test_stale_status_file_does_not_decide_the_exit_code(
    tmp_path, monkeypatch, stored, actual, is_running
):
    pids = iter([4321] * is_running)
    write_status(tmp_path / "data", StatusReport(status=stored, pid=1234))
    monkeypatch.setattr(node_command, "read_live_pid", lambda path: next(pids, None))
    monkeypatch.setattr(node_command.os, "kill", lambda pid, number: None)
    monkeypatch.setattr(node_command, "_serve_node", lambda *_, **__: StatusReport(status=actual))
    assert invoke_leave(tmp_path).exit_code == (actual != "left")


def test_leave_fails_after_its_timeout(tmp_path, monkeypatch):
    signal_numbers = []
    monkeypatch.setattr(node_command, "_LEAVE_TIMEOUT_S", 0.01)
    monkeypatch.setattr(node_command, "read_live_pid", lambda path: 4321)
    monkeypatch.setattr(node_command.os, "kill", lambda pid, number: signal_numbers.append(number))
    result = invoke_leave(tmp_path)
    assert result.exit_code == 1
    assert "has not confirmed" in result.output
    assert signal.SIGTERM not in signal_numbers
