"""A connection that a test scripts by hand."""

import msgspec

from venire.transport.messaging import MessageConnection


class ScriptedConnection(MessageConnection):
    def __init__(self, message_type):
        super().__init__(max_frame_size_bytes=2**26, max_buffer_size_bytes=2**26)
        self.decoder = msgspec.msgpack.Decoder(message_type)
        self.messages = []

    def handle_message(self, message):
        self.messages.append(message)

    def list_messages(self, message_type):
        return [message for message in self.messages if isinstance(message, message_type)]
