"""Sends the executor's tasks to nodes, directly or as references to caches: docs/caches.md."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from venire.clock import read_clock_ms
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.caches import Cache
from venire.gateway.delivery.links import Link, RelayConnection, deliver_frame, deliver_message
from venire.gateway.delivery.models import ModelServer
from venire.gateway.delivery.publisher import Publication, Publisher
from venire.gateway.delivery.uplink import CONTROL_INTERVAL_S, Uplink
from venire.protocol import messages
from venire.protocol.epochs import Epoch
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.protocol.messages import Task
from venire.runtime import run_together
from venire.transport.compression import compress_task
from venire.transport.messaging import encode_message

# A node that one cache fails tries one more before the gateway.
_MIN_CACHE_COUNT: Final = 2
# Further caches are added until all recipients are served in this time, or each serves only few.
_TARGET_SERVICE_TIME_S: Final = 0.1
_MIN_RECIPIENTS_PER_CACHE: Final = 6
# A cache that would need longer than this for its earlier tasks is saturated.
_MAX_BACKLOG_S: Final = 0.25
# A smaller task fits one packet, as its reference would.
_MIN_BLOB_SIZE_BYTES: Final = 1024
# New references to a blob are sent for this long. Caches hold it for a task's time to live more.
_REFERENCE_TIME_S: Final = 3.0
# Each node that is this distant is told once per interval which caches to stay connected to.
_MIN_CONNECT_ROUND_TRIP_MS: Final = 25
_CONNECT_INTERVAL_S: Final = 8.0


class Delivery(NamedTuple):
    cached_keys: Sequence[bytes]  # The nodes that must fetch the inputs from a cache.


@dataclass(slots=True)
class _TaskBlob:
    """What the tasks that differ only in their ID, their times and their draw have in common."""

    data: bytes
    expiry_s: float
    publication: Publication | None = None
    reserved_count: int = 0  # Further recipients for which the caches' time is already reserved.


@dataclass(slots=True)
class _Fallback:
    """The task that each node may still fetch from the gateway, once."""

    size_bytes: int
    expiry_s: float = 0.0
    request_count: int = 0
    tasks: dict[Link, Task] = field(default_factory=dict)


class TaskSender:
    def __init__(self, config: GatewayConfig, links: Mapping[bytes, Link], epoch: Epoch) -> None:
        """The caller keeps `links` up to date with the admitted links, by public key."""
        self._gateway_name = config.name
        self._links = links
        self._uplink = Uplink(config.max_direct_mbit_s)
        self._publisher = Publisher(config, links)
        self._pool = self._publisher.pool
        self._model_server = ModelServer(config.model_directory, self._publisher, self._uplink)
        self._blobs: dict[Task, _TaskBlob] = {}
        self._fallbacks: dict[int, _Fallback] = {}  # By task ID.
        self._fallback_queue: deque[tuple[Link, Task, _Fallback]] = deque()
        # Until when each node has a task that bypassed the caches at the executor's request.
        self._bypass_expiries_s: dict[Link, float] = {}
        self._are_echoes_due = False
        self._links_to_connect: list[Link] = []
        self._informed_links: set[Link] = set()  # Those that have the list of caches.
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
        await run_together(self._publisher.run(), self._model_server.run(), self._run_timers())

    def count_usable_caches(self) -> int:
        return sum(1 for _ in self._pool.iterate_usable_caches())

    def get_counts(self) -> dict[str, int]:
        """Return the totals of `GatewayStatus.delivery_counts`."""
        sent_bytes = self._publisher.origin.sent_bytes + sum(
            relay.sent_bytes for relay in self._relays
        )
        return {"sent_bytes": sent_bytes, **self._counts}

    def prepare_inputs(self, task: Task, recipient_count: int) -> None:
        """Announce a task that will differ only in its ID, its times and its draw."""
        if self._epoch.policy.caches and recipient_count:
            self._plan_delivery(task, recipient_count)

    def send_task(
        self, task: Task, public_keys: Iterable[bytes], direct_keys: Collection[bytes] = ()
    ) -> Delivery:
        """Send `task` to the connected `public_keys`, if possible directly to `direct_keys`."""
        links = list(filter(None, map(self._links.get, public_keys)))
        cached_links: list[Link] = []
        if self._epoch.policy.caches and task.draw:
            cached_links = self._send_through_caches(task, links, direct_keys)
            if self._are_echoes_due:
                # Echoes right behind a batch's tasks see the queue that its burst has built.
                self._are_echoes_due = False
                asyncio.get_running_loop().call_soon(self._uplink.send_echoes, self._links.values())
            cached_set = set(cached_links)
            links = [link for link in links if link not in cached_set]
        self._send_directly(task, [link for link in links if link.version > 1])
        old_links = [link for link in links if link.version <= 1]
        if old_links and (old_task := _convert_to_version_1(task)):
            self._send_directly(old_task, old_links)
        return Delivery([link.join.public_key for link in cached_links])

    def handle_message(self, link: Link, message: messages.NodeMessage | None) -> bool:
        """Observe every event of a link, and return whether it concerns only this sender."""
        match message:
            case messages.Vote():
                return False
            case messages.Echo():
                self._uplink.handle_echo(link)
            case messages.Hello():
                self._relays.add(link.relay)
            case messages.CacheMiss():
                self._counts["cache_misses"] += 1
                self._publisher.handle_miss(link, message.digest)
            case messages.FetchTask():
                fallback = self._fallbacks.get(message.task_id)
                if fallback and (task := fallback.tasks.pop(link, None)):
                    fallback.request_count += 1
                    self._fallback_queue.append((link, task, fallback))
                    self._send_fallback_tasks()
            case messages.FetchModel():
                self._send_cache_list([link])
                self._model_server.handle_query(link, message)
            case messages.Ready():
                self._send_cache_list([link])
                self._model_server.handle_ready(link)
            case None:
                self._informed_links.discard(link)
                self._bypass_expiries_s.pop(link, None)
                self._uplink.handle_close(link)
                self._model_server.remove_link(link)
        return isinstance(message, messages.DeliveryMessage)

    async def _run_timers(self) -> None:
        while True:
            await asyncio.sleep(CONTROL_INTERVAL_S)
            self._uplink.update_limit()
            self._are_echoes_due = True
            if self._model_server.has_downloads():
                self._uplink.send_echoes(self._links.values())
            _remove_expired_items(self._blobs)
            _remove_expired_items(self._fallbacks)
            # Spares cover a few members, but not a committee whose caches have all failed.
            queue = sorted(self._fallback_queue, key=lambda item: -item[2].request_count)
            self._fallback_queue = deque(queue)
            self._send_fallback_tasks()
            if self._fallbacks:
                self._announce_working_set()

    def _send_fallback_tasks(self) -> None:
        """A congested uplink makes caches late, so unlimited fallback would sustain congestion."""
        while self._fallback_queue:
            link, task, fallback = self._fallback_queue[0]
            if read_clock_ms() < task.sent_ms + task.ttl_ms:
                if not self._uplink.count_affordable_copies(fallback.size_bytes):
                    return
                self._counts["fallback_tasks"] += 1
                # The time that the caches took must not expire the task at its node.
                self._send_directly(replace(task, sent_ms=read_clock_ms()), [link])
            self._fallback_queue.popleft()

    def _announce_working_set(self) -> None:
        """Address the nodes in rotation, which spreads their handshakes over the interval."""
        self._links_to_connect = self._links_to_connect or list(self._informed_links)
        count = math.ceil(len(self._informed_links) * CONTROL_INTERVAL_S / _CONNECT_INTERVAL_S)
        links, self._links_to_connect = (
            self._links_to_connect[:count],
            self._links_to_connect[count:],
        )
        if links := [link for link in links if link.round_trip_ms >= _MIN_CONNECT_ROUND_TRIP_MS]:
            caches = self._pool.list_working_set(idle_time_s=_CONNECT_INTERVAL_S)
            deliver_message(messages.ConnectCaches(tuple(cache.index for cache in caches)), links)

    def _update_caches(self) -> None:
        policy = self._epoch.policy
        names = [spec.name for spec in policy.gateways]
        gateway_index = names.index(self._gateway_name) if self._gateway_name in names else -1
        self._pool.set_urls(policy.caches, gateway_index=gateway_index, gateway_count=len(names))
        self._informed_links.clear()
        self._send_cache_list(self._links.values())

    def _send_cache_list(self, links: Iterable[Link]) -> None:
        links = [link for link in links if link.version > 1 and link not in self._informed_links]
        if links and self._epoch.policy.caches:
            self._informed_links.update(links)
            deliver_message(messages.CacheList(self._epoch.policy.caches), links)

    def _send_directly(self, task: Task, links: Sequence[Link]) -> None:
        if not links:
            return
        frame = encode_message(compress_task(task))
        deliver_frame(frame, links, max_reply_size_bytes=self._compute_max_reply_size(task))
        self._uplink.charge_task(len(frame), recipient_count=len(links), direct_count=len(links))
        self._counts["direct_tasks"] += len(links)

    def _compute_max_reply_size(self, task: Task) -> int:
        manifest = self._epoch.manifests.get(task.model_id)
        if task.draw or manifest is None:
            return 0
        output_count = len(task.keyed_salts) * task.segment_count
        size_bytes = output_count * max(
            manifest.compute_max_activation_size(MAX_TEXT_SIZE_BYTES), manifest.output_size_bytes
        )
        return min(size_bytes + messages.MAX_METADATA_SIZE_BYTES, messages.MAX_TASK_SIZE_BYTES)

    def _plan_delivery(
        self, task: Task, recipient_count: int
    ) -> tuple[_TaskBlob, list[Cache], int]:
        """Return the blob, the usable caches that hold it, and how many get the task directly."""
        template = replace(task, task_id=0, sent_ms=0, ttl_ms=0, draw=None)
        if (blob := self._blobs.get(template)) is None:
            expiry_s = time.monotonic() + _REFERENCE_TIME_S
            blob = self._blobs[template] = _TaskBlob(compress_task(template).data, expiry_s)
        direct_count = self._uplink.count_direct_copies(len(blob.data), recipient_count)
        cached_count = recipient_count - direct_count
        caches = self._publisher.list_holders(blob.publication)
        if (
            not caches
            and cached_count > 2 * _MIN_CACHE_COUNT
            and len(blob.data) >= _MIN_BLOB_SIZE_BYTES
            and (caches := self._choose_caches(len(blob.data), cached_count, task.ttl_ms / 1000))
        ):
            ttl_s = _REFERENCE_TIME_S + task.ttl_ms / 1000
            blob.publication = self._publisher.publish_blob(blob.data, caches, ttl_s=ttl_s)
            blob.reserved_count = cached_count
            _reserve_cache_time(caches, cached_count * len(blob.data))
        return blob, caches, direct_count if caches else recipient_count

    def _choose_caches(self, size_bytes: int, recipient_count: int, ttl_s: float) -> list[Cache]:
        """Prefer the first idle caches, and then those with the shortest backlog."""
        total_size_bytes = size_bytes * recipient_count
        max_count = max(_MIN_CACHE_COUNT, recipient_count // _MIN_RECIPIENTS_PER_CACHE)
        caches: list[Cache] = []
        for cache in self._pool.iterate_available_caches(
            total_size_bytes / max_count, max_backlog_s=_MAX_BACKLOG_S
        ):
            if total_size_bytes / max_count / cache.bytes_per_s > ttl_s / 2:
                continue
            caches.append(cache)
            rate = len(caches) * min(cache.bytes_per_s for cache in caches)
            if len(caches) == max_count or (
                len(caches) >= _MIN_CACHE_COUNT and total_size_bytes < rate * _TARGET_SERVICE_TIME_S
            ):
                break
        return caches

    def _send_through_caches(
        self, task: Task, links: list[Link], direct_keys: Collection[bytes]
    ) -> list[Link]:
        """Send references to some of `links`, and return those."""
        links = [link for link in links if link in self._informed_links]
        if not links:
            return []
        blob, caches, direct_count = self._plan_delivery(task, len(links))
        # One outstanding direct task suffices to judge a node, and only a free uplink can judge it.
        now_s, expiries_s = time.monotonic(), self._bypass_expiries_s
        bypass_links = [
            link
            for link in links
            if link.join.public_key in direct_keys and expiries_s.get(link, 0) < now_s
        ][: self._uplink.count_affordable_copies(len(blob.data))]
        expiries_s.update(dict.fromkeys(bypass_links, now_s + _REFERENCE_TIME_S))
        # A cache costs a further round trip, so the most distant nodes are served directly.
        links.sort(key=lambda link: (link in bypass_links, link.round_trip_ms))
        del links[len(links) - max(direct_count, len(bypass_links)) :]
        if not links or blob.publication is None:
            return []
        _reserve_cache_time(caches, max(len(links) - blob.reserved_count, 0) * len(blob.data))
        blob.reserved_count = max(blob.reserved_count - len(links), 0)
        for index in range(len(caches)):
            # A node keeps its position, so it needs connections to only a part of the caches.
            group = [link for link in links if link.join.public_key[-1] % len(caches) == index]
            order = [*caches[index:], *caches[:index]][:_MIN_CACHE_COUNT]
            reference = self._publisher.build_reference(blob.publication, order, group)
            frame = encode_message(
                messages.CachedTask(task.task_id, task.sent_ms, task.ttl_ms, task.draw, reference)
            )
            deliver_frame(frame, group)
        fallback = self._fallbacks.pop(task.task_id, None) or _Fallback(len(blob.data))
        fallback.tasks.update(dict.fromkeys(links, task))
        fallback.expiry_s = time.monotonic() + _REFERENCE_TIME_S + task.ttl_ms / 1000
        self._fallbacks[task.task_id] = fallback
        self._uplink.charge_task(len(blob.data), recipient_count=len(links), direct_count=0)
        self._counts["cached_tasks"] += len(links)
        return links


def _reserve_cache_time(caches: Sequence[Cache], total_size_bytes: int) -> None:
    for cache in caches:
        service_time_s = total_size_bytes / len(caches) / cache.bytes_per_s
        cache.task_end_time_s = max(cache.task_end_time_s, time.monotonic()) + service_time_s


def _remove_expired_items(items: dict[Any, _TaskBlob] | dict[Any, _Fallback]) -> None:
    """`items` is in approximate order of expiry."""
    now_s = time.monotonic()
    for key in list(takewhile(lambda key: items[key].expiry_s < now_s, items)):
        del items[key]


def _convert_to_version_1(task: Task) -> Task | None:
    """Return None if a node that ignores the fields of version 2 would misread `task`."""
    if task.segment_count > 1:
        return None
    if isinstance(task.inputs, bytes) or task.segment_index == 0:
        return task
    if task.input_segment_index == task.segment_index:
        return replace(task, inputs=b"".join(task.inputs))
    return task if task.input_segment_index == 0 and task.draw is None else None
