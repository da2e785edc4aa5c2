"""A member's connections to its peers, against a replaced `socket.getaddrinfo`."""

import asyncio
import socket
from contextlib import closing

import pytest
from msgspec.structs import replace

from tests.log.harness import LogCluster
from tests.support.dns import FakeDns
from tests.support.waiting import wait_until_async
from venire.log.config import LogPeer
from venire.log.etcd.bootstrap import wait_for_new_peers
from venire.log.etcd.channel import MemberChannel, create_channel_context, messages
from venire.log.etcd.raft_log import RaftLogEnd, announce_log_end, fetch_log_end
from venire.log.etcd.rejoin import fetch_member_list
from venire.runtime import cancel_tasks

LOST_PEER = LogPeer("log-1", "lost.invalid:1", "lost.invalid:1")


async def send_request(config, peer):
    with closing(MemberChannel(peer.etcd_address, create_channel_context(config.tls))) as channel:
        await channel.send_request(messages.StatusRequest())


async def greet_peer(config, peer):
    await wait_for_new_peers(replace(config, members=(config.get_own_peer(), peer)))


@pytest.mark.parametrize("connect", [send_request, fetch_log_end, fetch_member_list, greet_peer])
async def test_retries_to_a_name_without_replies_share_one_lookup(tmp_path, monkeypatch, connect):
    [config], dns = LogCluster(tmp_path, "embedded").configs, FakeDns()
    dns.silent_names = {"lost.invalid"}
    monkeypatch.setattr(socket, "getaddrinfo", dns.getaddrinfo)
    try:
        for _ in range(5):
            attempt = asyncio.create_task(connect(config, LOST_PEER))
            await asyncio.sleep(0.05)
            await wait_until_async(lambda: dns.lookup_counts["lost.invalid"])
            await cancel_tasks(attempt)
        assert dns.lookup_counts["lost.invalid"] == 1
        own_peer, end = config.get_own_peer(), RaftLogEnd(2, 3)
        address = own_peer.etcd_address.replace("127.0.0.1", "live.invalid")
        async with announce_log_end(config, end):
            assert await fetch_log_end(config, replace(own_peer, etcd_address=address)) == end
    finally:
        dns.reply_event.set()
