"""A task sender, a relay and production nodes in one event loop, connected by loopback sockets."""

import asyncio
import random
import socket
from collections import Counter, defaultdict
from copy import copy
from itertools import count
from types import SimpleNamespace

from tests.support.fakes import FAKE_MANIFEST
from tests.support.keys import NetworkKeys
from tests.support.ports import allocate_address
from venire.clock import read_clock_ms
from venire.gateway.delivery.links import RelayConnection, deliver_message
from venire.gateway.delivery.relay import serve_relay
from venire.gateway.delivery.sender import TaskSender
from venire.node.config import Identity, NodeConfig, save_identity
from venire.node.node import Node
from venire.protocol import bls, messages
from venire.protocol.evidence import Draw
from venire.transport.accepting import open_server_sockets
from venire.transport.authority import create_authority, issue_tls_files

GATEWAY_NAME = "gateway-0"


async def wait_until(is_satisfied):
    async with asyncio.timeout(60):
        while not is_satisfied():
            await asyncio.sleep(0.01)


class ScriptedNode(Node):
    """As a cache, it sends `alter_response(response)`."""

    alter_response = bytes

    def send_blob(self, connection, response):
        connection.send_response(self.alter_response(response))


class Network:
    def __init__(self, directory, manifest=FAKE_MANIFEST):
        self._manifest = manifest
        self.directory = directory
        self.keys = NetworkKeys(manifest, planned_size=4096)
        self.model_ids = (self.keys.model_id,)
        self.links, self.replies, self.tasks = {}, {}, {}
        self.message_counts = Counter()
        self.acknowledged_keys = defaultdict(set)  # By task ID.
        self._authority = create_authority()
        self._task_ids = count(1)
        self.config = SimpleNamespace(
            name=GATEWAY_NAME,
            node_listen_address=allocate_address(),
            origin_listen_address=None,
            max_direct_mbit_s=0,
            model_directory=directory,
            relay_count=1,
            has_ledger=True,
            tls=issue_tls_files(self._authority, directory, role="gateway", name=GATEWAY_NAME),
        )
        self._addresses = {GATEWAY_NAME: self.config.node_listen_address}

    def start_gateway(self, **config_fields):
        vars(self.config).update(config_fields)
        gateway_end, relay_end = socket.socketpair()
        server_sockets = list(open_server_sockets(self.config.node_listen_address))
        self._addresses[self.config.name] = self.config.node_listen_address
        self.start_sender(gateway_end)
        self.tasks[f"relay-{self.config.name}"] = asyncio.create_task(
            serve_relay(self.config, self.keys.network_id, server_sockets, relay_end)
        )

    def start_second_gateway(self, name="gateway-1"):
        """Return a network that shares this one's nodes, and tell them to dial it."""
        other = copy(self)
        other.links, other.replies = {}, {}
        tls = issue_tls_files(self._authority, self.directory / name, role="gateway", name=name)
        other.config = copy(self.config)
        other.start_gateway(name=name, node_listen_address=allocate_address(), tls=tls)
        self.send_directory(self.links.values())
        return other

    def start_sender(self, relay_socket):
        self.sender = TaskSender(self.config, self.links, self._build_epoch(()))
        self.relay = RelayConnection(self)
        self.tasks[self.sender] = asyncio.create_task(self.sender.run())
        self.tasks[self.relay] = asyncio.create_task(self.relay.run(relay_socket))

    def handle_events(self, events):
        for link, message in events:
            if self.sender.handle_message(link, message):
                self.message_counts[type(message)] += 1
            elif isinstance(message, messages.Hello):
                self.links[link.join.public_key] = link
                self.send_directory([link])
            elif isinstance(message, messages.Ready):
                link.model_ids = message.model_ids
            elif isinstance(message, messages.TaskReply):
                self.replies[message.task_id].append(message)
            elif isinstance(message, messages.Acknowledgement):
                self.acknowledged_keys[message.task_id].add(link.join.public_key)

    def send_directory(self, links):
        deliver_message(messages.Directory(self.model_ids, self._addresses), links)

    def start_node(self, config, machine=None):
        node = ScriptedNode(config, machine)
        self.tasks[node] = asyncio.create_task(node.run())
        return node

    def create_node_config(self, *, is_cache=False, allows_private_caches=True):
        node_keys = self.keys.create_node(secret_key=bls.generate_secret_key())
        directory = self.directory / f"node-{len(self.keys.nodes)}"
        identity = Identity(
            version=1,
            network_id=self.keys.network_id,
            ca_pem=self._authority.certificate_pem,
            secret_key=node_keys.secret_key.to_bytes(32),
            join=node_keys.join,
            gateways={GATEWAY_NAME: self.config.node_listen_address},
        )
        save_identity(directory / "identity.json", identity)
        return NodeConfig(
            identity_path=directory / "identity.json",
            data_directory=directory,
            niceness=0,
            cache_listen_address=allocate_address() if is_cache else None,
            allows_private_caches=allows_private_caches,
        )

    async def add_nodes(self, node_count, machine=None, **options):
        nodes = [
            self.start_node(self.create_node_config(**options), machine) for _ in range(node_count)
        ]
        await self.wait_for_model(nodes, self.keys.model_id)
        return nodes

    async def wait_for_model(self, nodes, model_id):
        await wait_until(
            lambda: all(
                key in self.links and model_id in self.links[key].model_ids
                for key in list_keys(nodes)
            )
        )

    async def add_caches(self, cache_count):
        nodes = await self.add_nodes(cache_count, is_cache=True)
        await self.list_caches(list(map(get_cache_url, nodes)))
        return nodes

    async def list_caches(self, urls):
        self.sender.set_epoch(self._build_epoch(tuple(urls)))
        await wait_until(lambda: len(self.sender._pool.working_set) == len(urls))

    async def open_streams(self, nodes):
        self.sender._subscriptions.connect_nodes([self.links[key] for key in list_keys(nodes)])
        cache_count = self.sender.count_usable_caches()
        await wait_until(lambda: all(count_open_streams(node) == cache_count for node in nodes))

    def build_task(self, *, text_size=4000, request_count=4, **fields):
        defaults = {
            "task_id": next(self._task_ids),
            "sent_ms": read_clock_ms(),
            "ttl_ms": 60_000,
            "model_id": self.keys.model_id,
            "segment_index": 0,
            "draw": Draw(bytes(32), bytes(48)),
            "keyed_salts": (bytes(64),) * request_count,
            "inputs": tuple(random.randbytes(text_size) for _ in range(request_count)),
        }
        return messages.Task(**defaults | fields)

    async def run_task(self, nodes, task=None):
        """Return the Delivery, once every node has replied with the same output."""
        task = task or self.build_task()
        replies = self.replies[task.task_id] = []
        delivery = self.sender.send_task(task, list_keys(nodes))
        await wait_until(lambda: len(replies) == len(nodes))
        assert len({reply.output_root if task.draw else reply.outputs for reply in replies}) == 1
        return delivery

    def _build_epoch(self, cache_urls):
        policy = SimpleNamespace(caches=cache_urls, gateways=(SimpleNamespace(name=GATEWAY_NAME),))
        return SimpleNamespace(policy=policy, manifests={self.keys.model_id: self._manifest})


def count_open_streams(node):
    return sum(stream.is_open for session in node._sessions for stream in session.streams.values())


def get_cache_url(node):
    return f"http://{node.config.cache_listen_address}"


def list_keys(nodes):
    return [node.identity.join.public_key for node in nodes]
