"""Finds the TLS certificates that expire soon. A deployment's all expire on the same day."""

from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, datetime
from typing import Final

from cryptography import x509

from venire.gateway.source.rounds import RemoteStore
from venire.transport.authority import is_issued_by
from venire.transport.tls import TlsFiles, get_peer_expiry_time_s

# No process has this name, because those are in lowercase.
AUTHORITY_NAME: Final = "CA"
# The alert rules have the same period.
_WARNING_PERIOD_S: Final = 60 * 86_400


def collect_expiry_times(store: RemoteStore, own_name: str, files: TlsFiles) -> dict[str, int]:
    """Return Unix times by name, for this gateway, its CA and each process that it has dialed.

    A renewal revokes the previous certificate, so no connection keeps presenting that.
    """
    transports = store.log.get_member_transports()
    times_s = {name: get_peer_expiry_time_s(transport) for name, transport in transports.items()}
    times_s |= store.get_peer_expiry_times()
    with suppress(OSError, ValueError):  # `reload_certificates` logs an unreadable file.
        own = x509.load_pem_x509_certificate(files.certificate_path.read_bytes())
        times_s[own_name] = int(own.not_valid_after_utc.timestamp())
        for authority in x509.load_pem_x509_certificates(files.ca_path.read_bytes()):
            if is_issued_by(own, authority):
                times_s[AUTHORITY_NAME] = int(authority.not_valid_after_utc.timestamp())
    return times_s


def describe_expiring_certificates(expiry_times_s: Mapping[str, int], *, now_s: float) -> list[str]:
    names_by_cause: defaultdict[str, list[str]] = defaultdict(list)
    for name, time_s in sorted(expiry_times_s.items()):
        if time_s < now_s + _WARNING_PERIOD_S:
            verb = "expired" if time_s < now_s else "expires"
            command = "admin rotate ca" if name == AUTHORITY_NAME else "deploy apply --renew"
            names_by_cause[
                f"the TLS certificate {verb} on {datetime.fromtimestamp(time_s, UTC).date()}, and "
                f"new connections fail from then on; renew it with `venire {command}`"
            ].append(name)
    return [f"{', '.join(names)}: {cause}" for cause, names in names_by_cause.items()]
