"""A gRPC connection to one etcd member."""

import asyncio
import ssl
from collections.abc import Coroutine
from typing import Any, Final, TypeVar

from aetcd.rpc import rpc_pb2
from grpclib.client import Channel, Stream
from grpclib.config import Configuration
from grpclib.const import Cardinality
from grpclib.exceptions import GRPCError, ProtocolError, StreamTerminatedError
from grpclib.protocol import H2Protocol
from h2.exceptions import H2Error, NoAvailableStreamIDError

from venire.log.config import LOG_IDENTITY
from venire.transport.dialing import parse_address
from venire.transport.tcp import open_tcp_socket
from venire.transport.tls import TlsError, TlsFiles, create_client_context

ResultT = TypeVar("ResultT")

messages: Final[Any] = rpc_pb2
CALL_ERRORS: Final = (OSError, GRPCError, ProtocolError, StreamTerminatedError, H2Error)

_METHODS: Final = {
    method.input_type.name: (
        f"/{service.full_name}/{method.name}",
        getattr(messages, method.output_type.name),
    )
    for service in messages.DESCRIPTOR.services_by_name.values()
    for method in service.methods
}
_CONFIGURATION: Final = Configuration(
    # The stream window bounds the unread data of a watch. The connection window is much larger,
    # so that a watch with a slow consumer does not block the other calls.
    http2_stream_window_size=4 << 20,
    http2_connection_window_size=1 << 30,
)


def create_channel_context(tls: TlsFiles) -> ssl.SSLContext:
    context = create_client_context(tls)
    context.set_alpn_protocols(["h2"])
    return context


def reload_channel_context(tls: TlsFiles, previous: ssl.SSLContext) -> ssl.SSLContext:
    """A retry may succeed only with a new certificate. Its key is installed a moment earlier."""
    try:
        return create_channel_context(tls)
    except TlsError:
        return previous


def start_call(coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
    """Run a coroutine that uses a channel in a task of its own, whose result may be ignored.

    grpclib reports a lost connection by cancelling the current task and replacing the exception.
    In the caller's task, that would break `asyncio.timeout` and could swallow a real cancellation.
    Awaiting the task directly has the same effect, so use `asyncio.wait`.
    """
    task = asyncio.create_task(coroutine)
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    return task


class _Channel(Channel):
    """grpclib has no parameter for a resolver or a socket."""

    async def _create_connection(self) -> H2Protocol:
        assert self._host is not None and self._port is not None
        _, protocol = await self._loop.create_connection(
            self._protocol_factory,
            sock=await open_tcp_socket(self._host, self._port),
            ssl=self._ssl,
            server_hostname=LOG_IDENTITY,
        )
        return protocol


class MemberChannel:
    """Connects on first use, and again after a failure or `close`."""

    def __init__(self, address: str, context: ssl.SSLContext) -> None:
        self.address = address
        self._channel = _Channel(*parse_address(address), ssl=context, config=_CONFIGURATION)

    async def send_request(self, request: Any) -> Any:
        """Call the unary method that takes the type of `request`."""
        call = self.start_request(request)
        try:
            await asyncio.wait((call,))
            return call.result()
        finally:
            call.cancel()

    def start_request(self, request: Any) -> asyncio.Task[Any]:
        return start_call(self._call_method(request))

    def open_stream(self, request: Any, cardinality: Cardinality) -> Stream[Any, Any]:
        path, response_type = _METHODS[type(request).__name__]
        return self._channel.request(path, cardinality, type(request), response_type)

    def close(self) -> None:
        self._channel.close()

    async def _call_method(self, request: Any) -> Any:
        try:
            async with self.open_stream(request, Cardinality.UNARY_UNARY) as stream:
                await stream.send_message(request, end=True)
                response = await stream.recv_message()
                await stream.recv_trailing_metadata()
        except NoAvailableStreamIDError:
            # A connection has 2^30 stream IDs, and grpclib does not replace one that has none left.
            self.close()
            raise
        return response
