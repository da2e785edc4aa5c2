"""A member rejoins while it reaches one that is cut off from the quorum."""

import asyncio
import contextlib
import shutil

import pytest

from tests.log.harness import LogCluster, read_records
from tests.support.waiting import wait_until_async
from venire.log.etcd.command import get_peer_url
from venire.log.etcd.rejoin import fetch_member_list
from venire.transport.dialing import parse_address
from venire.transport.tls import create_server_context

RESPONSE_FORMAT = b"HTTP/1.0 200 OK\r\nX-Etcd-Cluster-ID: 1\r\nContent-Length: %d\r\n\r\n%b"


@pytest.fixture
async def rejoin(tmp_path):
    """A server with an old member list stands in for the cut-off member."""

    async def send_member_list(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if (await reader.readline()).startswith(b"GET /members "):
                writer.write(RESPONSE_FORMAT % (len(member_list), member_list))

    async with LogCluster(tmp_path, "etcd", member_count=5) as cluster:
        isolated, index, *_ = sorted(cluster.indices, key=lambda i: get_peer_url(cluster.peers[i]))
        config, peer = cluster.configs[isolated], cluster.peers[isolated]
        member_list = b""
        while not member_list:
            with contextlib.suppress(TimeoutError):
                member_list = await fetch_member_list(config, peer)
        cluster.kill_members(isolated, index)
        shutil.rmtree(cluster.configs[index].data_directory)
        context = create_server_context(config.tls, require_client_certificate=True)
        address = parse_address(peer.peer_address)
        server = await asyncio.start_server(send_member_list, *address, ssl=context)
        with contextlib.closing(server):
            cluster.start_members(index)
            await wait_until_async(lambda: cluster.is_etcd_running(index), timeout_s=90)
            yield cluster, index, server


async def test_member_keeps_running_and_rejoins_after_the_partition(rejoin):
    cluster, index, server = rejoin
    server.close()
    await cluster.wait_for_voters(index)


async def test_member_rejoins_during_the_partition(rejoin):
    cluster, index, _ = rejoin
    assert cluster.is_etcd_running(index)
    assert "does not list this learner" in cluster.read_output(index)
    await cluster.log.append(b"record")
    await cluster.wait_for_voters(index)
    log = cluster.open_client(addresses=(cluster.configs[index].listen_address,))
    assert [record.data for record in await read_records(log)] == [b"record"]
