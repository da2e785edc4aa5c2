"""Derives the URLs of the other gateways' dashboards from the policy, which lists no API ports."""

from collections.abc import Mapping, Sequence

from venire.protocol.policy import GatewaySpec


def derive_dashboard_urls(
    gateways: Sequence[GatewaySpec], api_ports: Mapping[str, int], *, own_name: str, is_https: bool
) -> dict[str, str]:
    """Return by name the URLs of those that have reported their port in `api_ports`.

    Clients and nodes reach a gateway at the same host.
    """
    scheme = "https" if is_https else "http"
    return {
        spec.name: f"{scheme}://{spec.node_address.rpartition(':')[0]}:{port}/"
        for spec in gateways
        if spec.name != own_name and (port := api_ports.get(spec.name))
    }
