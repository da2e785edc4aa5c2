"""Sends the executor's tasks to nodes, directly or as references to caches: docs/caches.md."""

import asyncio
import itertools
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

from venire.clock import read_clock_ms
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.circuit_breaker import CircuitBreaker
from venire.gateway.delivery.links import Link, RelayConnection, deliver_frame, deliver_message
from venire.gateway.delivery.models import ModelServer
from venire.gateway.delivery.publisher import (
    MIN_MISS_COUNT,
    SPARE_CACHE_COUNT,
    Publication,
    Publisher,
    count_data_stripes,
    count_stripes,
)
from venire.gateway.delivery.subscriptions import Subscriptions
from venire.protocol import messages
from venire.protocol.epochs import Epoch
from venire.protocol.limits import MAX_INPUT_SIZE_BYTES
from venire.protocol.messages import Task
from venire.runtime import run_together
from venire.transport.blobs import compute_fetch_timeout_ms
from venire.transport.compression import compress_inputs
from venire.transport.messaging import encode_message
from venire.transport.rates import BYTES_PER_MBIT, TokenBucket

# A smaller task fits one packet, as its reference would.
_MIN_BLOB_SIZE_BYTES: Final = 1024
# Bounds the retained inputs. A batch that sends them again later is slow, and compresses again.
_COMPRESSION_REUSE_TIME_S: Final = 1.0


class Delivery(NamedTuple):
    cached_keys: Sequence[bytes]  # The nodes that must fetch the inputs from caches.
    # The most by which caches can delay a node, apart from round trips. The gateway then serves it.
    fallback_ms: float
    round_trip_count: int  # Until such a node's reply: 1, or 2 if it must request the inputs.


class _Fallback(NamedTuple):
    task: Task
    publication: Publication
    timeout_ms: float


@dataclass(slots=True)
class _TaskBlob:
    """What the tasks that differ only in their ID, their times and their draw have in common."""

    data: bytes
    is_within_budget: bool
    publication: Publication | None = None


