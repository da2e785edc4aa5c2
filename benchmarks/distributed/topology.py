"""Which processes run on which machine."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

_ROLES = ("log", "signer", "gateway", "load")
_FIRST_CACHE_PORT = 8000


@dataclass(frozen=True)
class Machine:
    host: str
    # Such as "gateway-2". The processes of a role are numbered in the order of the machines.
    process_names: tuple[str, ...]
    node_count: int

    def list_cache_addresses(self, cache_share: float) -> list[str]:
        indices = range(round(cache_share * self.node_count))
        return [f"{self.host}:{_FIRST_CACHE_PORT + index}" for index in indices]

    def list_indices(self, role: str) -> list[int]:
        pairs = (name.split("-") for name in self.process_names)
        return [int(index) for name_role, index in pairs if name_role == role]


def parse_machines(descriptions: Iterable[str]) -> list[Machine]:
    """Parse descriptions such as "10.0.0.1=log,gateway,load,250". The number counts nodes."""
    machines, role_counts = [], Counter[str]()
    for description in descriptions:
        host, _, items = description.partition("=")
        names, node_count = [], 0
        for item in items.split(","):
            if item.isdecimal():
                node_count += int(item)
            elif item in _ROLES:
                names.append(f"{item}-{role_counts[item]}")
                role_counts[item] += 1
            else:
                raise ValueError(f"{item=} of {description!r} is not a number or one of {_ROLES}")
        machines.append(Machine(host, tuple(names), node_count))
    return machines


def list_hosts(machines: Iterable[Machine], role: str) -> list[str]:
    """Return the host of each process of `role`, by process index."""
    return [machine.host for machine in machines for _ in machine.list_indices(role)]
