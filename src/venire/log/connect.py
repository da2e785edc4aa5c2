"""Selection of the client for the configured back end."""

from venire.log.config import LogClientConfig
from venire.log.embedded.client import EmbeddedLog
from venire.log.interface import OrderedLog
from venire.transport.tls import TlsFiles


def open_log(config: LogClientConfig, tls: TlsFiles) -> OrderedLog:
    """Return a client that connects in the background. Requires a running event loop."""
    if config.backend == "embedded":
        return EmbeddedLog(config, tls)
    # Importing the gRPC stack is slow, and the embedded back end does not need it.
    from venire.log.etcd.client import EtcdLog

    return EtcdLog(config, tls)
