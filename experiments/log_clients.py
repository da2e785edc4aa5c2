"""Losing etcd client designs, run through the log benchmark. See journal/log.md.

They run at commit 84b95ba, in which each replica was an etcd client.

python -m experiments.log_clients grpc-aio|follower|watch-only [benchmark options]
"""

import asyncio
import contextlib
import sys
from types import SimpleNamespace

import grpc

from benchmarks.log import main
from venire.log.client import LOG_IDENTITY
from venire.log.etcd import channel, client, router, subscription


def open_grpc_aio_log(config, tls):
    """The production client on grpc.aio instead of grpclib. It does not handle failures."""
    credentials = grpc.ssl_channel_credentials(
        tls.ca_path.read_bytes(), tls.key_path.read_bytes(), tls.certificate_path.read_bytes()
    )
    options = [
        ("grpc.ssl_target_name_override", LOG_IDENTITY),
        ("grpc.max_receive_message_length", -1),
    ]

    def bind_method(create_method, request):
        path, response_type = channel._METHODS[type(request).__name__]
        return create_method(path, type(request).SerializeToString, response_type.FromString)

    class GrpcAioChannel:
        def __init__(self, address, context):
            self.address = address
            self._channel = grpc.aio.secure_channel(address, credentials, options)

        def send_request(self, request):
            return asyncio.ensure_future(bind_method(self._channel.unary_unary, request)(request))

        start_request = send_request

        @contextlib.asynccontextmanager
        async def open_stream(self, request, cardinality):
            call = bind_method(self._channel.stream_stream, request)()
            try:
                yield SimpleNamespace(send_message=call.write, recv_message=call.read)
            finally:
                call.cancel()

        def close(self):
            self._channel = None

    router.MemberChannel = GrpcAioChannel
    return client.EtcdLog(config, tls)


def open_follower_log(config, tls):
    """Appends and watches go to a follower, as with a client that ignores leadership."""
    select_route = router.Router._select_route

    def select_follower(self):
        for member in self._members:
            if member.is_leader:
                member.leader_term = 0
        select_route(self)

    router.Router._select_route = select_follower
    return client.EtcdLog(config, tls)


def use_historical_watches():
    """Subscribers watch from their next revision and leave the catch-up to etcd."""

    async def read_records(self):
        async with self._open_watch(start_revision=self._next_revision) as stream:
            async for response in stream:
                for event in response.events:
                    self._add_batch(event.kv)
                await self._buffer.wait_for_space()

    subscription.Subscription._read_records = read_records


def open_watch_only_log(config, tls):
    use_historical_watches()
    return client.EtcdLog(config, tls)


if __name__ == "__main__":
    design = sys.argv.pop(1)
    if design == "watch-only":
        # The subscriber of `--fault catch-up` runs in this process.
        use_historical_watches()
    factories = {
        "grpc-aio": open_grpc_aio_log,
        "follower": open_follower_log,
        "watch-only": open_watch_only_log,
    }
    main(obj=factories[design])
