"""Makes every node accept the frames of compressing_gateway.py. Python imports it at start-up."""

import zstandard

from venire.node.session import Session

_DECOMPRESSOR = zstandard.ZstdDecompressor()
_handle_plain_frame = Session.handle_frame


def handle_frame(session: Session, payload: bytes | memoryview) -> None:
    if payload[: len(zstandard.FRAME_HEADER)] == zstandard.FRAME_HEADER:
        payload = _DECOMPRESSOR.decompress(payload)
    _handle_plain_frame(session, payload)


Session.handle_frame = handle_frame
