"""The main process's end of the socket to a frontend."""

import msgspec

from venire.gateway import messages
from venire.gateway.children import ChildConnection


class FrontendConnection(ChildConnection[list[messages.Call]]):
    decoder = msgspec.msgpack.Decoder(list[messages.Call])

    def __init__(self, handler: messages.CallHandler) -> None:
        super().__init__("frontend")
        self._handler = handler
        self._results: list[messages.Result] = []
        self._settings: messages.Settings | None = None

    def handle_message(self, message: list[messages.Call]) -> None:
        for call in message:
            self._handler.handle_call(self, call)

    def update_settings(self, settings: messages.Settings) -> None:
        if settings != self._settings and self.send_message(settings):
            self._settings = settings

    def send_result(self, result: messages.Result) -> None:
        if not self._results:
            self._loop.call_soon(self._flush_results)
        self._results.append(result)

    def _flush_results(self) -> None:
        # If a paused frontend's buffer is full, the results are dropped and its calls time out.
        self.send_message(messages.Results(self._results))
        self._results.clear()
