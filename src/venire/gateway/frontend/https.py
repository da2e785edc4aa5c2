"""The TLS context of the client API, whose certificate can be replaced while it serves."""

import asyncio
import logging
import ssl
from typing import Final

from venire.gateway.config import HttpsFiles
from venire.transport.tls import TlsError

logger = logging.getLogger(__name__)

_RELOAD_INTERVAL_S: Final = 0.5


class HttpsContext:
    def __init__(self, files: HttpsFiles) -> None:
        self._paths = (files.certificate_path, files.key_path)
        self._contents = [path.read_bytes() for path in self._paths]
        self._context = self._create_context()

    def get_context(self) -> ssl.SSLContext:
        return self._context

    async def follow_files(self) -> None:
        while True:
            await asyncio.sleep(_RELOAD_INTERVAL_S)
            self.reload_certificate()

    def reload_certificate(self) -> None:
        try:
            if (contents := [path.read_bytes() for path in self._paths]) != self._contents:
                self._contents = contents
                self._context = self._create_context()
                logger.info("loaded HTTPS certificate")
        except (OSError, TlsError) as error:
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
