"""Lookups against a replaced `socket.getaddrinfo`, whose names all end in `.invalid`."""

import asyncio
import socket

import pytest

from tests.support.dns import FakeDns
from tests.support.waiting import wait_until_async
from tests.transport.peers import RecordingConnection
from venire.runtime import cancel_tasks
from venire.transport import resolver
from venire.transport.tcp import connect_tcp


@pytest.fixture
def dns(monkeypatch):
    dns = FakeDns()
    monkeypatch.setattr(socket, "getaddrinfo", dns.getaddrinfo)
    yield dns
    dns.reply_event.set()


async def resolve_address(host):
    [address] = await resolver.resolve_host(host, 1)
    return address.socket_address[0]


async def test_names_without_replies_delay_no_other_connection(dns):
    dns.silent_names = {f"silent-{index}.invalid" for index in range(64)}
    for _ in range(3):
        attempts = [
            asyncio.create_task(connect_tcp(RecordingConnection(), name, 1))
            for name in dns.silent_names
        ]
        await wait_until_async(lambda: len(dns.lookup_counts) == len(dns.silent_names))
        await cancel_tasks(*attempts)
    assert set(dns.lookup_counts.values()) == {1}
    with socket.create_server(("127.0.0.1", 0)) as server_socket:
        connection = RecordingConnection()
        await connect_tcp(connection, "other.invalid", server_socket.getsockname()[1])
        assert connection.is_open
        connection.abort()


async def test_previous_addresses_are_used_only_while_dns_gives_no_answer(dns, monkeypatch):
    monkeypatch.setattr(resolver, "FALLBACK_TIMEOUT_S", 60)
    assert await resolve_address("a.invalid") == "127.0.0.1"
    dns.address = "127.0.0.2"
    assert await resolve_address("a.invalid") == "127.0.0.2"
    dns.error_number = socket.EAI_AGAIN
    assert await resolve_address("a.invalid") == "127.0.0.2"
    dns.error_number = socket.EAI_NONAME
    with pytest.raises(OSError, match=r"a\.invalid"):
        await resolve_address("a.invalid")


async def test_previous_addresses_are_used_while_a_lookup_has_no_reply(dns, monkeypatch):
    monkeypatch.setattr(resolver, "FALLBACK_TIMEOUT_S", 0.01)
    await resolve_address("a.invalid")
    dns.silent_names = {"a.invalid"}
    assert await resolve_address("a.invalid") == "127.0.0.1"


async def test_ip_address_needs_no_lookup(dns):
    assert await resolve_address("127.0.0.3") == "127.0.0.3"
    assert not dns.lookup_counts
