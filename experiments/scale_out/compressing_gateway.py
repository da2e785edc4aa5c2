"""A gateway that compresses each task once, before the relays copy it to its recipients.

The comparison is in journal/gateway-egress.md. It needs the `zstandard` package. Run the
distributed benchmark with experiments/scale_out/decompressing_nodes on PYTHONPATH and
`--gateway-command "python -m experiments.scale_out.compressing_gateway"`.
"""

import msgspec
import zstandard

from venire.cli.main import main
from venire.gateway import links
from venire.transport.framing import encode_frame

_COMPRESSOR = zstandard.ZstdCompressor(level=1)


def encode_compressed_message(message: object) -> bytes:
    return encode_frame(_COMPRESSOR.compress(msgspec.msgpack.encode(message)))


if __name__ == "__main__":
    links.encode_message = encode_compressed_message
    main()
