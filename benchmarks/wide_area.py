"""Runs a command in a network namespace that spreads a local cluster's nodes over distant sites.

    python -m benchmarks.wide_area --uplink-mbit-s 400 -- venire bench --caches 400

It needs root and iproute2, but no netem. TCP is the kernel's, with 1,500-byte packets. Every packet
to or from a node passes through a TUN device, which delays, drops and limits it. The path between
two nodes leads through the operator's location, but not through its uplink. The operator's egress
to the nodes, with all headers from IP up, is printed to standard error every few seconds, with the
most that this script lagged. Latencies are too high by up to that lag per packet.
"""

import fcntl
import heapq
import math
import multiprocessing
import os
import random
import struct
import subprocess
import sys
import time
from contextlib import suppress
from itertools import count
from pathlib import Path

import click

from venire.cluster.chaos.namespaces import Namespaces

DEVICE_NAME = "wan"
MTU_BYTES = 1500
POLL_INTERVAL_S = 0.001
BUFFER_TIME_S = 0.2
REPORT_INTERVAL_S = 5
TUNSETIFF = 0x400454CA
TUNSETOFFLOAD = 0x400454D0
TUN_FLAGS = 0x0001 | 0x0100 | 0x1000 | 0x4000  # IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI, IFF_VNET_HDR
OFFLOAD_FLAGS = 0x01 | 0x02  # TUN_F_CSUM, TUN_F_TSO4
# One read returns a burst of TCP segments: a virtio header, one IP and TCP header, and payloads.
IP_OFFSET, TCP_OFFSET = 10, 30
HEADER_SIZE_BYTES = 52  # Of IP and TCP with timestamps.
SEGMENT_SIZE_BYTES = MTU_BYTES - HEADER_SIZE_BYTES
# The addresses of venire.cluster.ports.get_node_host, whose low 16 bits are the node's index.
NODE_NETWORK = "127.1.0.0/16"
ADDRESS_FIELDS = struct.Struct(f">{IP_OFFSET + 13}xBHxBH")
OPERATOR_INDEX = 2**16
# A host from this index on is a server inside its site, with no delay or limit toward its nodes.
FIRST_SERVER_INDEX = 60_000
# The round trip to the operator and its jitter in ms, and the loss each way in percent.
DEFAULT_SITES = [(15.0, 5.0, 0.0), (80.0, 15.0, 0.2), (200.0, 30.0, 0.5)]


def open_device_queue():
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE_NAME.encode(), TUN_FLAGS))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, OFFLOAD_FLAGS)
    return descriptor


def split_segments(packet):
    """Return one packet per segment of a burst. The kernel verifies no offloaded TCP checksum."""
    if len(packet) <= IP_OFFSET + MTU_BYTES:
        return [packet]
    payload_offset, packets = TCP_OFFSET + 4 * (packet[TCP_OFFSET + 12] >> 4), []
    [first_sequence] = struct.unpack_from(">I", packet, TCP_OFFSET + 4)
    for start in range(payload_offset, len(packet), SEGMENT_SIZE_BYTES):
        part = bytearray(packet[:payload_offset] + packet[start : start + SEGMENT_SIZE_BYTES])
        sequence = (first_sequence + start - payload_offset) % 2**32
        struct.pack_into(">I", part, TCP_OFFSET + 4, sequence)
        if start + SEGMENT_SIZE_BYTES < len(packet):
            part[TCP_OFFSET + 13] &= ~0x09  # Only the last segment has FIN and PSH.
        struct.pack_into(">H", part, IP_OFFSET + 2, len(part) - IP_OFFSET)
        struct.pack_into(">H", part, IP_OFFSET + 10, 0)
        checksum = -sum(struct.unpack_from(">10H", part, IP_OFFSET)) % 0xFFFF
        struct.pack_into(">H", part, IP_OFFSET + 10, checksum)
        packets.append(part)
    return packets


def drop_segments(packet, segment_count, loss_share):
    """Return the packets that remain if each segment is lost independently."""
    intact_count = math.log(1 - random.random()) / math.log(1 - loss_share)
    if intact_count >= segment_count:
        return [packet]
    parts, lost_index = split_segments(packet), int(intact_count)
    later_parts = [part for part in parts[lost_index + 1 :] if random.random() >= loss_share]
    return parts[:lost_index] + later_parts


