"""A node that runs as a fork of the cluster's fork server."""

import gc
import importlib

from venire.cluster.layout import Layout, ProcessSpec
from venire.node.config import NodeConfig
from venire.node.engines import load_shipped_engine
from venire.node.main import run_node
from venire.node.node import Node
from venire.runtime import tune_garbage_collector


def prepare_parent(*, is_dishonest: bool) -> None:
    """Load everything that the nodes can share, before the first of them is forked."""
    if is_dishonest:
        importlib.import_module("venire.cluster.dishonest.strategies")
    load_shipped_engine()
    gc.collect()
    tune_garbage_collector()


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
