import signal
import time

import pytest

from tests.api.harness import Caller
from tests.conftest import create_running_cluster
from tests.support.waiting import wait_until
from tests.system.helpers import (
    certify_clause,
    export_verifier,
    fetch_status,
    finish_command,
    run_command,
    start_command,
    wait_for_node_status,
)
from venire.client.public_log import create_epoch_loader
from venire.deploy.invites import issue_invites
from venire.deploy.operator import OperatorDirectory
from venire.node.status import read_status
from venire.protocol.epochs import EpochHistory


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("membership")
    cluster = create_running_cluster(directory, 8, gateway_count=2, signer_count=3)
    yield cluster
    cluster.down()


@pytest.fixture
def run_admin(cluster):
    options = f"--operator {cluster.layout.operator_directory} --config {cluster.config_path}"
    return lambda arguments: run_command(f"admin {arguments} {options}")


@pytest.fixture
def start_volunteer(tmp_path):
    processes = []

    def start(arguments=""):
        processes.append(start_command(f"node --dir {tmp_path} {arguments}"))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def count_members(cluster):
    """Read linearizably: a node can learn of a round before the first gateway has applied it."""
    Caller(cluster.gateway_urls[0]).wait_for_barrier()
    return fetch_status(cluster.config_path).member_count


def test_volunteer_joins_works_within_its_cpu_limit_and_leaves(
    cluster, run_admin, start_volunteer, tmp_path
):
    member_count = count_members(cluster)
    process = start_volunteer(f"--invite {run_admin('invite issue')} --cpu-limit 0.00001")
    wait_for_node_status(tmp_path / "data", "active")
    assert count_members(cluster) == member_count + 1
    assert "already running" in finish_command(start_volunteer(), 1)

    assert "now at its CPU limit" in run_command(f"node status --dir {tmp_path}")
    certify_clause(cluster.config_path)
    assert "active" in run_command(f"node status --dir {tmp_path}")
    report = read_status(tmp_path / "data")
    assert (report.vote_count, report.capped_task_count) == (0, 0)
    assert min(report.received_bytes, report.sent_bytes) > 0
    assert "has left" in run_command(f"node leave --dir {tmp_path}")
    finish_command(process)
    assert count_members(cluster) == member_count


def test_volunteer_returns_with_the_same_invite(cluster, run_admin, start_volunteer, tmp_path):
    member_count, invite = count_members(cluster), run_admin("invite issue")
    for arguments in (f"--invite {invite}", "", ""):
        process = start_volunteer(arguments)
        wait_for_node_status(tmp_path / "data", "active")
        assert count_members(cluster) == member_count + 1
        assert "has left" in run_command(f"node leave --dir {tmp_path}")
        finish_command(process)
    assert run_admin(f"invite reissue {invite}").startswith("venire1-")
    assert "reissued" in finish_command(start_volunteer(), 1)
    assert count_members(cluster) == member_count


def test_invites_that_would_stop_the_draws_are_refused(cluster):
    options = f"--operator {cluster.layout.operator_directory} --config {cluster.config_path}"
    output = finish_command(start_command(f"admin invite issue --count 100 {options}"), 1)
    assert "would stop all answers" in output and "venire1-" not in output


def test_span_changes_on_a_running_network(cluster, run_admin):
    for span in (2, 3, 6, 1):
        run_admin(f"policy set-span {span}")
        assert certify_clause(cluster.config_path).certificate.evidence.get_span() == span


def test_added_nodes_take_the_indices_of_removed_ones(cluster):
    before = fetch_status(cluster.config_path)
    for _ in range(3):
        cluster.remove(*(node.name for node in cluster.list_processes("node")[:3]))
        cluster.wait_until_serving([node.name for node in cluster.add_nodes(3)])
        wait_until(lambda: len(cluster.list_processes("node")) == 8)
    assert count_members(cluster) == before.member_count
    assert fetch_status(cluster.config_path).dishonest_count == before.dishonest_count


