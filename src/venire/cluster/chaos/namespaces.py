"""Partitions and size-limited disks, inside network and mount namespaces of this process."""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from venire.cluster.chaos.history import ChaosError
from venire.cluster.ports import format_address
from venire.transport.dialing import parse_address

# Besides the operator's processes, these two groups can be sides of a partition.
NODES: Final = "nodes"
CLIENTS: Final = "clients"

_CLONE_NEWNS: Final = 0x00020000
_CLONE_NEWNET: Final = 0x40000000
_FIRST_GROUP_ID: Final = 61_000
_OPERATOR_PORTS: Final = {
    "log": ("log-client", "log-etcd", "log-peer"),
    "signer": ("signer-peer",),
    "gateway": ("gateway-peer",),
}
_GROUP_PORTS: Final = {
    NODES: {"gateway": ("gateway-node",)},
    CLIENTS: {"gateway": ("gateway-api",)},
}
# Above etcd's three preallocated write-ahead log files of 64 MB.
_DISK_SIZE: Final = "320m"


class Namespaces:
    """Moves the calling thread, and all that it starts later, into new namespaces.

    Only this class changes firewall rules and mounts, so those of the host are never affected.
    """

    def __init__(self) -> None:
        for program in ("ip", "nft", "mount", "setpriv"):
            if shutil.which(program) is None:
                raise ChaosError(
                    f"{program} is not on PATH; install iproute2, nftables, util-linux"
                )
        if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET | _CLONE_NEWNS):
            cause = os.strerror(ctypes.get_errno())
            raise ChaosError(f"partitions and full disks need root to create namespaces: {cause}")
        _run_program("mount", "--make-rprivate", "/")
        _run_program("ip", "link", "set", "lo", "up")

    def load_rules(self, script: str) -> None:
        _run_program("nft", "--file", "-", input_text=script)

    @contextmanager
    def mount_small_disk(self, directory: Path) -> Iterator[None]:
        _run_program("mount", "-t", "tmpfs", "-o", f"size={_DISK_SIZE},mode=700", "none", directory)
        try:
            yield
        finally:
            _run_program("umount", "--lazy", directory)


class Firewall:
    """Drops packets between processes that share the loopback address.

    The process that opened a connection is known by its group ID, and the other by its port.
    """

    def __init__(self, namespaces: Namespaces, first_port: int, names: Sequence[str]) -> None:
        self._namespaces = namespaces
        self._first_port = first_port
        self._group_ids = {name: index for index, name in enumerate(names, _FIRST_GROUP_ID)}
        self.block_links(())

    def build_command_prefix(self, name: str) -> list[str]:
        return ["setpriv", f"--regid={self._group_ids[name]}", "--keep-groups"]

    def block_links(self, links: Iterable[tuple[str, str]]) -> None:
        """Drop exactly the packets from the first to the second member of each link."""
        rules = [
            "add table ip chaos",
            "add chain ip chaos output { type filter hook output priority 0; }",
            # Dropping on input gives the sender no error.
            "add chain ip chaos input { type filter hook input priority 0; }",
            "flush table ip chaos",
            *(
                f"add rule ip chaos output ct state new meta skgid {group} ct mark set {group}"
                for group in self._group_ids.values()
            ),
        ]
        for sender, receiver in links:
            rules += self._build_drop_rules(dialer=sender, listener=receiver, port_field="dport")
            rules += self._build_drop_rules(dialer=receiver, listener=sender, port_field="sport")
        self._namespaces.load_rules("\n".join(rules))

    def _build_drop_rules(self, *, dialer: str, listener: str, port_field: str) -> Iterator[str]:
        role, _, index = listener.partition("-")
        mark = self._group_ids.get(dialer, 0)
        for purpose in _GROUP_PORTS.get(dialer, _OPERATOR_PORTS).get(role, ()):
            _, port = parse_address(format_address(self._first_port, purpose, int(index)))
            yield f"add rule ip chaos input tcp {port_field} {port} ct mark {mark} drop"


def _run_program(*arguments: str | Path, input_text: str = "") -> None:
    result = subprocess.run(arguments, input=input_text, capture_output=True, text=True)
    if result.returncode:
        raise ChaosError(f"{arguments[0]} failed: {result.stderr.strip()}")
