"""The exchange of files between `venire deploy apply` and each machine's `venire deploy join`.

The operator serves HTTPS with a temporary key. A machine's token pins that key, and grants access
to one mailbox until the operator's command ends. The mailbox belongs to the token's first user,
who sends a secret of its own, the claim, with every call.
"""

import asyncio
import base64
import hashlib
import http.client
import secrets
import ssl
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http import HTTPStatus
from pathlib import Path
from threading import Thread
from typing import Final, Literal

import msgspec
from aiohttp import web

from venire.deploy.errors import DeploymentError
from venire.deploy.inventory import Label, Role
from venire.files import write_file_atomically
from venire.transport.authority import create_authority, issue_tls_files
from venire.transport.dialing import parse_address
from venire.transport.tls import create_server_context

POLL_INTERVAL_S: Final = 0.1
_TOKEN_PREFIX: Final = "venire-machine-"
# The server answers a request for an absent file after this time, and the machine repeats it.
_LONG_POLL_TIMEOUT_S: Final = 10.0
_CONNECTION_TIMEOUT_S: Final = 30.0
_MAX_RECEIVED_FILE_COUNT: Final = 32
_CLAIM_HEADER: Final = "Venire-Claim"
_USED_TOKEN_ERROR: Final = "another machine or directory has used this token; tell the operator"


class ProcessAssignment(msgspec.Struct, frozen=True):
    role: Role
    name: Label
    config: str
    peer_address: str
    renews_certificate: bool
    # If the process is running, it keeps its present configuration until a later rollout.
    defers_restart: bool = False


class Assignment(msgspec.Struct, frozen=True, kw_only=True):
    """The first file that a machine receives."""

    ca_pem: str
    processes: list[ProcessAssignment]
    has_ceremony: bool
    gateway_urls: list[str]
    has_public_https: bool
    # Whether the machine awaits "start-stopped" and answers with "started", before "start".
    starts_stopped_first: bool = False
    # The peer addresses of the gateways with a ledger, by name.
    source_addresses: dict[str, str] = {}


class _Token(msgspec.Struct, frozen=True, array_like=True):
    version: Literal[1]
    address: str
    certificate_hash: bytes
    secret: str


class Mailbox:
    """The operator's side of one machine's files. A received file never changes."""

    def __init__(self) -> None:
        self.sent: dict[str, bytes] = {}
        self.received: dict[str, bytes] = {}
        self.claim_hash: bytes | None = None


class EnrollmentServer:
    def __init__(self, address: str) -> None:
        self._address = address
        self._mailboxes_by_secret_hash: dict[bytes, Mailbox] = {}
        with tempfile.TemporaryDirectory() as directory:
            files = issue_tls_files(create_authority(), Path(directory), role="log", name="enroll")
            self._context = create_server_context(files, require_client_certificate=False)
            certificate = ssl.PEM_cert_to_DER_cert(files.certificate_path.read_text())
        self._certificate_hash = hashlib.sha256(certificate).digest()

    def create_token(self, mailbox: Mailbox) -> str:
        token = _Token(1, self._address, self._certificate_hash, secrets.token_urlsafe(16))
        self._mailboxes_by_secret_hash[_hash_text(f"Bearer {token.secret}")] = mailbox
        return _TOKEN_PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(token)).decode()

    @contextmanager
    def serve_in_thread(self, listen_address: str) -> Iterator[None]:
        application = web.Application()
        application.router.add_get("/files/{name}", self._get_file)
        application.router.add_put("/files/{name}", self._put_file)
        with asyncio.Runner() as runner:
            loop = runner.get_loop()
            server = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
            runner.run(server.setup())
            site = web.TCPSite(server, *parse_address(listen_address), ssl_context=self._context)
            runner.run(site.start())
            thread = Thread(target=loop.run_forever)
            thread.start()
            try:
                yield
            finally:
                loop.call_soon_threadsafe(loop.stop)
                thread.join()
                runner.run(server.cleanup())

    async def _get_file(self, request: web.Request) -> web.Response:
        files, name = self._find_mailbox(request).sent, request.match_info["name"]
        deadline_s = time.monotonic() + _LONG_POLL_TIMEOUT_S
        while name not in files:
            if time.monotonic() > deadline_s:
                return web.Response(status=HTTPStatus.ACCEPTED)
            await asyncio.sleep(POLL_INTERVAL_S)
        return web.Response(body=files[name])

    async def _put_file(self, request: web.Request) -> web.Response:
        files, name = self._find_mailbox(request).received, request.match_info["name"]
        if len(files) >= _MAX_RECEIVED_FILE_COUNT:
            raise web.HTTPForbidden(text=f"the token has sent {_MAX_RECEIVED_FILE_COUNT} files")
        content = await request.read()
        if files.setdefault(name, content) != content:
            raise web.HTTPConflict(text=_USED_TOKEN_ERROR)
        return web.Response()

    def _find_mailbox(self, request: web.Request) -> Mailbox:
        secret_hash = _hash_text(request.headers.get("Authorization", ""))
        if secret_hash not in self._mailboxes_by_secret_hash:
            raise web.HTTPForbidden(text="the token is unknown")
        if not (claim := request.headers.get(_CLAIM_HEADER)):
            raise web.HTTPForbidden(text="upgrade venire on this machine")
        mailbox = self._mailboxes_by_secret_hash[secret_hash]
        mailbox.claim_hash = mailbox.claim_hash or _hash_text(claim)
        if mailbox.claim_hash != _hash_text(claim):
            raise web.HTTPConflict(text=_USED_TOKEN_ERROR)
        return mailbox


