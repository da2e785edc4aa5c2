"""The firewall drops exactly the requested direction. A child process owns the namespaces."""

import socket
import subprocess
import sys

import pytest

from venire.cluster.chaos.history import ChaosError
from venire.cluster.chaos.namespaces import Firewall, Namespaces
from venire.cluster.ports import format_address
from venire.transport.dialing import parse_address

FIRST_PORT = 20_000
UNSUPPORTED_EXIT_CODE = 77
# Copies bytes between its standard input, which is a socket, and a TCP connection.
PROXY_PROGRAM = """
import select, socket, sys
ends = [socket.socket(fileno=0), socket.create_connection(("127.0.0.1", int(sys.argv[1])))]
while data := (source := select.select(ends, [], [])[0][0]).recv(1):
    ends[1 - ends.index(source)].send(data)
"""


def is_delivered(sender, receiver, timeout_s):
    sender.send(b"x")
    receiver.settimeout(timeout_s)
    try:
        return receiver.recv(1) == b"x"
    except TimeoutError:
        return False


def check_firewall(firewall):
    address = parse_address(format_address(FIRST_PORT, "signer-peer", 0))
    listener = socket.create_server(address)
    outbound, inbound = ("gateway-0", "signer-0"), ("signer-0", "gateway-0")
    for blocked_link in (outbound, inbound):
        for link in (outbound, inbound, ("gateway-1", "signer-0"), ("signer-0", "gateway-1")):
            firewall.block_links([])
            gateway_name, (gateway_end, proxy_end) = min(link), socket.socketpair()
            command = [sys.executable, "-c", PROXY_PROGRAM, str(address[1])]
            prefix = firewall.build_command_prefix(gateway_name)
            with subprocess.Popen(prefix + command, stdin=proxy_end), gateway_end:
                ends = {gateway_name: gateway_end, "signer-0": listener.accept()[0]}
                firewall.block_links([blocked_link])
                is_open = link != blocked_link
                assert is_delivered(*map(ends.get, link), 10 if is_open else 0.3) == is_open, link


def test_firewall_blocks_one_direction_of_one_link():
    result = subprocess.run([sys.executable, __file__], capture_output=True, text=True)
    if result.returncode == UNSUPPORTED_EXIT_CODE:
        pytest.skip(result.stdout)
    assert result.returncode == 0, result.stderr


if __name__ == "__main__":
    try:
        namespaces = Namespaces()
    except ChaosError as error:
        print(error)
        sys.exit(UNSUPPORTED_EXIT_CODE)
    check_firewall(Firewall(namespaces, FIRST_PORT, ["gateway-0", "gateway-1", "signer-0"]))
