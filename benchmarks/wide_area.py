"""Runs a command in a network namespace that delays and drops a local cluster's node traffic.

    python -m benchmarks.wide_area -- venire bench --nodes 1500 --rate 9000

It needs root, iproute2 and nftables, but no netem. TCP is the kernel's, with 1,500-byte packets.
Only connections to the gateways' node ports pass through the emulated link, a TUN device.
"""

import fcntl
import multiprocessing
import os
import random
import struct
import subprocess
import sys
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

import click

from venire.cluster.chaos.namespaces import Namespaces

DEVICE_NAME = "wan"
MTU_BYTES = 1500
POLL_INTERVAL_S = 0.001
BUFFER_TIME_S = 0.2
TUNSETIFF = 0x400454CA
TUN_FLAGS = 0x0001 | 0x0100 | 0x1000  # IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI
SYN_FLAG = 0x02
# The ports and the flags, after an IPv4 header without options.
TCP_FIELDS = struct.Struct(">20xHH9xB")
# Node ports are offsets 101 to 125 of a cluster's block: see venire.cluster.ports.
NAT_RULES = f"""
table ip wide_area {{
    chain output {{
        type nat hook output priority -100
        tcp dport < 32768 tcp dport & 127 >= 101 dnat to 192.0.2.2
    }}
    chain postrouting {{
        type nat hook postrouting priority 100
        oifname {DEVICE_NAME} snat to 192.0.2.1
    }}
    chain prerouting {{
        type nat hook prerouting priority -100
        iifname {DEVICE_NAME} dnat to 127.0.0.1
    }}
}}
"""


def open_device_queue():
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), TUN_FLAGS))
    return descriptor


def is_partitioned(packet):
    """Select a third of the connections, and all new ones, since a node redials from any port."""
    source_port, destination_port, flags = TCP_FIELDS.unpack_from(packet)
    return flags & SYN_FLAG or max(source_port, destination_port) % 3 == 0


def reflect_packets(descriptor, *, delay_s, loss_share, bytes_per_s, partition_times_s):
    """Return each packet after `delay_s` with its addresses swapped, which keeps its checksums."""
    # Otherwise the time spent waiting for a core would add to the delay.
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    queue, departure_s = deque(), 0.0
    while True:
        time.sleep(POLL_INTERVAL_S)
        now_s = time.monotonic()
        departure_s = max(departure_s, now_s)
        has_partition = partition_times_s[0] <= now_s < partition_times_s[1]
        with suppress(BlockingIOError):
            while packet := os.read(descriptor, MTU_BYTES):
                if departure_s > now_s + BUFFER_TIME_S:
                    continue
                departure_s += len(packet) / bytes_per_s
                if random.random() >= loss_share and not (has_partition and is_partitioned(packet)):
                    swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                    queue.append((departure_s + delay_s - POLL_INTERVAL_S, swapped))
        while queue and queue[0][0] <= now_s:
            os.write(descriptor, queue.popleft()[1])


def configure_device(namespaces):
    for arguments in (
        f"address add 192.0.2.1/24 dev {DEVICE_NAME}",
        f"link set {DEVICE_NAME} mtu {MTU_BYTES} txqueuelen 20000 up",
    ):
        subprocess.run(["ip", *arguments.split()], check=True)
    settings_directory = Path("/proc/sys/net/ipv4")
    (settings_directory / "conf" / DEVICE_NAME / "route_localnet").write_text("1")
    # All nodes have one address here, and would otherwise inherit each other's TCP state.
    (settings_directory / "tcp_no_metrics_save").write_text("1")
    namespaces.load_rules(NAT_RULES)


@click.command(help=__doc__)
@click.option("--round-trip-ms", default=80.0, show_default=True)
@click.option("--loss-percent", default=0.5, show_default=True, help="In each direction.")
@click.option("--mbit-per-s", default=10_000.0, show_default=True, help="For all traffic.")
@click.option(
    "--partition",
    "partition_s",
    type=(float, float),
    default=(0.0, 0.0),
    metavar="START END",
    help="Disconnect a third of the nodes between these seconds after the start.",
)
@click.option("--processes", "process_count", default=2, show_default=True)
@click.argument("command", nargs=-1, required=True)
def main(round_trip_ms, loss_percent, mbit_per_s, partition_s, process_count, command):
    namespaces = Namespaces()
    options = {
        "delay_s": round_trip_ms / 2000,
        "loss_share": loss_percent / 100,
        "bytes_per_s": mbit_per_s * 1e6 / 8 / process_count,
        "partition_times_s": [time.monotonic() + offset_s for offset_s in partition_s],
    }
    for _ in range(process_count):
        multiprocessing.get_context("fork").Process(
            target=reflect_packets, args=[open_device_queue()], kwargs=options, daemon=True
        ).start()
    configure_device(namespaces)
    sys.exit(subprocess.call(command))


if __name__ == "__main__":
    main()