class TaskSender:
    def __init__(self, config: GatewayConfig, links: Mapping[bytes, Link], epoch: Epoch) -> None:
        """The caller keeps `links` up to date with the admitted links, by public key."""
        self._gateway_name = config.name
        self._links = links
        rate = config.max_direct_mbit_s * BYTES_PER_MBIT
        self._budget = TokenBucket(tokens_per_second=rate, capacity=rate)
        self._publisher = Publisher(config, links)
        self._pool = self._publisher.pool
        self._breaker = CircuitBreaker()
        self.cache_loss_listeners = self._breaker.open_listeners
        self._blob_indices = itertools.count(1)
        self.get_failed_addresses = self._pool.get_failed_addresses
        self.set_reported_addresses = self._pool.set_reported_addresses
        self._model_server = ModelServer(config.model_directory, self._publisher, self._budget)
        self._blobs: dict[Task, _TaskBlob] = {}
        # By task ID: the task that each node may still fetch from the gateway, once.
        self._fallbacks: dict[int, dict[Link, _Fallback]] = {}
        self._subscriptions = Subscriptions(self._pool)
        # By the `id` of `inputs`, which each entry keeps alive.
        self._compressed_tasks: dict[int, tuple[tuple[bytes, ...], Task]] = {}
        self._relays: set[RelayConnection] = set()
        self._counts = {
            "direct_tasks": 0,
            "cached_tasks": 0,
            "cache_misses": 0,
            "fallback_tasks": 0,
        }
        self._epoch = epoch
        self._update_caches()

    def set_epoch(self, epoch: Epoch) -> None:
        """Adopt the models and the caches that the policy of `epoch` lists."""
        previous, self._epoch = self._epoch.policy, epoch
        if epoch.policy is not previous and (
            (epoch.policy.caches, epoch.policy.gateways) != (previous.caches, previous.gateways)
        ):
            self._update_caches()

    async def run(self) -> None:
        await run_together(
            self._publisher.run(), self._model_server.run(), self._subscriptions.run()
        )

    def count_usable_caches(self) -> int:
        return 0 if self._breaker.is_open else len(self._pool.list_usable_caches())

    def get_counts(self) -> dict[str, int]:
        """Return the totals of `GatewayStatus.delivery_counts`."""
        sent_bytes = self._publisher.origin.sent_bytes + sum(
            relay.sent_bytes for relay in self._relays
        )
        return {"sent_bytes": sent_bytes, **self._counts}

    def prepare_inputs(self, task: Task, recipient_count: int) -> None:
        """Announce a task that will differ only in its ID, its times and its draw."""
        if self._epoch.policy.caches and recipient_count and not self._breaker.is_open:
            self._publish_inputs(self._compress_inputs(task), recipient_count)

    def send_task(self, task: Task, public_keys: Iterable[bytes]) -> Delivery:
        """Send `task` to those of `public_keys` that are connected."""
        task, links = (
            self._compress_inputs(task),
            list(filter(None, map(self._links.get, public_keys))),
        )
        secrets = self._subscriptions.secrets
        cached_links = [link for link in links if link in secrets]
        breaker, now_s = self._breaker, time.monotonic()
        is_probe = task.draw and len(cached_links) >= MIN_MISS_COUNT and breaker.is_probe_due(now_s)
        is_allowed = cached_links and (is_probe or not breaker.is_open)
        if not (is_allowed and (publication := self._publish_inputs(task, len(cached_links)))):
            self._send_directly(task, links)
            return Delivery([], 0.0, 1)
        if task.draw and not publication.index:
            publication.index = next(self._blob_indices)
        if is_probe:
            breaker.start_probe(task.task_id, cached_links, now_s)
        is_forwarded = self._subscriptions.forward_stripes(publication, cached_links)
        timeout_ms = self._send_reference(task, publication, cached_links)
        self._send_directly(task, [link for link in links if link not in secrets])
        cached_keys = [link.join.public_key for link in cached_links]
        return Delivery(cached_keys, timeout_ms, 1 if is_forwarded else 2)

    def cancel_task(self, task_id: int, public_keys: Iterable[bytes]) -> None:
        """A node whose caches failed can no longer fetch the task from the gateway."""
        links = list(filter(None, map(self._links.get, public_keys)))
        for link in links:
            self._fallbacks.get(task_id, {}).pop(link, None)
        deliver_message(messages.CancelTask(task_id), links)

    def handle_message(self, link: Link, message: messages.NodeMessage | None) -> bool:
        """Observe every event of a link, and return whether it concerns only this sender."""
        match message:
            case messages.Vote():
                if self._breaker.is_open:
                    self._breaker.record_vote(message.task_id, link)
                return False
            case messages.Acknowledgement():
                return False
            case messages.Hello():
                self._relays.add(link.relay)
            case messages.CacheMiss():
                self._counts["cache_misses"] += 1
                self._publisher.handle_miss(link, message)
            case messages.FetchTask():
                if fallback := self._fallbacks.get(message.task_id, {}).pop(link, None):
                    self._send_fallback(fallback, link)
            case messages.FetchModel():
                self._subscriptions.add_link(link)
                self._model_server.handle_query(link, message)
            case messages.Ready():
                self._subscriptions.add_link(link)
                self._model_server.handle_ready(link)
            case None:
                self._subscriptions.secrets.pop(link, None)
                self._model_server.remove_link(link)
        return isinstance(message, messages.DeliveryMessage)

    def _update_caches(self) -> None:
        policy = self._epoch.policy
        names = [spec.name for spec in policy.gateways]
        gateway_index = names.index(self._gateway_name) if self._gateway_name in names else -1
        self._pool.set_urls(policy.caches, gateway_index=gateway_index, gateway_count=len(names))
        # A stripe on a cache that is no longer listed has no index.
        for blob in self._blobs.values():
            blob.publication = None
        self._subscriptions.set_urls(policy.caches, self._links.values())

    def _compress_inputs(self, task: Task) -> Task:
        """A stage's workers and checkers get the same tuple of inputs, which is compressed once."""
        if (key := id(task.inputs)) not in self._compressed_tasks:
            self._compressed_tasks[key] = task.inputs, compress_inputs(task)
            loop = asyncio.get_running_loop()
            loop.call_later(_COMPRESSION_REUSE_TIME_S, self._compressed_tasks.pop, key)
        _, sent = self._compressed_tasks[key]
        return replace(
            task,
            inputs=sent.inputs,
            input_sizes=sent.input_sizes,
            compressed_inputs=sent.compressed_inputs,
            is_rice_coded=sent.is_rice_coded,
        )

    def _send_fallback(self, fallback: _Fallback, link: Link) -> None:
        task, now_ms = fallback.task, read_clock_ms()
        self._breaker.record_fallback(task.task_id, link)
        if task.draw and self._publisher.handle_fallback(fallback.publication, fallback.timeout_ms):
            self._breaker.record_failure(fallback.publication.index, time.monotonic())
        if now_ms < task.sent_ms + task.ttl_ms:
            self._counts["fallback_tasks"] += 1
            # The time that the caches took must not expire the task at its node.
            self._send_directly(replace(task, sent_ms=now_ms), [link])

    def _send_directly(self, task: Task, links: Sequence[Link]) -> None:
        if links:
            self._deliver_task(task, task, links)
            self._counts["direct_tasks"] += len(links)

    def _deliver_task(self, task: Task, message: messages.Message, links: Sequence[Link]) -> None:
        max_size_bytes = self._compute_max_reply_size(task)
        # A CacheMiss, a reply or a FetchTask, and the acknowledgements.
        reply_count = 2 + messages.MAX_ACKNOWLEDGEMENT_COUNT * bool(task.deadline_ms)
        frame = encode_message(message)
        deliver_frame(frame, links, max_reply_size_bytes=max_size_bytes, reply_count=reply_count)

    def _compute_max_reply_size(self, task: Task) -> int:
        manifest = self._epoch.manifests.get(task.model_id)
        if task.draw or manifest is None:
            return 0
        output_count = len(task.keyed_salts) * task.segment_count
        size_bytes = output_count * max(
            manifest.compute_max_activation_size(MAX_INPUT_SIZE_BYTES), manifest.output_size_bytes
        )
        return min(size_bytes + messages.MAX_METADATA_SIZE_BYTES, messages.MAX_TASK_SIZE_BYTES)

    def _send_reference(self, task: Task, publication: Publication, links: Sequence[Link]) -> float:
        """Return the timeout of the nodes' fetch."""
        publication.recipient_count += len(links)
        reference = self._publisher.build_striped_reference(publication, links)
        fallback = _Fallback(task, publication, compute_fetch_timeout_ms(reference, 0))
        message = messages.CachedTask(
            task.task_id,
            task.sent_ms,
            task.ttl_ms,
            task.draw,
            reference,
            task.deadline_ms,
            task.acknowledgement_threshold_ms,
            is_compressed=False,
        )
        self._deliver_task(task, message, links)
        if task.task_id not in self._fallbacks:
            loop = asyncio.get_running_loop()
            loop.call_later(2 * task.ttl_ms / 1000, self._fallbacks.pop, task.task_id)
        self._fallbacks.setdefault(task.task_id, {}).update(dict.fromkeys(links, fallback))
        self._counts["cached_tasks"] += len(links)
        return fallback.timeout_ms

    def _publish_inputs(self, task: Task, recipient_count: int) -> Publication | None:
        """Return a publication that caches can serve, or None if direct delivery is better."""
        template = replace(
            task,
            task_id=0,
            sent_ms=0,
            ttl_ms=0,
            draw=None,
            deadline_ms=0,
            acknowledgement_threshold_ms=0,
        )
        ttl_s = task.ttl_ms / 1000
        if (blob := self._blobs.get(template)) is None:
            data = msgspec.msgpack.encode(template)
            is_within_budget = self._budget.take_token(
                time.monotonic(), len(data) * recipient_count
            )
            blob = self._blobs[template] = _TaskBlob(data, is_within_budget)
            asyncio.get_running_loop().call_later(ttl_s, self._blobs.pop, template)
        if self._publisher.list_holders(blob.publication):
            return blob.publication
        size_bytes = len(blob.data)
        if (
            blob.is_within_budget
            or size_bytes < _MIN_BLOB_SIZE_BYTES
            or recipient_count <= SPARE_CACHE_COUNT + 1
        ):
            return None
        usable_caches = self._pool.list_usable_caches()
        max_count = min(count_stripes(size_bytes), len(usable_caches))
        for count in range(max_count, 0, -1):
            data_count = count_data_stripes(count)
            load_bytes = size_bytes * recipient_count / data_count
            caches = self._pool.choose_caches(
                usable_caches, count, size_bytes=load_bytes, max_time_s=ttl_s / 2
            )
            if len(caches) == count:
                blob.publication = self._publisher.publish_blob(
                    blob.data, caches, ttl_s=2 * ttl_s, data_stripe_count=data_count, is_drawn=True
                )
                return blob.publication
        return None
