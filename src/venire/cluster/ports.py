"""A cluster's block of loopback ports.

Its fork server holds the first port, which keeps other clusters out of the whole block. Blocks lie
below the ephemeral range, so no outgoing connection takes the port of a stopped process. A link in
the user's state directory reserves the block of a stopped cluster, while its directory exists.
"""

import os
import random
import socket
from collections.abc import Iterator
from contextlib import suppress
from ipaddress import IPv4Address
from pathlib import Path
from typing import Final

from venire.cluster.layout import ClusterError, Layout
from venire.cluster.settings import ClusterSettings
from venire.files import InvalidFileError, read_json

HOST: Final = "127.0.0.1"
BLOCK_SIZE: Final = 128
_BLOCK_COUNT: Final = 100
# Offsets within the block, by process index.
_OFFSETS: Final = {
    "log-client": range(1, 6),
    "log-peer": range(6, 11),
    "log-etcd": range(11, 16),
    "signer-peer": range(17, 34),
    "signer-monitoring": range(34, 51),
    "gateway-api": range(51, 76),
    "gateway-peer": range(76, 101),
    "gateway-node": range(101, 126),
}
_CACHE_OFFSET: Final = 126
_FIRST_NODE_HOST: Final = IPv4Address("127.1.0.0")
_EPHEMERAL_RANGE_PATH: Final = Path("/proc/sys/net/ipv4/ip_local_port_range")
_DEFAULT_FIRST_EPHEMERAL_PORT: Final = 32768


def format_address(first_port: int, purpose: str, process_index: int) -> str:
    offsets = _OFFSETS[purpose]
    if process_index >= len(offsets):
        raise ClusterError(f"a local cluster has only {len(offsets)} {purpose} ports")
    return f"{HOST}:{first_port + offsets[process_index]}"


def get_node_host(node_index: int) -> str:
    """Return a loopback address of the node's own. Only Linux routes it without set-up."""
    return str(_FIRST_NODE_HOST + node_index)


def format_cache_address(first_port: int, node_index: int) -> str:
    return f"{get_node_host(node_index)}:{first_port + _CACHE_OFFSET}"


def bind_port(port: int) -> socket.socket:
    return socket.create_server((HOST, port))


def iterate_blocks() -> Iterator[int]:
    """Yield the first port of each block outside the ephemeral range, in random order."""
    low, high = _DEFAULT_FIRST_EPHEMERAL_PORT, 65535
    if _EPHEMERAL_RANGE_PATH.exists():
        low, high = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    starts = range(2048, 65536, BLOCK_SIZE)
    blocks = [port for port in starts if port + BLOCK_SIZE <= low][-_BLOCK_COUNT:]
    blocks = blocks or [port for port in starts if port > high]
    yield from random.SystemRandom().sample(blocks, len(blocks))


def reserve_block(first_port: int, cluster_directory: Path) -> None:
    """Without a writable state directory, only the running fork server reserves the block."""
    with suppress(OSError, RuntimeError):
        path = _get_reservation_path(first_port)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.unlink(missing_ok=True)
        path.symlink_to(cluster_directory.absolute())


def is_block_reserved(first_port: int) -> bool:
    """Return whether the cluster that reserved the block still exists, and still has it."""
    with suppress(OSError, RuntimeError, InvalidFileError):
        settings_path = Layout(_get_reservation_path(first_port)).settings_path
        network = read_json(settings_path, ClusterSettings).network
        return network is not None and network.first_port == first_port
    return False


def _get_reservation_path(first_port: int) -> Path:
    """Raise RuntimeError if the user has no home directory."""
    directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
    return directory / "venire/port-blocks" / str(first_port)


def is_block_unused(first_port: int) -> bool:
    """Return whether every port after `first_port` can be bound."""
    try:
        for port in range(first_port + 1, first_port + BLOCK_SIZE):
            bind_port(port).close()
    except OSError:
        return False
    return True
