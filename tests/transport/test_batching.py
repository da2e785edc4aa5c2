import asyncio
import socket
from contextlib import asynccontextmanager

import msgspec

from tests.support.waiting import wait_until_async
from venire.transport import batching
from venire.transport.messaging import MessageConnection

MAX_SIZE_BYTES = 16 * batching.MAX_BATCH_SIZE_BYTES


class ListConnection(MessageConnection):
    decoder = msgspec.msgpack.Decoder(list)

    def __init__(self):
        super().__init__(max_frame_size_bytes=MAX_SIZE_BYTES, max_buffer_size_bytes=MAX_SIZE_BYTES)
        self.items = []

    def handle_message(self, message):
        self.items += message


@asynccontextmanager
async def connect_pair():
    connections = ListConnection(), ListConnection()
    for connection, end in zip(connections, socket.socketpair(), strict=True):
        await asyncio.get_running_loop().create_unix_connection(lambda c=connection: c, sock=end)
    yield connections
    for connection in connections:
        connection.abort()
        await connection.wait_closed()


async def test_items_beyond_the_frame_and_buffer_limits_arrive_in_order():
    items = [bytes([index]) * (MAX_SIZE_BYTES // 100) for index in range(250)]
    async with connect_pair() as (source, destination):
        sender = batching.BatchSender(source)
        destination.transport.pause_reading()
        assert all(sender.add_item(item, list) for item in items)
        await wait_until_async(source.transport.get_write_buffer_size)
        assert source.send_message([None])
        destination.transport.resume_reading()
        await wait_until_async(lambda: len(destination.items) > len(items))
        assert list(filter(None, destination.items)) == items


async def test_item_that_fits_no_frame_or_exceeds_the_queue_is_refused(monkeypatch):
    async with connect_pair() as (source, destination):
        sender = batching.BatchSender(source)
        assert not sender.add_item(bytes(MAX_SIZE_BYTES), list)
        monkeypatch.setattr(batching, "MAX_QUEUE_SIZE_BYTES", 3000)
        assert [sender.add_item(bytes(1000), list) for _ in range(3)] == [True, True, False]
        await wait_until_async(lambda: len(destination.items) == 2)
        assert sender.add_item(bytes(1000), list)
