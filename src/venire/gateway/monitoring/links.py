"""Derives the URLs of the other gateways' dashboards from the policy, which lists no API ports."""

from collections.abc import Sequence

from venire.protocol.policy import GatewaySpec


def derive_dashboard_urls(
    gateways: Sequence[GatewaySpec], *, own_name: str, api_port: int, is_https: bool
) -> dict[str, str]:
    """Return the URLs by name. Clients and nodes reach a gateway at the same host.

    Gateways on other hosts are assumed to use `api_port` too, and those on this host to space their
    API ports like their node ports, as in a local cluster.
    """
    addresses = {spec.name: spec.node_address.rpartition(":") for spec in gateways}
    own_host, _, own_port = addresses.pop(own_name, ("", "", ""))
    urls = {}
    for name, (host, _, port) in addresses.items():
        offset = int(port) - int(own_port) if host == own_host else 0
        urls[name] = f"{'https' if is_https else 'http'}://{host}:{api_port + offset}/"
    return urls
