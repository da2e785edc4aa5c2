import asyncio
import contextlib
import shutil
import ssl

import pytest

from tests.transport.peers import open_connection, start_server
from venire.transport.authority import (
    create_authority,
    generate_key_and_request,
    issue_certificate,
    issue_tls_files,
)
from venire.transport.tls import (
    TlsError,
    create_anonymous_client_context,
    create_client_context,
    create_server_context,
    get_peer_identity,
    reload_certificates,
)


async def test_peers_verify_each_others_identity(server_files, client_files):
    server_context = create_server_context(server_files, require_client_certificate=True)
    context = create_client_context(client_files)
    other_context = create_anonymous_client_context(create_authority().certificate_pem)
    async with start_server(server_context) as (port, connections):
        async with open_connection(port, context, "gateway-0.gateway.venire") as client:
            assert get_peer_identity(client.transport) == ("gateway", "gateway-0")
            assert get_peer_identity((await connections.get()).transport) == ("signer", "signer-3")
            assert client.transport.get_extra_info("ssl_object").version() == "TLSv1.3"
        for arguments in (
            (context, "signer.venire"),
            (context, "gateway-1.gateway.venire"),
            (other_context, "gateway.venire"),
        ):
            with pytest.raises(ssl.SSLCertVerificationError):
                async with open_connection(port, *arguments):
                    pass


async def test_anonymous_client_is_accepted_only_where_allowed(authority, server_files):
    context = create_anonymous_client_context(authority.certificate_pem)
    server_context = create_server_context(server_files, require_client_certificate=False)
    async with start_server(server_context) as (port, connections), open_connection(port, context):
        with pytest.raises(TlsError, match="no operator certificate"):
            get_peer_identity((await connections.get()).transport)
    server_context = create_server_context(server_files, require_client_certificate=True)
    async with start_server(server_context) as (port, connections):
        with contextlib.suppress(OSError):
            async with open_connection(port, context) as client:
                await client.wait_closed()
        assert connections.empty()


async def test_certificate_is_rotated_only_once_its_key_matches(authority, server_files, tmp_path):
    new_files = issue_tls_files(authority, tmp_path / "new", role="gateway", name="rotated")
    server_context = create_server_context(server_files, require_client_certificate=False)
    context = create_anonymous_client_context(authority.certificate_pem)
    reload_task = asyncio.create_task(
        reload_certificates(server_files, server_context, poll_interval_s=0)
    )
    async with start_server(server_context) as (port, _):
        for field, expected_name in (("certificate_path", "gateway-0"), ("key_path", "rotated")):
            shutil.copy(getattr(new_files, field), getattr(server_files, field))
            await asyncio.sleep(0)
            async with open_connection(port, context) as client:
                assert get_peer_identity(client.transport) == ("gateway", expected_name)
    reload_task.cancel()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"role": "node"}, "role="),
        ({"name": "a.signer"}, "name="),
        ({"hosts": ["Signer.Venire"]}, "reserved"),
        ({"hosts": ["*.example"]}, "host="),
        ({"request_pem": "text"}, "signing request"),
    ],
)
def test_invalid_certificate_request_is_rejected(authority, arguments, message):
    defaults = {"request_pem": generate_key_and_request()[1], "role": "log", "name": "log-0"}
    with pytest.raises(TlsError, match=message):
        issue_certificate(authority, **defaults | arguments)
