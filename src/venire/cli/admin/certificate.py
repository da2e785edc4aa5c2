"""`venire admin certificate`."""

from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from venire.cli._types import DIRECTORY, EXISTING_FILE, FILE
from venire.cli.admin import _options
from venire.deploy.certificates import TlsDirectory, get_identity
from venire.deploy.operator import OperatorDirectory
from venire.files import write_file_atomically
from venire.transport import authority
from venire.transport.tls import OPERATOR_ROLES

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator

_add_tls_directory = click.option(
    "--tls",
    "tls_directory",
    required=True,
    type=DIRECTORY,
    callback=lambda context, parameter, directory: TlsDirectory(directory),
    help="The process's directory for key.pem, certificate.pem and ca.pem.",
)


@click.group("certificate")
def command() -> None:
    """Give a process a TLS certificate: request, issue, install. The same steps rotate it."""


@command.command("request")
@_add_tls_directory
def request_certificate(tls_directory: TlsDirectory) -> None:
    """Generate a new key, and a request to send to the operator."""
    tls_directory.create_request()
    click.echo(f"Send {tls_directory.request_path} to the operator.")


@command.command("issue")
@click.argument("request_path", metavar="REQUEST", type=EXISTING_FILE)
@_options.add_operator_option
@click.option("--role", required=True, type=click.Choice(OPERATOR_ROLES))
@click.option("--name", required=True, help="The name in the process's configuration.")
@click.option(
    "--host",
    "hosts",
    multiple=True,
    help="An IP address or DNS name. Needed by log members, and by gateways for HTTPS. Repeatable.",
)
@click.option(
    "--validity-days",
    type=click.IntRange(1, authority.AUTHORITY_VALIDITY_DAYS),
    default=authority.CERTIFICATE_VALIDITY_DAYS,
)
@click.option("--output", "output_path", required=True, type=FILE)
def issue_certificate(
    request_path: Path,
    operator: OperatorDirectory,
    output_path: Path,
    role: str,
    name: str,
    **options: Any,
) -> None:
    """Sign a request. Check with its owner that it arrived unchanged."""
    _options.lock_directory(operator)
    request_pem = request_path.read_text(encoding="utf-8-sig", errors="replace")
    chain_pem = operator.issue_chain(request_pem, role=role, name=name, **options)
    write_file_atomically(output_path, chain_pem.encode(), mode=0o644)
    click.echo(f"Send {output_path} to the owner of {name}.")
    if "X509 CRL" in chain_pem:
        click.echo(f"Installing it revokes every earlier certificate of {name}.")


@command.command("install")
@click.argument("chain_path", metavar="CERTIFICATE", type=EXISTING_FILE)
@_add_tls_directory
def install_certificate(chain_path: Path, tls_directory: TlsDirectory) -> None:
    """Switch to the new certificate and revoke the earlier ones. Only a new CA needs a restart."""
    previous_ca_pem = tls_directory.read_ca_pem()
    certificate = tls_directory.install_chain(chain_path)
    expiry_date = certificate.not_valid_after_utc.date()
    click.echo(f"Installed {get_identity(certificate)}, valid until {expiry_date}.")
    if previous_ca_pem not in (None, tls_directory.read_ca_pem()):
        click.echo(
            "The process trusts the previous CA until it restarts. Restart all processes together "
            "once each has its new certificate."
        )


@command.command("revoke")
@click.option("--role", required=True, type=click.Choice(OPERATOR_ROLES))
@click.option("--name", required=True, type=_options.NAME)
@_options.pass_administrator
def revoke_certificates(administrator: "Administrator", role: str, name: str) -> None:
    """Revoke every certificate of a process. It is disconnected until it installs a new one."""
    administrator.revoke_certificates(role=role, name=name)
    click.echo(f"Revoked the certificates of {name}.")
    if role == "log":
        click.echo(
            f"First renew or move {name}. Only then restart the other log members, one at a time: "
            "etcd keeps its open client connections."
        )
