from types import SimpleNamespace

import pytest

from venire.gateway.delivery import relay
from venire.transport.accepting import open_server_sockets


def test_node_port_is_not_shared_with_another_gateway(monkeypatch):
    with next(open_server_sockets("127.0.0.1:0")) as server_socket:
        address = f"127.0.0.1:{server_socket.getsockname()[1]}"
        config = SimpleNamespace(node_listen_address=address, relay_count=2)
        monkeypatch.setattr(relay, "fork_child", lambda *_, **__: pytest.fail("forked a relay"))
        with pytest.raises(OSError, match="Address already in use"):
            relay.fork_relays(config, network_id=b"")
