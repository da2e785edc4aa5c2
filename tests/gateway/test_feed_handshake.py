"""The start of a gateway's connection to another gateway's archive."""

from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import start_network
from tests.simulation.sockets import read_message_type


def test_archive_that_reads_open_feed_late_keeps_the_connection():
    """`unblock_links` delivers the buffered frames in one callback, as a single read does."""

    def delay_open_feed(source, destination, frame):
        if source.name == "gateway-2" and read_message_type(frame) == "OpenFeed":
            dialed_names.append(destination.name)
            links = [(source.name, destination.name)]
            loop.block_links(links)
            loop.call_later(0.3, loop.unblock_links, links)
        return [(frame, 0.0)]

    with start_network() as (cluster, clients):
        loop, machine, dialed_names = cluster.loop, cluster.machines["gateway-2"], []
        machine.process.crash()
        loop.run_for(0.1)
        loop.frame_filters.append(delay_open_feed)
        cluster.start_machine(machine)
        loop.run_for(5)
        assert sorted(dialed_names) == ["gateway-0", "gateway-1"]
        assert call_gateway(clients, machine, "id", "text").get_status() == "certified"
