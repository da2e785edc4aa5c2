"""A process's TLS directory. Its private key is generated there and never leaves it."""

import time
from itertools import pairwise, product
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization

from venire.deploy.errors import DeploymentError
from venire.deploy.ownership import create_service_directory, transfer_to_owner
from venire.files import write_file_atomically
from venire.transport.authority import generate_key_and_request, is_issued_by
from venire.transport.revocation import RevocationSet
from venire.transport.tls import RELOAD_INTERVAL_S


class TlsDirectory:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.request_path = directory / "request.pem"
        self._ca_path = directory / "ca.pem"
        self._certificate_path = directory / "certificate.pem"
        self._key_path = directory / "key.pem"
        self._next_key_path = directory / "next-key.pem"

    def read_ca_pem(self) -> str | None:
        return self._ca_path.read_text() if self._ca_path.exists() else None

    def create_request(self) -> None:
        """Generate the next key, unless one is awaiting its certificate."""
        if not (self._next_key_path.exists() and self.request_path.exists()):
            key_pem, request_pem = generate_key_and_request()
            create_service_directory(self._directory)
            write_file_atomically(self._next_key_path, key_pem.encode())
            write_file_atomically(self.request_path, request_pem.encode(), mode=0o644)
            transfer_to_owner([self._next_key_path, self.request_path], self._directory)

    def install_chain(self, chain_path: Path) -> x509.Certificate:
        """Switch to the next key and its certificate, and revoke the earlier certificates.

        A running process reloads all three, and forwards the revocations to the other processes.
        A CA that succeeds the installed one replaces it, which takes effect at a restart.
        """
        certificate, authority, *cross_certificates = _read_chain(chain_path)
        if not self._next_key_path.exists():
            raise DeploymentError(f"{self._key_path.parent} has no pending certificate request")
        key_pem = self._next_key_path.read_bytes()
        key = serialization.load_pem_private_key(key_pem, password=None)
        if key.public_key() != certificate.public_key():
            raise DeploymentError(f"{chain_path} was not issued for {self.request_path}")
        is_trusted = False
        if self._certificate_path.exists():
            previous = x509.load_pem_x509_certificate(self._certificate_path.read_bytes())
            trusted = x509.load_pem_x509_certificates(self._ca_path.read_bytes())
            is_trusted = authority in trusted
            if not is_trusted and not any(
                item.subject == issuer.subject and is_issued_by(item, issuer)
                for item, issuer in product(cross_certificates, trusted)
            ):
                raise DeploymentError(f"{chain_path} is from another CA than {self._ca_path}")
            if get_identity(certificate) != get_identity(previous):
                raise DeploymentError(
                    f"{chain_path} is for {get_identity(certificate)}, "
                    f"expected {get_identity(previous)}"
                )
        if not is_trusted:
            _write_certificates(self._ca_path, authority)
        write_file_atomically(self._key_path, key_pem)
        _write_certificates(self._certificate_path, certificate, *cross_certificates)
        transfer_to_owner([self._ca_path, self._key_path, self._certificate_path], self._directory)
        if crl_pem := "".join(chain_path.read_text().partition("-----BEGIN X509 CRL")[1:]):
            # The process must have the new certificate when its connections are aborted.
            time.sleep(2 * RELOAD_INTERVAL_S)
            revocations = RevocationSet(self._ca_path)
            revocations.merge_pem(crl_pem)
            revocations.synchronize_file()
            transfer_to_owner([self._directory / "revocations.pem"], self._directory)
        self.request_path.unlink(missing_ok=True)
        self._next_key_path.unlink()
        return certificate


def get_identity(certificate: x509.Certificate) -> str:
    """Return `<name>.<role>.venire`, which follows the role's own DNS name."""
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return names.get_values_for_type(x509.DNSName)[1]


def _read_chain(path: Path) -> list[x509.Certificate]:
    try:
        chain = x509.load_pem_x509_certificates(path.read_bytes())
        certificate, authority, *cross_certificates = chain
        certificate.verify_directly_issued_by(authority)
        for subject, issuer in pairwise((certificate, *cross_certificates)):
            subject.verify_directly_issued_by(issuer)
    except (ValueError, InvalidSignature) as error:
        raise DeploymentError(f"{path} is not a PEM certificate followed by its CA's") from error
    return chain


def _write_certificates(path: Path, *certificates: x509.Certificate) -> None:
    content = b"".join(item.public_bytes(serialization.Encoding.PEM) for item in certificates)
    write_file_atomically(path, content, mode=0o644)
