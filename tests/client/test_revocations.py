"""A client with an operator's CA, and two HTTPS servers of which one has a revoked certificate."""

import asyncio
import contextlib
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from cryptography import x509

from tests.support.commands import invoke_command
from venire.client import revocations
from venire.client.endpoint import Endpoint, create_session
from venire.client.errors import UnavailableError
from venire.client.export import export_public_log
from venire.deploy.network import RemoteNetwork
from venire.transport.authority import create_authority, issue_crl, issue_tls_files
from venire.transport.revocation import RevocationSet
from venire.transport.tls import create_server_context


@pytest.mark.parametrize("is_bundle", [False, True])
async def test_revoked_gateway_receives_no_api_key(tmp_path, monkeypatch, network, is_bundle):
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
        if is_bundle:
            tls.ca_path.write_text(create_authority().certificate_pem + tls.ca_path.read_text())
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
        with pytest.raises(UnavailableError, match="revoked"):
            await export_public_log(urls["stolen"], tmp_path / "public", ca_path=tls.ca_path)
        arguments = ("status", "--url", urls["stolen"], "--ca", tls.ca_path)
        assert "revoked" in (await asyncio.to_thread(invoke_command, *arguments)).output
        remote = RemoteNetwork(network.genesis, list(urls.values()), tls.ca_path)
        replies = await asyncio.to_thread(remote._fetch_objects, "/v1/status")
        assert replies == [{"pem": crls["honest"]}]
        await call_gateway("honest", urls)
    assert authorized_names == ["honest"]


async def test_stored_revocations_do_not_stop_the_client_of_another_user(tmp_path, monkeypatch):
    authority, ca_path = create_authority(), tmp_path / "ca.pem"
    ca_path.write_text(authority.certificate_pem)
    stored = RevocationSet(ca_path)
    stored.merge_pem(issue_crl(authority, [7]))
    stored.synchronize_file()
    assert (tmp_path / "revocations.pem").stat().st_mode & 0o777 == 0o644

    def deny_access(path, **options):
        raise PermissionError(path)

    monkeypatch.setattr(Path, "read_text", deny_access)
    await create_session(ca_path=ca_path, gateway_urls=["https://gateway.invalid"]).close()
    with pytest.raises(PermissionError):
        RevocationSet(ca_path)


def test_revocations_beside_a_private_ca_file_are_private(tmp_path):
    authority, ca_path = create_authority(), tmp_path / "ca.pem"
    ca_path.write_text(authority.certificate_pem)
    ca_path.chmod(0o600)
    stored = RevocationSet(ca_path)
    stored.merge_pem(issue_crl(authority, [7]))
    stored.synchronize_file()
    assert (tmp_path / "revocations.pem").stat().st_mode & 0o777 == 0o600


def test_owner_of_a_private_ca_file_can_read_what_root_stores(tmp_path, monkeypatch):
    authority, ca_path = create_authority(), tmp_path / "ca.pem"
    ca_path.write_text(authority.certificate_pem)
    ca_path.chmod(0o600)
    monkeypatch.setattr("os.geteuid", lambda: ca_path.stat().st_uid + 1)
    stored = RevocationSet(ca_path)
    stored.merge_pem(issue_crl(authority, [7]))
    stored.synchronize_file()
    assert (tmp_path / "revocations.pem").stat().st_mode & 0o777 == 0o644
