"""A client with an operator's CA, and two HTTPS servers of which one has a revoked certificate."""

import contextlib

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from cryptography import x509

from venire.client import revocations
from venire.client.endpoint import Endpoint, create_session
from venire.client.errors import UnavailableError
from venire.client.export import export_public_log
from venire.transport.authority import create_authority, issue_crl, issue_tls_files
from venire.transport.tls import create_server_context


async def test_revoked_gateway_receives_no_api_key(tmp_path, monkeypatch):
    monkeypatch.setattr(revocations, "_FIRST_REFRESH_TIMEOUT_S", 60)
    authority, urls, authorized_names, crls = create_authority(), {}, [], {"stolen": ""}

    async def call_gateway(name, known_names):
        known_urls = [urls[name] for name in known_names]
        async with create_session(
            api_key="key", ca_path=tls.ca_path, gateway_urls=known_urls
        ) as session:
            await Endpoint(session, urls[name]).fetch_value("/v1/status", dict)

    async with contextlib.AsyncExitStack() as servers:
        for name in ("stolen", "honest"):
            tls = issue_tls_files(
                authority, tmp_path / name, role="gateway", name=name, hosts=["127.0.0.1"]
            )
            certificate = x509.load_pem_x509_certificate(tls.certificate_path.read_bytes())
            crls.setdefault("honest", issue_crl(authority, [certificate.serial_number]))

            async def answer_request(request, name=name):
                authorized_names.extend([name] * ("Authorization" in request.headers))
                return web.json_response({"pem": crls[name]})

            application = web.Application()
            application.router.add_get("/{path:.*}", answer_request)
            server = Server(application)
            await server.start_server(
                ssl=create_server_context(tls, require_client_certificate=False)
            )
            servers.push_async_callback(server.close)
            urls[name] = f"https://127.0.0.1:{server.port}"
        # The CA has not signed this revocation of the honest gateway.
        crls["stolen"] = issue_crl(create_authority(), [certificate.serial_number])
        # The second client reaches no honest gateway, and reads the first one's file.
        for known_names in (urls, ["stolen"]):
            with pytest.raises(UnavailableError, match="revoked"):
                await call_gateway("stolen", known_names)
        with pytest.raises(UnavailableError, match="revoked"):
            await export_public_log(
                urls["stolen"], tmp_path / "log", ca_path=tls.ca_path, auditor_key="key"
            )
        await call_gateway("honest", urls)
    assert authorized_names == ["honest"]