class EnrollmentClient:
    def __init__(self, token: str) -> None:
        try:
            content = base64.urlsafe_b64decode(token.strip().removeprefix(_TOKEN_PREFIX))
            self._token = msgspec.msgpack.decode(content, type=_Token)
        except (ValueError, msgspec.DecodeError) as error:
            raise DeploymentError(
                "the token is incomplete, or was not printed by `venire deploy apply`"
            ) from error
        self.session_id = self._token.certificate_hash[:8].hex()
        self._claim = secrets.token_hex(16)

    def persist_claim(self, path: Path) -> None:
        """Call this first, so that a repeated command counts as the same user of the token."""
        if not path.exists():
            write_file_atomically(path, self._claim.encode())
        self._claim = path.read_text()

    def send_file(self, name: str, content: bytes = b"") -> None:
        self._call_server("PUT", name, content)

    def receive_file(self, name: str) -> bytes:
        """Wait until the operator has sent the file."""
        return self._call_server("GET", name, None)

    def _call_server(self, method: str, name: str, body: bytes | None) -> bytes:
        deadline_s = time.monotonic() + _CONNECTION_TIMEOUT_S
        while True:
            try:
                status, content = self._send_request(method, name, body)
            except (OSError, http.client.HTTPException) as error:
                if time.monotonic() > deadline_s:
                    raise DeploymentError(
                        f"cannot reach `venire deploy apply` at {self._token.address}: {error}"
                    ) from error
                time.sleep(10 * POLL_INTERVAL_S)
                continue
            if status == HTTPStatus.OK:
                return content
            if status != HTTPStatus.ACCEPTED:
                raise DeploymentError(f"the operator refused {name}: {content.decode()}")
            deadline_s = time.monotonic() + _CONNECTION_TIMEOUT_S

    def _send_request(self, method: str, name: str, body: bytes | None) -> tuple[int, bytes]:
        connection = http.client.HTTPSConnection(
            *parse_address(self._token.address),
            timeout=2 * _LONG_POLL_TIMEOUT_S,
            context=create_unverified_context(),
        )
        with closing(connection):
            connection.connect()
            certificate = connection.sock.getpeercert(binary_form=True) or b""
            if hashlib.sha256(certificate).digest() != self._token.certificate_hash:
                raise DeploymentError(
                    f"the server at {self._token.address} did not issue this token; each run of "
                    "`venire deploy apply` prints new ones"
                )
            headers = {"Authorization": f"Bearer {self._token.secret}", _CLAIM_HEADER: self._claim}
            connection.request(method, f"/files/{name}", body, headers)
            response = connection.getresponse()
            return response.status, response.read()


def create_unverified_context() -> ssl.SSLContext:
    """The caller pins the server's certificate, or sends nothing secret."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def _hash_text(text: str) -> bytes:
    return hashlib.sha256(text.encode(errors="replace")).digest()
