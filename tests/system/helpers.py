"""Drives real networks through the command line and the client."""

import asyncio
import shlex
import subprocess
import sys

from click.testing import CliRunner

from tests.support.waiting import wait_until
from venire.cli.main import main
from venire.client import Client
from venire.client.config import load_client_config
from venire.client.export import export_public_log
from venire.client.public_log import load_verifier
from venire.client.status import fetch_statuses
from venire.node.status import read_status
from venire.protocol.api import GatewayStatus

TIMEOUT_S = 90
DEADLINE_MS = 60_000
CLAUSE = "This Agreement is governed by the laws of the State of Maine."


def run_command(arguments, *, expected_error=None, **options):
    """Run `venire <arguments>` in this process, and return its standard output."""
    result = CliRunner().invoke(main, arguments, catch_exceptions=False, **options)
    assert (result.exit_code != 0) == bool(expected_error), result.output
    assert (expected_error or "") in result.stderr
    return result.stdout.strip()


def start_command(arguments, **options):
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, **options}
    return subprocess.Popen([sys.executable, "-m", "venire", *shlex.split(arguments)], **options)


def finish_command(process, expected_exit_code=0):
    try:
        output, _ = process.communicate(timeout=2 * TIMEOUT_S)
    finally:
        process.terminate()
    assert process.returncode == expected_exit_code, output
    return output


def open_client(config_path, *, url=None, api_key=None):
    config = load_client_config(config_path)
    return Client(
        [url] if url else config.gateway_urls,
        api_key or config.api_key,
        config.genesis_path,
        ca_path=config.ca_path,
        retry_timeout_s=TIMEOUT_S,
    )


def certify_clause(config_path, text=CLAUSE, **client_options):
    with open_client(config_path, **client_options) as client:
        reply = client.infer(text, deadline_ms=DEADLINE_MS)
    assert reply.status == "certified"
    return reply


def fetch_reply(config_path, request_id, **client_options):
    with open_client(config_path, **client_options) as client:
        return client.get_reply(request_id)


def fetch_status(config_path, url=None):
    """Return the status of `url`, by default the first gateway, once it responds."""
    config = load_client_config(config_path)
    url = url or config.gateway_urls[0]

    def request_status():
        status = asyncio.run(fetch_statuses([url], ca_path=config.ca_path))[url]
        return isinstance(status, GatewayStatus) and status

    return wait_until(request_status)


def export_verifier(config_path, log_directory):
    config = load_client_config(config_path)
    asyncio.run(export_public_log(config.gateway_urls, log_directory, ca_path=config.ca_path))
    return load_verifier(log_directory, config.genesis_path)


def wait_for_node_status(data_directory, expected_status):
    def read_expected_report():
        report = read_status(data_directory)
        return report and report.status == expected_status and report

    return wait_until(read_expected_report)
