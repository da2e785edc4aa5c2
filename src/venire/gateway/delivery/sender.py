"""Sends the executor's tasks to nodes."""

import asyncio
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.links import Link, deliver_frame
from venire.protocol import messages
from venire.protocol.epochs import Epoch
from venire.protocol.messages import Task
from venire.transport.compression import compress_task
from venire.transport.messaging import encode_message


class Delivery(NamedTuple):
    size_bytes: int  # What the call put on the uplink.
    cached_keys: Sequence[bytes]  # The nodes that must fetch the inputs from a cache.


class TaskSender:
    def __init__(self, config: GatewayConfig, links: Mapping[bytes, Link], epoch: Epoch) -> None:
        """The caller keeps `links` up to date with the admitted links, by public key."""
        self._links = links
        self.set_epoch(epoch)

    def set_epoch(self, epoch: Epoch) -> None:
        """Adopt the models and the caches that the policy of `epoch` lists."""
        self._epoch = epoch

    async def run(self) -> None:
        await asyncio.Event().wait()

    def prepare_inputs(self, task: Task, recipient_count: int) -> None:
        """Announce a task that will differ only in its ID, its times and its draw."""

    def send_task(
        self, task: Task, public_keys: Iterable[bytes], direct_keys: Collection[bytes] = ()
    ) -> Delivery:
        """Send `task` to the connected `public_keys`, bypassing the caches for `direct_keys`."""
        links = list(filter(None, map(self._links.get, public_keys)))
        size_bytes = self._send_directly(task, [link for link in links if link.version > 1])
        old_links = [link for link in links if link.version <= 1]
        if old_links and (old_task := _convert_to_version_1(task)):
            size_bytes += self._send_directly(old_task, old_links)
        return Delivery(size_bytes, ())

    def handle_message(self, link: Link, message: messages.NodeMessage | None) -> bool:
        """Observe every event of a link, and return whether it concerns only this sender."""
        return isinstance(message, messages.FetchModel)

    def _send_directly(self, task: Task, links: Sequence[Link]) -> int:
        frame = encode_message(compress_task(task))
        max_reply_size_bytes = 0 if task.draw else messages.MAX_TASK_SIZE_BYTES
        deliver_frame(frame, links, max_reply_size_bytes=max_reply_size_bytes)
        return len(frame) * len(links)


def _convert_to_version_1(task: Task) -> Task | None:
    """Return None if a node that ignores the fields of version 2 would misread `task`."""
    if task.segment_count > 1:
        return None
    if isinstance(task.inputs, bytes) or task.segment_index == 0:
        return task
    if task.input_segment_index == task.segment_index:
        return replace(task, inputs=b"".join(task.inputs))
    return task if task.input_segment_index == 0 and task.draw is None else None
