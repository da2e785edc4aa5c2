"""The operator's certificate authority. Keys are ECDSA P-256, and all values are PEM text."""

import ipaddress
import re
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Final

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from venire.files import write_file_atomically
from venire.transport.tls import (
    IDENTITY_DOMAIN,
    OPERATOR_ROLES,
    TlsError,
    TlsFiles,
    format_identity,
)

AUTHORITY_VALIDITY_DAYS: Final = 3650
CERTIFICATE_VALIDITY_DAYS: Final = 825
# Certificates are backdated so that a machine with a slow clock accepts a new one.
_MAX_CLOCK_SKEW: Final = timedelta(days=2)
DNS_LABEL_PATTERN: Final = r"[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?"


class Authority(msgspec.Struct, frozen=True):
    certificate_pem: str
    key_pem: str
    # This CA's key certified by its predecessor, and so on back to the first. Processes present
    # them, so that a node or client which still trusts an earlier CA can connect.
    cross_certificates_pem: str = ""

    def __repr__(self) -> str:
        return "Authority(<redacted>)"


def create_authority() -> Authority:
    key = ec.generate_private_key(ec.SECP256R1())
    subject = _create_subject("venire operator CA")
    certificate = (
        _create_builder(subject, key.public_key(), AUTHORITY_VALIDITY_DAYS, is_authority=True)
        .issuer_name(subject)
        .sign(key, hashes.SHA256())
    )
    return Authority(_encode_pem(certificate), _encode_key(key))


def create_successor(previous: Authority) -> Authority:
    """The subject stays the same, because a CA of release 0.3.0 or earlier has `path_length` 0.

    OpenSSL exempts such a self-issued cross-certificate from that limit.
    """
    authority = create_authority()
    (certificate, key), (_, issuer_key) = _load_authority(authority), _load_authority(previous)
    cross_certificate = (
        _create_builder(
            certificate.subject, key.public_key(), AUTHORITY_VALIDITY_DAYS, is_authority=True
        )
        .issuer_name(certificate.subject)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
            critical=False,
        )
        .sign(issuer_key, hashes.SHA256())
    )
    chain_pem = _encode_pem(cross_certificate) + previous.cross_certificates_pem
    return msgspec.structs.replace(authority, cross_certificates_pem=chain_pem)


def is_issued_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, InvalidSignature):
        return False
    return True


def generate_key_and_request() -> tuple[str, str]:
    """Return `(key_pem, request_pem)`. Only the signing request leaves the owner's machine."""
    key = ec.generate_private_key(ec.SECP256R1())
    builder = x509.CertificateSigningRequestBuilder().subject_name(_create_subject("venire"))
    return _encode_key(key), _encode_pem(builder.sign(key, hashes.SHA256()))


def issue_certificate(
    authority: Authority,
    request_pem: str,
    *,
    role: str,
    name: str,
    hosts: Iterable[str] = (),
    validity_days: int = CERTIFICATE_VALIDITY_DAYS,
) -> str:
    """Certify the public key of `request_pem`. Its subject and extensions are ignored."""
    if role not in OPERATOR_ROLES:
        raise TlsError(f"{role=} must be one of {', '.join(OPERATOR_ROLES)}")
    if not re.fullmatch(DNS_LABEL_PATTERN, name):
        raise TlsError(f"{name=} must be 1 to 63 lowercase letters, digits or inner hyphens")
    try:
        request = x509.load_pem_x509_csr(request_pem.encode())
    except ValueError as error:
        raise TlsError("request_pem is not a PEM certificate signing request") from error
    public_key = request.public_key()
    if not (isinstance(public_key, ec.EllipticCurvePublicKey) and request.is_signature_valid):
        raise TlsError("the certificate signing request has no valid ECDSA signature")
    issuer, issuer_key = _load_authority(authority)
    alternative_names = [
        x509.DNSName(format_identity(role)),
        x509.DNSName(format_identity(role, name)),
        *map(parse_host, dict.fromkeys(hosts)),
    ]
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    # etcd admits peers by common name, so that name is the role's identity.
    subject = _create_subject(format_identity(role))
    certificate = (
        _create_builder(subject, public_key, validity_days, is_authority=False)
        .issuer_name(issuer.subject)
        .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
            critical=False,
        )
        .sign(issuer_key, hashes.SHA256())
    )
    return _encode_pem(certificate)


def issue_crl(authority: Authority, serial_numbers: Iterable[int]) -> str:
    issuer, issuer_key = _load_authority(authority)
    now = datetime.now(UTC)
    builder = x509.CertificateRevocationListBuilder().issuer_name(issuer.subject)
    builder = builder.last_update(now).next_update(issuer.not_valid_after_utc)
    for number in serial_numbers:
        revoked = x509.RevokedCertificateBuilder().serial_number(number).revocation_date(now)
        builder = builder.add_revoked_certificate(revoked.build())
    return _encode_pem(builder.sign(issuer_key, hashes.SHA256()))


def issue_tls_files(
    authority: Authority, directory: Path, *, role: str, name: str, hosts: Iterable[str] = ()
) -> TlsFiles:
    """Generate a key and its certificate in `directory`, on the machine that holds the CA."""
    key_pem, request_pem = generate_key_and_request()
    certificate_pem = issue_certificate(authority, request_pem, role=role, name=name, hosts=hosts)
    files = TlsFiles(directory / "ca.pem", directory / "certificate.pem", directory / "key.pem")
    write_file_atomically(files.ca_path, authority.certificate_pem.encode())
    write_file_atomically(files.key_path, key_pem.encode())
    write_file_atomically(
        files.certificate_path, (certificate_pem + authority.cross_certificates_pem).encode()
    )
    return files


def _load_authority(authority: Authority) -> tuple[x509.Certificate, ec.EllipticCurvePrivateKey]:
    try:
        certificate = x509.load_pem_x509_certificate(authority.certificate_pem.encode())
        key = serialization.load_pem_private_key(authority.key_pem.encode(), password=None)
    except (TypeError, ValueError) as error:
        raise TlsError("the CA certificate or key is not unencrypted PEM") from error
    is_matching = key.public_key() == certificate.public_key()
    if not (is_matching and isinstance(key, ec.EllipticCurvePrivateKey)):
        raise TlsError("the CA key is not the ECDSA key of the CA certificate")
    return certificate, key


def parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        labels = host.lower().split(".")
    if not all(re.fullmatch(DNS_LABEL_PATTERN, label) for label in labels):
        raise TlsError(f"{host=} is neither an IP address nor a DNS name")
    if labels[-1] == IDENTITY_DOMAIN:
        raise TlsError(f"{host=} is in .{IDENTITY_DOMAIN}, which is reserved for identities")
    return x509.DNSName(host.lower())


def _create_subject(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_builder(
    subject: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    validity_days: int,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    # Each successor of a CA adds a cross-certificate, which Go counts toward a path length.
    constraints = x509.BasicConstraints(ca=is_authority, path_length=None)
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _MAX_CLOCK_SKEW)
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _encode_pem(
    value: x509.Certificate | x509.CertificateSigningRequest | x509.CertificateRevocationList,
) -> str:
    return value.public_bytes(serialization.Encoding.PEM).decode()


def _encode_key(key: ec.EllipticCurvePrivateKey) -> str:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()
