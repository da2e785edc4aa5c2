import asyncio
import contextlib
import shutil
import signal

import pytest

from tests.conftest import create_running_cluster
from tests.support.disks import flip_byte
from tests.support.waiting import wait_until
from tests.system.helpers import (
    certify_clause,
    export_verifier,
    fetch_reply,
    fetch_status,
    run_command,
    wait_for_node_status,
)
from venire.client.public_log import create_epoch_loader
from venire.config import load_config
from venire.gateway.config import GatewayConfig
from venire.log.client import LogClient
from venire.log.config import LogMemberConfig
from venire.log.etcd.channel import CALL_ERRORS, MemberChannel, create_channel_context, messages
from venire.log.interface import LogTrimmedError
from venire.protocol.committee import decode_bitmap
from venire.protocol.epochs import EpochHistory
from venire.replica.recovery import list_quarantined_stores

NODE_COUNT = 8
ROLES = ("gateway", "signer", "log", "node")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Keeps an early copy of the disk of each role's first process in `<directory>/old`."""
    directory = tmp_path_factory.mktemp("recovery")
    cluster = create_running_cluster(directory, NODE_COUNT, signer_count=3, log_backend="etcd")
    try:
        names = [f"{role}-0" for role in ROLES]
        cluster.stop(*names)
        for name in names:
            shutil.copytree(cluster.layout.get_data_directory(name), directory / "old" / name)
        cluster.up()
        yield cluster
    finally:
        cluster.down()


@pytest.fixture(scope="module", autouse=True)
def early_reply(cluster):
    """An answer that the old disks lack."""
    return certify_clause(cluster.config_path)


async def is_trimmed(cluster, position):
    config = load_config(GatewayConfig, cluster.layout.get_config_path("gateway-0"))
    log = LogClient(config.log, config.tls)
    try:
        async with contextlib.aclosing(log.subscribe(position)) as batches:
            await anext(batches)
    except LogTrimmedError:
        return True
    finally:
        await log.close()
    return False


async def is_voting(cluster, name):
    member = load_config(LogMemberConfig, cluster.layout.get_config_path(name))
    channel = MemberChannel(member.get_etcd_listen_address(), create_channel_context(member.tls))
    with contextlib.closing(channel), contextlib.suppress(TimeoutError, *CALL_ERRORS):
        # A learner rejects linearizable reads.
        await asyncio.wait_for(channel.send_request(messages.RangeRequest(key=b"absent")), 1)
        return True
    return False


def test_absent_node_is_excluded_and_returns_by_itself(cluster, tmp_path):
    def is_excluded():
        certificate = certify_clause(cluster.config_path).certificate
        assert certificate.draw.header.roster_size == NODE_COUNT
        return index in decode_bitmap(certificate.evidence.excluded)

    public_key = wait_for_node_status(
        cluster.layout.get_data_directory("node-1"), "active"
    ).public_key
    epoch_number = fetch_status(cluster.config_path).epoch
    export_verifier(cluster.config_path, tmp_path)
    index = EpochHistory(create_epoch_loader(tmp_path)).get_epoch(epoch_number).indices[public_key]
    cluster.stop("node-1", signal_number=signal.SIGKILL)
    wait_until(is_excluded)
    cluster.start("node-1")
    wait_until(lambda: not is_excluded())


@pytest.mark.parametrize("disk", ["own", "old", "empty"])
def test_each_role_recovers_after_the_log_is_trimmed(cluster, early_reply, disk):
    position = early_reply.certificate.outcome.header.log_position
    wait_until(lambda: asyncio.run(is_trimmed(cluster, position)))
    names, url = [f"{role}-0" for role in ROLES], cluster.gateway_urls[0]
    cluster.stop(*names, signal_number=signal.SIGKILL)
    missed_reply = certify_clause(cluster.config_path)
    for name in names:
        data_directory = cluster.layout.get_data_directory(name)
        if disk != "own":
            shutil.rmtree(data_directory)
        if disk == "old":
            shutil.copytree(cluster.directory / "old" / name, data_directory)
    cluster.up()
    # A fenced log member needs both others in order to rejoin.
    wait_until(lambda: asyncio.run(is_voting(cluster, "log-0")))

    # Without these, no answer is possible unless the restarted signer and log member work.
    cluster.stop("signer-1", "log-1", signal_number=signal.SIGKILL)
    certify_clause(cluster.config_path, url=url)
    for reply in (early_reply, missed_reply):
        assert fetch_reply(cluster.config_path, reply.request_id, url=url) == reply
    assert fetch_status(cluster.config_path).member_count == NODE_COUNT
    cluster.up()
    wait_until(lambda: asyncio.run(is_voting(cluster, "log-1")))


@pytest.mark.parametrize("role", ["gateway", "signer"])
def test_running_replica_recovers_from_a_corrupt_block(cluster, early_reply, tmp_path, role):
    name, url = f"{role}-0", cluster.gateway_urls[0]
    data_directory = cluster.layout.get_data_directory(name)
    arguments = f"{role} {tmp_path}/backup --config {cluster.layout.get_config_path(name)}"
    run_command(f"admin backup {arguments}")
    for path in data_directory.glob("store/*.sst"):
        with contextlib.suppress(FileNotFoundError):  # A compaction has replaced it.
            flip_byte(path)
    wait_until(lambda: "recovering from peers" in cluster.layout.get_log_path(name).read_text())
    wait_until(lambda: not list_quarantined_stores(data_directory))

    cluster.stop("signer-1", signal_number=signal.SIGKILL)
    certify_clause(cluster.config_path, url=url)
    assert fetch_reply(cluster.config_path, early_reply.request_id, url=url) == early_reply
    assert not (data_directory / "snapshot").exists()
    run_command(f"admin restore {arguments} --set data_directory={tmp_path}/restored")
    cluster.up()


def test_answers_survive_the_loss_of_every_process(cluster, early_reply):
    latest_reply = certify_clause(cluster.config_path)
    names = [status.name for status in cluster.list_processes()]
    cluster.stop(*names, signal_number=signal.SIGKILL)
    cluster.up()
    for reply in (early_reply, latest_reply):
        assert fetch_reply(cluster.config_path, reply.request_id) == reply
    certify_clause(cluster.config_path)
