#!/bin/sh
# Installs this checkout as the current release of a server, or upgrades it. Run it as root.
set -eu
cd "$(dirname "$0")/.."
release=release-$(date +%Y%m%d-%H%M%S)
"${PYTHON:-python3}" -m venv "/opt/venire/$release"
"/opt/venire/$release/bin/pip" install '.[server]'
ln -sfn "$release" /opt/venire/current
ln -sfn /opt/venire/current/bin/venire /usr/local/bin/venire
id venire >/dev/null 2>&1 ||
    useradd --system --create-home --home-dir /var/lib/venire --shell /bin/bash venire
cp systemd/venire@.service /etc/systemd/system/
systemctl daemon-reload
# A gateway's connections are idle between tasks. See journal/caches.md.
echo 'net.ipv4.tcp_slow_start_after_idle = 0' >/etc/sysctl.d/60-venire.conf
systemctl restart systemd-sysctl
