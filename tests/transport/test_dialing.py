import asyncio

import pytest

from tests.support.waiting import wait_until_async
from tests.transport.peers import RecordingConnection, start_server
from venire.transport.dialing import AddressError, maintain_connection, parse_address
from venire.transport.tls import create_client_context, create_server_context


def test_parse_address_accepts_names_and_ip_addresses():
    assert parse_address("log-0.example:80") == ("log-0.example", 80)
    assert parse_address("[::1]:65535") == ("::1", 65535)


@pytest.mark.parametrize("address", ["", "host", ":80", "host:65536", "::1:80", "https://host:80"])
def test_parse_address_rejects_other_forms(address):
    with pytest.raises(AddressError):
        parse_address(address)


async def test_connection_is_redialed_until_cancelled(server_files, client_files):
    context = create_server_context(server_files, require_client_certificate=True)
    async with start_server(context) as (port, connections):
        dialer = asyncio.create_task(
            maintain_connection(
                f"127.0.0.1:{port}",
                RecordingConnection,
                ssl_context=create_client_context(client_files),
                server_hostname="gateway.venire",
                min_backoff_s=0.001,
                max_backoff_s=0.01,
            )
        )
        for _ in range(3):
            (await connections.get()).abort()
        connection = await connections.get()
        assert dialer.cancel()
        await connection.wait_closed()
        assert connections.empty()


@pytest.mark.parametrize("host", ["gateway..invalid", "127.0.0.1"])
async def test_dialer_continues_after_any_failure(client_files, monkeypatch, host):
    async def raise_defect(*arguments):
        raise IndexError

    def create_connection():
        attempts.append(RecordingConnection())
        return attempts[-1]

    if host == "127.0.0.1":
        monkeypatch.setattr("venire.transport.dialing.connect_tls", raise_defect)
    attempts = []
    dialer = asyncio.create_task(
        maintain_connection(
            f"{host}:1",
            create_connection,
            ssl_context=create_client_context(client_files),
            server_hostname="gateway.venire",
            min_backoff_s=0.001,
            max_backoff_s=0.01,
        )
    )
    await wait_until_async(lambda: len(attempts) >= 3 or dialer.done())
    assert dialer.cancel()
