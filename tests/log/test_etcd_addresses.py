"""Members that restart with their disks at other addresses."""

from msgspec.structs import replace

from tests.log.harness import LogCluster, read_records
from tests.support.ports import allocate_address
from venire.log.etcd.channel import messages
from venire.log.etcd.command import get_peer_url


async def test_moved_members_form_a_quorum_without_the_third(tmp_path):
    async with LogCluster(tmp_path, "etcd") as cluster:
        await cluster.log.append(b"first")
        for index in range(2):
            cluster.kill_members(index)
            peers = list(cluster.peers)
            peers[index] = replace(peers[index], peer_address=allocate_address())
            cluster.peers = tuple(peers)
            cluster.configs = [replace(item, members=cluster.peers) for item in cluster.configs]
            cluster.start_members(index)
            await cluster.wait_for_voters(index)
            response = await cluster.call_member(index, messages.MemberListRequest())
            urls = {url for member in response.members for url in member.peerURLs}
            assert urls == set(map(get_peer_url, peers))
        cluster.kill_members(2)
        await cluster.log.append(b"second")
        records = await read_records(cluster.log)
        assert [record.data for record in records] == [b"first", b"second"]
