"""The program of a `KeyWorker`. Its standard input is a socket to the replica."""

import fcntl
import os
import signal
import sys
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from venire.files import create_directory
from venire.ledger.store_errors import StoreError
from venire.replica.keys.database import KeyDatabase
from venire.replica.keys.store import KeyStore
from venire.runtime import tune_garbage_collector


def serve_calls(directory: Path, network_id: bytes) -> None:
    create_directory(directory, mode=0o700)
    # The worker of the replica's previous run may not have exited yet.
    fcntl.flock(os.open(directory, os.O_RDONLY), fcntl.LOCK_EX)
    store = KeyStore(KeyDatabase(directory), network_id)
    connection: Connection[Any, Any] = Connection(sys.stdin.fileno())
    with suppress(EOFError, ConnectionError):
        while True:
            method, arguments, options = connection.recv()
            try:
                result = method(store, *arguments, **options)
            except StoreError as error:
                result = error
            connection.send(result)
    os._exit(0)  # Closing the database would wait for its compactions.


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    with suppress(OSError):  # Only Linux has this file.
        Path("/proc/self/comm").write_text("key-set")
    tune_garbage_collector()
    serve_calls(Path(sys.argv[1]), bytes.fromhex(sys.argv[2]))
