"""The TLS context of the client API, whose certificate can be replaced while it serves."""

import asyncio
import logging
import ssl
from datetime import UTC, datetime
from typing import Final

from cryptography import x509

from venire.gateway.config import HttpsFiles
from venire.transport.tls import TlsError

logger = logging.getLogger(__name__)

_RELOAD_INTERVAL_S: Final = 0.5


class HttpsContext:
    def __init__(self, files: HttpsFiles) -> None:
        self._paths = (files.certificate_path, files.key_path)
        self._contents = [path.read_bytes() for path in self._paths]
        self._context = self._create_context()
        self._start_time: datetime | None = None  # Of a certificate that is not valid yet.

    def get_context(self) -> ssl.SSLContext:
        return self._context

    async def follow_files(self) -> None:
        while True:
            await asyncio.sleep(_RELOAD_INTERVAL_S)
            self.reload_certificate()

    def reload_certificate(self) -> None:
        try:
            contents, now = [path.read_bytes() for path in self._paths], datetime.now(UTC)
            if contents == self._contents and not (self._start_time and self._start_time <= now):
                return
            self._contents, self._start_time = contents, None
            certificate = x509.load_pem_x509_certificate(contents[0])
            start_time, end_time = certificate.not_valid_before_utc, certificate.not_valid_after_utc
            if not start_time <= now <= end_time:
                self._start_time = start_time if now < start_time else None
                raise TlsError(f"{self._paths[0]} is valid only from {start_time} to {end_time}")
            self._context = self._create_context()
            logger.info("loaded HTTPS certificate")
        except (OSError, TlsError, ValueError, x509.InvalidVersion) as error:
            logger.warning("keeping the previous HTTPS certificate", extra={"error": error})

    def _create_context(self) -> ssl.SSLContext:
        """A context keeps one certificate per key type, so each certificate needs a new one."""
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        # Tickets add a tenth to a handshake, and resumption repeats its key exchange anyway.
        context.num_tickets = 0
        try:
            context.load_cert_chain(*self._paths)
        except OSError as error:
            raise TlsError(f"cannot load HTTPS certificate {self._paths[0]}: {error}") from error
        return context
