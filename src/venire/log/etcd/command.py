"""The command line and the environment of an etcd member."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Final

from venire.log.config import LOG_IDENTITY, LogMemberConfig, LogPeer

SNAPSHOT_INTERVAL_ENTRY_COUNT: Final = 1000


def get_peer_url(peer: LogPeer) -> str:
    return f"https://{peer.peer_address}"


def build_command(
    executable: Path, config: LogMemberConfig, *, existing_urls: Mapping[str, str] | None = None
) -> list[str]:
    """`existing_urls` maps names to peer URLs in a running cluster that this member joins.

    etcd ignores the `initial-cluster` flags once the data directory has a write-ahead log.
    """
    return _format_command(executable, _build_flags(config, existing_urls))


def build_isolated_command(executable: Path, config: LogMemberConfig) -> list[str]:
    """This etcd has no certificate, and listens only on sockets in its working directory."""
    flags = {
        name: value
        for name, value in _build_flags(config, None).items()
        if not name.endswith(("-file", "-cert-auth", "-allowed-cn", "-allowed-hostname"))
    }
    flags |= {
        "listen-client-urls": "unix://localhost:1",
        "listen-peer-urls": "unix://localhost:2",
        "log-level": "info",
    }
    return _format_command(executable.absolute(), flags)


def _format_command(executable: Path, flags: Mapping[str, object]) -> list[str]:
    return [str(executable), *(f"--{name}={value}" for name, value in flags.items())]


def _build_flags(
    config: LogMemberConfig, existing_urls: Mapping[str, str] | None
) -> dict[str, object]:
    peer = config.get_own_peer()
    peer_urls = existing_urls or {member.name: get_peer_url(member) for member in config.members}
    flags: dict[str, object] = {
        "name": config.name,
        "data-dir": config.data_directory.absolute(),
        "listen-client-urls": f"https://{config.get_etcd_listen_address()}",
        "advertise-client-urls": f"https://{peer.etcd_address}",
        "listen-peer-urls": f"https://{config.get_peer_listen_address()}",
        "initial-advertise-peer-urls": get_peer_url(peer),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "existing" if existing_urls else "new",
        # etcd's own access control does not cover compaction, alarms or nested transactions.
        "client-cert-allowed-hostname": LOG_IDENTITY,
        "peer-cert-allowed-cn": LOG_IDENTITY,
        # Identity is independent of the source address, which address translation changes.
        "experimental-peer-skip-client-san-verification": "true",
        "enable-grpc-gateway": "false",
        "election-timeout": config.election_timeout_ms,
        # The least ratio that etcd allows. Heartbeats are most of an idle member's CPU time.
        "heartbeat-interval": config.election_timeout_ms // 5,
        # A member that returns from a pause or a partition must not depose the leader.
        "pre-vote": "true",
        # The check refuses a learner while any member is down. The launcher only removes a stopped
        # member and promotes one that has caught up, and neither can cost the quorum.
        "strict-reconfig-check": "false",
        "quota-backend-bytes": config.quota_size_bytes,
        # The WAL makes a write durable. By default, the database is also synced ten times a second.
        "backend-batch-interval": "1s",
        "backend-batch-limit": 60,  # Keys, so that a commit stays small at any rate.
        # Raft entries stay in memory until a snapshot.
        "snapshot-count": SNAPSHOT_INTERVAL_ENTRY_COUNT,
        # etcd never purges a WAL segment that its latest snapshot needs, whatever this limit is.
        "max-wals": 1,
        "max-snapshots": 2,
        "logger": "zap",
        "log-level": "warn",
    }
    for prefix in ("", "peer-"):
        flags[f"{prefix}client-cert-auth"] = "true"
        flags[f"{prefix}trusted-ca-file"] = config.tls.ca_path
        flags[f"{prefix or 'client-'}crl-file"] = config.get_etcd_crl_path()
        flags[f"{prefix}cert-file"] = config.tls.certificate_path
        flags[f"{prefix}key-file"] = config.tls.key_path
    return flags


def build_environment() -> dict[str, str]:
    return {
        # Some 3.4 builds use a Go version that needs these to offer TLS 1.3 and to release memory.
        "GODEBUG": "tls13=1,madvdontneed=1",
        # A member uses under one core at 600 appends a second. More threads only spin when idle.
        "GOMAXPROCS": "2",
        **os.environ,
    }
