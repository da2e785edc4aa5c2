"""Anonymous clients start uploads and send no body. Service and monitoring must continue."""

import socket
from contextlib import ExitStack
from itertools import product
from typing import Final
from urllib.parse import urlsplit

from venire.client.config import create_https_context
from venire.cluster.chaos.trial import Trial

_PATHS: Final = ("/v1/operator/revocations", "/v1/operator/entries", "/v1/requests")
_BODY_SIZES_BYTES: Final = (100,) * 22 + (1024 * 1024,) * 10


def run_scenario(trial: Trial) -> None:
    client = trial.load.client
    context = create_https_context(client.ca_path)
    with ExitStack() as stack:
        for url, path, size_bytes in product(
            map(urlsplit, client.gateway_urls), _PATHS, _BODY_SIZES_BYTES
        ):
            tcp_socket = socket.create_connection((url.hostname, url.port or 0))
            connection = context.wrap_socket(tcp_socket, server_hostname=url.hostname)
            head = f"POST {path} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {size_bytes}"
            stack.enter_context(connection).sendall(f"{head}\r\n\r\n".encode())
        start_s = trial.observe_service("stalled uploads", 5)
        trial.add_expectation("monitoring", "stalled uploads", start_s, trial.gateways)
        trial.add_expectation("model ready", "stalled uploads", start_s, trial.gateways)
