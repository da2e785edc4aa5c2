"""Loopback ports that no concurrent test process or local cluster can be given."""

import contextlib
import functools
import itertools

from venire.cluster import ports

_PORT_OFFSETS = itertools.cycle(range(1, ports.BLOCK_SIZE))


def reserve_port_block():
    """Return a socket on the first port of an unused block, which is reserved until it closes."""
    for first_port in ports.iterate_blocks():
        with contextlib.suppress(OSError):
            reservation = ports.bind_port(first_port)
            if ports.is_block_unused(first_port):
                return reservation
            reservation.close()
    raise OSError("no block of loopback ports is unused")


_reserve_process_block = functools.cache(reserve_port_block)


def allocate_address():
    """Return the next unbound address, round-robin, in a block that this process has reserved."""
    host, first_port = _reserve_process_block().getsockname()
    for offset in itertools.islice(_PORT_OFFSETS, ports.BLOCK_SIZE):
        with contextlib.suppress(OSError), ports.bind_port(first_port + offset):
            return f"{host}:{first_port + offset}"
    raise OSError(f"every port of the block at {first_port=} is bound")