def forward_packets(
    descriptor, counters, departure_times_s, sites, rates, partition_times_s, isolation_path
):
    """Write each packet back to the device, which then delivers it, once it is due.

    `counters` holds the operator's egress in bytes, and the longest iteration in seconds.
    """
    # Otherwise the time spent waiting for a core would add to the delay.
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    locations = [*sites, (0.0, 0.0, 0.0)]
    paths = [
        [((a[0] + b[0]) / 2000, (a[1] + b[1]) / 2000, (a[2] + b[2]) / 100) for b in locations]
        for a in locations
    ]
    queue, sequence, latest_times_s = [], count(), {}
    now_s = time.monotonic()
    while True:
        time.sleep(POLL_INTERVAL_S)
        previous_s, now_s = now_s, time.monotonic()
        counters[1] = max(counters[1], now_s - previous_s)
        cut_site = len(sites) - 1 if partition_times_s[0] <= now_s < partition_times_s[1] else None
        is_isolated = isolation_path and isolation_path.exists()
        with suppress(BlockingIOError):
            while packet := os.read(descriptor, IP_OFFSET + 2**16):
                payload_bytes = len(packet) - IP_OFFSET - HEADER_SIZE_BYTES
                segment_count = math.ceil(payload_bytes / SEGMENT_SIZE_BYTES) or 1
                size_bytes = payload_bytes + segment_count * HEADER_SIZE_BYTES
                fields = is_from_node, source, is_to_node, destination = ADDRESS_FIELDS.unpack_from(
                    packet
                )
                source_site = source % len(sites) if is_from_node else -1
                destination_site = destination % len(sites) if is_to_node else -1
                if not is_from_node:
                    source = OPERATOR_INDEX
                    counters[0] += size_bytes
                elif is_to_node and is_isolated:
                    continue
                elif is_to_node and max(source, destination) >= FIRST_SERVER_INDEX:
                    os.write(descriptor, packet)
                    continue
                departure_s = max(departure_times_s[source], now_s)
                if departure_s > now_s + BUFFER_TIME_S:
                    continue
                departure_s += size_bytes / rates[is_from_node > 0]
                departure_times_s[source] = departure_s
                delay_s, jitter_s, loss_share = paths[source_site][destination_site]
                if cut_site in (source_site, destination_site):
                    continue
                # Jitter reorders no packets between two hosts.
                arrival_s = departure_s + delay_s + jitter_s * random.random() - POLL_INTERVAL_S
                arrival_s = latest_times_s[fields] = max(arrival_s, latest_times_s.get(fields, 0))
                parts = drop_segments(packet, segment_count, loss_share) if loss_share else [packet]
                for part in parts:
                    heapq.heappush(queue, (arrival_s, next(sequence), part))
        while queue and queue[0][0] <= now_s:
            os.write(descriptor, heapq.heappop(queue)[2])


def configure_device():
    for arguments in (
        f"link set {DEVICE_NAME} addrgenmode none",
        f"link set {DEVICE_NAME} mtu {MTU_BYTES} txqueuelen 20000 up",
        f"route add 127.0.0.0/8 dev {DEVICE_NAME} src 127.0.0.1 table 100",
        "rule add priority 20 lookup local",
        "rule delete priority 0",
        f"rule add priority 10 iif lo to {NODE_NETWORK} lookup 100",
        f"rule add priority 11 iif lo from {NODE_NETWORK} lookup 100",
    ):
        subprocess.run(["ip", *arguments.split()], check=True)
    # A burst of the initial window then costs this script one read.
    Path("/proc/sys/net/ipv4/tcp_min_tso_segs").write_text("10")
    for device_name in ("all", DEVICE_NAME):
        for name, value in {"route_localnet": "1", "accept_local": "1", "rp_filter": "0"}.items():
            Path("/proc/sys/net/ipv4/conf", device_name, name).write_text(value)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option(
    "--site",
    "sites",
    type=(float, float, float),
    multiple=True,
    default=DEFAULT_SITES,
    metavar="ROUND_TRIP_MS JITTER_MS LOSS_PERCENT",
    help="Repeatable. The nodes are split equally.",
)
@click.option("--uplink-mbit-s", default=100_000.0, help="The operator's, for all gateways.")
@click.option("--node-mbit-s", default=50.0, help="Each node's upload.")
@click.option(
    "--partition",
    "partition_s",
    type=(float, float),
    default=(0.0, 0.0),
    metavar="START END",
    help="Disconnect the last site between these seconds after the start.",
)
@click.option(
    "--isolate-nodes-if",
    "isolation_path",
    type=Path,
    help="While this file exists, no node reaches another, so all caches are lost.",
)
@click.option("--processes", "process_count", default=6)
@click.option("--variant", default="", metavar="MODULE", help="Imported by every Python process.")
@click.argument("command", nargs=-1, required=True)
def main(
    sites, uplink_mbit_s, node_mbit_s, partition_s, isolation_path, process_count, variant, command
):
    Namespaces()
    context = multiprocessing.get_context("fork")

    def create_shared_floats(length):
        return memoryview(context.RawArray("d", length)).cast("B").cast("d")

    counters = [create_shared_floats(2) for _ in range(process_count)]
    arguments = (
        create_shared_floats(OPERATOR_INDEX + 1),
        sites,
        (uplink_mbit_s * 125_000, node_mbit_s * 125_000),
        [time.monotonic() + offset_s for offset_s in partition_s],
        isolation_path,
    )
    for counter in counters:
        context.Process(
            target=forward_packets, args=[open_device_queue(), counter, *arguments], daemon=True
        ).start()
    configure_device()
    paths = [Path(__file__).with_name("wide_area_startup"), Path(__file__).parents[1]]
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join(map(str, paths)),
        "WIDE_AREA_VARIANT": variant,
    }
    process, previous_bytes = subprocess.Popen(command, env=environment), 0
    for time_s in count(REPORT_INTERVAL_S, REPORT_INTERVAL_S):
        with suppress(subprocess.TimeoutExpired):
            sys.exit(process.wait(REPORT_INTERVAL_S))
        total_bytes = sum(counter[0] for counter in counters)
        mbit_s = (total_bytes - previous_bytes) / REPORT_INTERVAL_S / 125_000
        lag_ms = 1000 * max(counter[1] for counter in counters)
        click.echo(f"{time_s:4} s: egress {mbit_s:.0f} Mbit/s, lag {lag_ms:.0f} ms", err=True)
        for counter in counters:
            counter[1] = 0
        previous_bytes = total_bytes


if __name__ == "__main__":
    main()
