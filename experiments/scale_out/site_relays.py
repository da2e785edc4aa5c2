"""Moves each gateway's relays into the three sites, so a task crosses to a site only once.

    python -m benchmarks.wide_area --variant experiments.scale_out.site_relays -- venire bench

The comparison is in journal/caches.md. A relay holds its gateway's TLS key and sees plaintext, and
a broken tunnel stops the gateway. The tunnel here is plain TCP, which favors this design.
"""

import socket
import sys
from functools import partial

from benchmarks.wide_area import DEFAULT_SITES, FIRST_SERVER_INDEX
from venire.cluster.ports import HOST, get_node_host

SITE_HOSTS = [get_node_host(FIRST_SERVER_INDEX + index) for index in range(len(DEFAULT_SITES))]


def connect_to_site_relay(tcp_socket, address, connect=socket.socket.connect):
    node_index = int.from_bytes(socket.inet_aton(tcp_socket.getsockname()[0])[2:])
    connect(tcp_socket, (SITE_HOSTS[node_index % len(SITE_HOSTS)], address[1]))


def run_site_relay(config, network_id, host, tunnel_address, parent_socket):
    tunnel = socket.create_connection(tunnel_address, source_address=(host, 0))
    round_trip_ms = DEFAULT_SITES[SITE_HOSTS.index(host)][0]
    relay.read_round_trip_ms = lambda transport: round_trip_ms
    server_sockets = list(relay.open_server_sockets(config.node_listen_address.replace(HOST, host)))
    relay.run_service(relay.serve_relay(config, network_id, server_sockets, tunnel), name="relay")


def fork_site_relays(config, *, network_id):
    with socket.create_server((HOST, 0)) as listener:
        # CUBIC cannot fill a path with random loss.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        for host in SITE_HOSTS:
            run = partial(run_site_relay, config, network_id, host, listener.getsockname())
            relay.fork_child(run, name="relay")
        return [listener.accept()[0] for _ in SITE_HOSTS]


if "venire.cluster.fork_server" in sys.orig_argv:
    socket.socket.connect = connect_to_site_relay
elif "gateway" in sys.orig_argv:
    import uvloop

    from venire.gateway.delivery import relay

    def create_stream_connection(loop, factory, *, sock, create=uvloop.Loop.create_unix_connection):
        if sock.family == socket.AF_UNIX:
            return create(loop, factory, sock=sock)
        return loop.create_connection(factory, sock=sock)

    relay.fork_relays = fork_site_relays
    uvloop.Loop.create_unix_connection = create_stream_connection