def test_stopped_volunteer_can_leave(cluster, run_admin, start_volunteer, tmp_path):
    member_count = count_members(cluster)
    process = start_volunteer(f"--invite {run_admin('invite issue')}")
    wait_for_node_status(tmp_path / "data", "active")
    process.terminate()
    finish_command(process)
    assert count_members(cluster) == member_count + 1
    assert "stopped" in run_command(f"node status --dir {tmp_path}")
    assert "has left" in finish_command(start_command(f"node leave --dir {tmp_path}"))
    assert count_members(cluster) == member_count


def test_unusable_invites_are_rejected_and_a_valid_one_then_works(
    cluster, run_admin, start_volunteer, tmp_path
):
    member_count = count_members(cluster)
    operator = OperatorDirectory(cluster.layout.operator_directory)
    [expired] = issue_invites(operator, operator.read_genesis().policy, count=1, validity_s=-60)
    revoked, valid = run_admin("invite issue --count 2").split()
    run_admin(f"invite revoke {revoked}")
    used = cluster.processes.get_spec(cluster.list_processes("node")[0].name).invite
    for invite, expected_cause in (
        (valid[:-40], "truncated or altered"),
        (revoked, "the invite is revoked"),
        (used, "another node has used the invite"),
        (expired, "the invite has expired"),
    ):
        assert expected_cause in finish_command(start_volunteer(f"--invite {invite}"), 1)
    assert count_members(cluster) == member_count
    process = start_volunteer(f"--invite {valid}")
    wait_for_node_status(tmp_path / "data", "active")
    run_admin(f"invite revoke {valid}")
    assert "its invite was revoked" in finish_command(process, 1)


def test_node_killed_during_its_join_joins_once_after_a_restart(cluster):
    member_count, names = count_members(cluster), []
    for delay_s in (0, 0.02, 0.05, 0.1, 0.25):
        (status,) = cluster.add_nodes(1)
        time.sleep(delay_s)
        cluster.stop(status.name, signal_number=signal.SIGKILL)
        names.append(status.name)
    cluster.start(*names)
    cluster.wait_until_serving(names)
    assert count_members(cluster) == member_count + len(names)


def test_removed_node_that_keeps_running_is_in_no_committee(cluster, run_admin, tmp_path):
    node = cluster.list_processes("node")[0]
    public_key = read_status(node.data_directory).public_key
    earlier_reply = certify_clause(cluster.config_path)
    epoch = fetch_status(cluster.config_path).epoch
    cluster.processes.send_signal(node.name, signal.SIGSTOP)
    cluster.remove(node.name)
    run_admin(f"invite revoke {cluster.processes.get_spec(node.name).invite}")
    wait_until(lambda: fetch_status(cluster.config_path).epoch > epoch)
    later_reply = certify_clause(cluster.config_path)
    assert cluster.processes.get_pid(node.name) == node.pid

    export_verifier(cluster.config_path, tmp_path).verify_reply(later_reply)
    epochs = EpochHistory(create_epoch_loader(tmp_path))
    assert [
        public_key in epochs.get_epoch(reply.certificate.draw.header.epoch).roster
        for reply in (earlier_reply, later_reply)
    ] == [True, False]
    cluster.processes.send_signal(node.name, signal.SIGCONT)
    wait_until(lambda: cluster.processes.get_pid(node.name) is None)


def test_certificate_verifies_after_all_of_its_signers_left(cluster, tmp_path):
    reply = certify_clause(cluster.config_path)
    old_nodes = cluster.list_processes("node")
    new_nodes = cluster.add_nodes(len(old_nodes) + 4)  # Departed volunteers' invites count too.
    cluster.wait_until_serving([node.name for node in new_nodes])
    cluster.stop(old_nodes[0].name, signal_number=signal.SIGKILL)
    cluster.remove(*(node.name for node in old_nodes))
    wait_until(lambda: cluster.list_processes("node") == new_nodes)
    assert count_members(cluster) == len(new_nodes)
    export_verifier(cluster.config_path, tmp_path).verify_reply(reply)
    assert certify_clause(cluster.config_path).output == reply.output
