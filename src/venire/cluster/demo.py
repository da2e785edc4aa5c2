"""The main job from start to end, on a temporary local network."""

import asyncio
import tempfile
import textwrap
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from venire.client.export import export_public_log
from venire.client.public_log import load_verifier
from venire.client.status import fetch_statuses
from venire.client.synchronous import Client
from venire.cluster.launcher import LocalCluster
from venire.cluster.layout import ClusterError
from venire.protocol.api import GatewayStatus
from venire.protocol.certificate import Reply
from venire.protocol.errors import VerificationError

SAMPLE_CLAUSES: Final = (
    "This Agreement shall be governed by and construed under the laws of the State of Oregon.",
    "Supplier shall maintain general liability insurance of at least $2,000,000 per occurrence.",
    "Neither party's total liability shall exceed the fees paid in the twelve months before the "
    "claim, and neither shall be liable for consequential damages.",
    "Customer may terminate this Agreement at any time, without cause, on sixty days' written "
    "notice.",
    "Licensor hereby grants Licensee a non-exclusive, royalty-free license to use the Software.",
    "On reasonable notice, Company may inspect and audit Distributor's books and records during "
    "business hours.",
)
_DISHONEST_SHARE: Final = 0.2
# Generous, because the demo may share two cores with the whole network.
_DEADLINE_MS: Final = 30_000
_EXCERPT_WIDTH: Final = 56


def run_demo(node_count: int, print_line: Callable[[str], None]) -> None:
    with tempfile.TemporaryDirectory(prefix="venire-demo-") as directory:
        cluster, log_directory = LocalCluster(Path(directory, "cluster")), Path(directory, "log")
        dishonest_count = int(node_count * _DISHONEST_SHARE)
        print_line(
            f"Starting 3 gateways, 5 signers, a log and {node_count} nodes, "
            f"{dishonest_count} of which collude to forge answers..."
        )
        cluster.create(node_count, dishonest_share=dishonest_count / node_count, strategy="forge")
        try:
            cluster.up()
            replies = _classify_clauses(cluster, print_line)
            _report_evictions(cluster, print_line)
            asyncio.run(export_public_log(cluster.gateway_urls, log_directory))
        finally:
            cluster.down()
        print_line("\nThe network is stopped. With only its genesis file and public log:")
        _verify_offline(replies, log_directory, cluster.genesis_path, print_line)


def _classify_clauses(cluster: LocalCluster, print_line: Callable[[str], None]) -> list[Reply]:
    replies = []
    print_line("")
    with Client.from_config(cluster.config_path) as client:
        for text in SAMPLE_CLAUSES:
            start_s = time.monotonic()
            reply = client.infer(text, deadline_ms=_DEADLINE_MS)
            latency_ms = (time.monotonic() - start_s) * 1000
            if reply.output is None:
                raise ClusterError(f"the network refused a clause: {reply.reason}")
            excerpt = textwrap.shorten(text, _EXCERPT_WIDTH, placeholder="...")
            print_line(
                f"  {excerpt:<{_EXCERPT_WIDTH}}  {reply.output.label:<28}{latency_ms:5.0f} ms"
            )
            replies.append(reply)
    return replies


def _report_evictions(cluster: LocalCluster, print_line: Callable[[str], None]) -> None:
    statuses = asyncio.run(fetch_statuses(cluster.gateway_urls)).values()
    counts = (status.eviction_count for status in statuses if isinstance(status, GatewayStatus))
    print_line(f"\nNodes evicted so far for signing a wrong output: {max(counts, default=0)}")


def _verify_offline(
    replies: list[Reply], log_directory: Path, genesis_path: Path, print_line: Callable[[str], None]
) -> None:
    verifier = load_verifier(log_directory, genesis_path)
    for reply in replies:
        verifier.verify_reply(reply)
    print_line(f"  All {len(replies)} certificates verify.")
    original, substitute = replies[0].output, replies[1].output
    assert original and substitute
    try:
        verifier.verify_reply(replace(replies[0], output=substitute))
    except VerificationError as error:
        print_line(f"  An answer altered from {original.label} to {substitute.label} is rejected:")
        print_line(f"    {error}")
    else:
        raise ClusterError("the verifier accepted a tampered answer")
