"""The file from which etcd reads the revoked serial numbers at each TLS handshake."""

import asyncio
import logging
from contextlib import suppress

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from venire.files import write_file_atomically
from venire.log.config import LogMemberConfig
from venire.transport.authority import create_authority, issue_crl
from venire.transport.revocation import RevocationSet
from venire.transport.tls import RELOAD_INTERVAL_S

logger = logging.getLogger(__name__)


def write_crl(config: LogMemberConfig, revocations: RevocationSet) -> None:
    """etcd takes a single CRL and does not check its issuer, so a temporary key signs it."""
    serial_numbers = revocations.list_serial_numbers()
    # A member must be able to start on a full state volume.
    with suppress(FileNotFoundError, ValueError):
        stored = x509.load_der_x509_crl(config.get_etcd_crl_path().read_bytes())
        if sorted(revoked.serial_number for revoked in stored) == serial_numbers:
            return
    pem = issue_crl(create_authority(), serial_numbers)
    # 3.6 reads only DER. Earlier series read both encodings.
    der = x509.load_pem_x509_crl(pem.encode()).public_bytes(Encoding.DER)
    write_file_atomically(config.get_etcd_crl_path(), der)


async def update_crl(config: LogMemberConfig, revocations: RevocationSet) -> None:
    written_digest = None
    while True:
        try:
            if revocations.digest != written_digest:
                write_crl(config, revocations)
                written_digest = revocations.digest
        except OSError as error:
            logger.warning("cannot update etcd's CRL", extra={"error": error})
        await asyncio.sleep(RELOAD_INTERVAL_S)
