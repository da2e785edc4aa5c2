"""A node that runs as a fork of the cluster's fork server."""

import asyncio
import gc
import importlib
import ssl
from contextlib import suppress
from functools import cache
from typing import cast

import msgspec
import uvloop

from venire.cluster import slow_machine
from venire.cluster.layout import Layout, ProcessSpec
from venire.cluster.ports import format_cache_address
from venire.cluster.settings import ClusterSettings
from venire.files import read_json
from venire.model.weights import InvalidModelError
from venire.node.config import Identity, NodeConfig
from venire.node.engines import load_preloaded_segments, load_shipped_engine, preload_model
from venire.node.execution import run_task, sign_result
from venire.node.main import run_node
from venire.node.node import Node
from venire.node.session import Session
from venire.node.status import StatusReport
from venire.protocol import ed25519
from venire.protocol.committee import Draw
from venire.protocol.encoding import ZERO_HASH
from venire.protocol.invitation import Invitation
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.messages import Claim, Task
from venire.runtime import tune_garbage_collector
from venire.transport.authority import create_authority
from venire.transport.compression import compress_claim, compress_inputs
from venire.transport.tls import create_anonymous_client_context


def prepare_parent(layout: Layout, *, is_dishonest: bool) -> None:
    """Load everything that the nodes can share, before the first of them is forked."""
    if is_dishonest:
        importlib.import_module("venire.cluster.dishonest.node")
    load_shipped_engine()
    for path in (paths := list(layout.model_directory.glob("*.model"))):
        # Nodes report an invalid file if the policy lists it.
        with suppress(InvalidModelError):
            preload_model(path)
    network = read_json(layout.settings_path, ClusterSettings).network if paths else None
    if not (network and network.node_memory_limit):
        load_preloaded_segments()
    _initialize_libraries()
    copy_task_pages()
    gc.collect()
    _fill_heap()
    tune_garbage_collector()


@cache
def _fill_heap() -> list[bytes]:
    """Occupy the free blocks, so that a node's own objects share few pages: journal/node-cost.md.

    The cache keeps the result alive. Sizes from 512 bytes on fill the C library's heap.
    """
    sizes = [size for size in range(15, 224, 16) for _ in range(5000 if size < 96 else 1000)]
    sizes += [size for size in (16_384, 2048, 512) for _ in range(2**20 // size)]
    return list(map(bytes, sizes))


def _initialize_libraries() -> None:
    """Build the tables that libraries create at first use, which would cost each node 3 MiB."""
    context = create_anonymous_client_context(create_authority().certificate_pem)
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_hostname="venire").do_handshake()
    ed25519.sign_message(ed25519.generate_secret_key(), b"")
    uvloop.run(asyncio.sleep(0))
    for record_type in (ClusterSettings, Identity, Invitation, StatusReport):
        msgspec.json.Decoder(record_type)


@cache
def _encode_sample_task(draw: Draw | None) -> bytes:
    task = Task(
        task_id=0,
        sent_ms=0.0,
        ttl_ms=0,
        model_id=load_shipped_engine()[0],
        segment_index=0,
        segment_count=SEGMENT_COUNT,
        draw=draw,
        keyed_salts=(2 * ZERO_HASH,),
        inputs=(b"sample " * 200,),
    )
    return msgspec.msgpack.encode(compress_inputs(task))


def copy_task_pages() -> None:
    """Run sample tasks, so that no real one waits for copy-on-write faults: journal/node-cost.md.

    A node that is not a fork has no such faults.
    """
    for draw in (None, Draw(ZERO_HASH, bytes(48))):
        task = cast(Task, Session.decoder.decode(_encode_sample_task(draw)))
        result = run_task(load_shipped_engine()[1], task)
        reply = sign_result(task, result, network_id=ZERO_HASH, secret_key=1)
        msgspec.msgpack.encode(compress_claim(reply) if isinstance(reply, Claim) else reply)


def run_forked_node(layout: Layout, spec: ProcessSpec) -> None:
    settings = read_json(layout.settings_path, ClusterSettings)
    network = settings.network
    node_index, cache_address = int(spec.name.removeprefix("node-")), None
    if network and node_index < network.cache_count:
        cache_address = format_cache_address(network.first_port, node_index)
    elif node_index < len(settings.cache_addresses):
        cache_address = settings.cache_addresses[node_index]
    config = NodeConfig(
        identity_path=layout.get_identity_path(spec.name),
        data_directory=layout.get_data_directory(spec.name),
        invite=spec.invite,
        memory_limit=network.node_memory_limit if network else None,
        cache_listen_address=cache_address,
        allows_private_caches=True,
    )
    is_slow = network and slow_machine.compute_speed_quantile(node_index) < network.slow_share
    machine = slow_machine.SlowMachine(
        segment_ms=settings.segment_ms / slow_machine.compute_emulated_speed(node_index),
        slowdown=slow_machine.SLOWDOWN_FACTOR if is_slow else 1,
    )
    if spec.strategy is not None:
        from venire.cluster.dishonest import create_dishonest_node

        node = create_dishonest_node(
            config, spec.strategy, switch_path=layout.switch_path, machine=machine
        )
    else:
        node = Node(config, machine)
    copy_task_pages()
    run_node(node, name=spec.name)
