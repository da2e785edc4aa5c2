"""Makes each node of a local cluster dial from its own loopback address, which selects its site."""

import importlib
import os
import socket
import sys

if module_name := os.environ.get("WIDE_AREA_VARIANT"):
    importlib.import_module(module_name)

if "venire.cluster.fork_server" in sys.orig_argv:
    from venire.cluster import forked_node
    from venire.cluster.ports import get_node_host

    def run_bound_node(layout, spec, run_node=forked_node.run_forked_node):
        def connect_from_host(tcp_socket, address, connect=socket.socket.connect):
            tcp_socket.bind((get_node_host(int(spec.name.removeprefix("node-"))), 0))
            connect(tcp_socket, address)

        socket.socket.connect = connect_from_host
        run_node(layout, spec)

    forked_node.run_forked_node = run_bound_node
