"""`venire status`."""

import asyncio
from pathlib import Path

import click
import msgspec

from venire.cli._client_options import add_gateway_options
from venire.client.status import fetch_statuses
from venire.protocol.api import GatewayStatus


@click.command()
@add_gateway_options
@click.option("--json", "is_json", is_flag=True, help="Print each gateway's status by URL.")
def command(gateway_urls: tuple[str, ...], ca_path: Path | None, is_json: bool) -> None:
    """Show the network and each gateway. The exit status is 0 only if all can certify requests."""
    results = asyncio.run(fetch_statuses(gateway_urls, ca_path=ca_path, checks_revocations=True))
    statuses = [result for result in results.values() if isinstance(result, GatewayStatus)]
    if is_json:
        click.echo(msgspec.json.encode(results, enc_hook=lambda error: {"error": str(error)}))
    else:
        if statuses:
            click.echo(_format_network(max(statuses, key=lambda status: status.round)))
        for url, result in results.items():
            if isinstance(result, GatewayStatus):
                click.echo(_format_gateway(url, result))
            else:
                click.echo(f"unreachable  {result}")
    if sum(map(_can_certify, statuses)) < len(results):
        raise SystemExit(1)


def _can_certify(status: GatewayStatus) -> bool:
    """A gateway stays ready during an outage, in order to issue provable refusals."""
    is_outage = status.diagnosis is not None and status.diagnosis.severity == "critical"
    return status.is_ready and not status.model_errors and not is_outage


def _format_network(status: GatewayStatus) -> str:
    quorum = f"at least {status.quorum_size} checkers" if status.quorum_size else "too few nodes"
    return (
        f"network   {status.network_id.hex()}\n"
        f"beacon    round {status.round}, epoch {status.epoch}\n"
        f"nodes     {status.roster_size} in the roster, {status.member_count} members, "
        f"{status.eviction_count} evicted\n"
        f"quorum    {quorum}, assuming {status.dishonest_count} dishonest nodes\n"
        f"requests  {status.certified_count} certified, {status.refused_count} refused, "
        f"{status.pending_count} pending\n"
        f"risk      {status.risk_budget_share:.1e} of one year's budget used since genesis\n"
    )


def _format_state(status: GatewayStatus) -> str:
    if not status.is_ready:
        return f"not ready ({status.readiness_error})"
    if len(status.model_errors) == len(status.model_node_counts):
        return f"cannot certify ({next(iter(status.model_errors.values()))})"
    return "ready"


def _format_gateway(url: str, status: GatewayStatus) -> str:
    nodes = status.roles.get("nodes")
    node_count = nodes.healthy_count if nodes else status.serving_node_count
    parts = [_format_state(status), f"{node_count} of {status.roster_size} nodes respond"]
    if status.is_ready and len(status.model_errors) < len(status.model_node_counts):
        parts += [
            f"cannot serve model {model_id[:12]} ({error})"
            for model_id, error in status.model_errors.items()
        ]
    if status.unreachable_peers:
        parts.append(f"cannot reach {' '.join(status.unreachable_peers)}")
    lines = [f"{status.name}  {url}  {', '.join(parts)}"]
    lines += (
        f"model {item.model}{', background' * item.is_background}, last 30 s: {item.format_times()}"
        for item in status.model_latencies
    )
    if (diagnosis := status.diagnosis) and diagnosis.severity != "ok":
        color = "red" if diagnosis.severity == "critical" else "yellow"
        lines.append(click.style(diagnosis.summary, fg=color, bold=True))
        lines += (f"- {cause}" for cause in diagnosis.causes)
    return "\n  ".join(lines)
