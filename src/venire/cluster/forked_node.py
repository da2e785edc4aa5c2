"""A node that runs as a fork of the cluster's fork server."""

import asyncio
import gc
import importlib
import ssl
from contextlib import suppress

import msgspec
import uvloop

from venire.cluster.layout import Layout, ProcessSpec
from venire.node.config import Identity, NodeConfig
from venire.node.engines import load_shipped_engine
from venire.node.main import run_node
from venire.node.node import Node
from venire.node.status import StatusReport
from venire.protocol import ed25519
from venire.protocol.invitation import Invitation
from venire.runtime import tune_garbage_collector
from venire.transport.authority import create_authority
from venire.transport.tls import create_anonymous_client_context


def prepare_parent(*, is_dishonest: bool) -> None:
    """Load everything that the nodes can share, before the first of them is forked."""
    if is_dishonest:
        importlib.import_module("venire.cluster.dishonest.strategies")
    load_shipped_engine()
    _initialize_libraries()
    gc.collect()
    tune_garbage_collector()


def _initialize_libraries() -> None:
    """Build the tables that libraries create at first use, which would cost each node 3 MiB."""
    context = create_anonymous_client_context(create_authority().certificate_pem)
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_hostname="venire").do_handshake()
    ed25519.sign_message(ed25519.generate_secret_key(), b"")
    uvloop.run(asyncio.sleep(0))
    for record_type in (Identity, Invitation, StatusReport):
        msgspec.json.Decoder(record_type)


def run_forked_node(layout: Layout, spec: ProcessSpec) -> None:
    config = NodeConfig(
        identity_path=layout.get_identity_path(spec.name),
        data_directory=layout.get_data_directory(spec.name),
        invite=spec.invite,
    )
    if spec.strategy is None:
        node = Node(config)
    else:
        from venire.cluster.dishonest import create_dishonest_node

        node = create_dishonest_node(config, spec.strategy, switch_path=layout.switch_path)
    run_node(node, name=spec.name)
