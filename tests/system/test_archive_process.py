"""The crash and the pause of an archive beside its gateway, and the reverse."""

import signal
from contextlib import contextmanager, suppress
from urllib.error import URLError
from urllib.request import urlopen

import psutil
import pytest

from tests.conftest import create_running_cluster
from tests.support.waiting import wait_until
from tests.system.helpers import certify_clause, fetch_reply
from venire.client.config import load_client_config

NAME = "gateway-0"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = create_running_cluster(tmp_path_factory.mktemp("archive"), 4, signer_count=3)
    yield cluster
    cluster.down()


@pytest.fixture(autouse=True)
def check_recovery(cluster):
    """Afterward the gateway certifies again, and serves what another one certified meanwhile."""
    yield
    url, other_url, _ = load_client_config(cluster.config_path).gateway_urls
    reply = certify_clause(cluster.config_path, url=other_url)
    cluster.up()
    wait_until(lambda: is_ready(cluster))
    assert fetch_reply(cluster.config_path, reply.request_id, url=url) == reply
    certify_clause(cluster.config_path, url=url)


def find_processes(cluster, name=NAME):
    gateway = psutil.Process(cluster.processes.get_pid(name))
    [archive] = [child for child in gateway.children() if child.name() == "archive"]
    return gateway, archive


def has_exited(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def is_ready(cluster):
    url = load_client_config(cluster.config_path).gateway_urls[0]
    with suppress(URLError, TimeoutError), urlopen(f"{url}/readyz", timeout=2):
        return True
    return False


@contextmanager
def pause_process(process):
    process.suspend()
    try:
        yield
    finally:
        with suppress(psutil.NoSuchProcess):
            process.resume()


def test_crash_of_the_archive_ends_every_process_of_the_gateway(cluster):
    gateway, archive = find_processes(cluster)
    processes = [gateway, *gateway.children(recursive=True)]
    archive.kill()
    wait_until(lambda: all(map(has_exited, processes)))
    assert "Error: the archive process exited" in cluster.layout.get_log_path(NAME).read_text()


def test_crash_of_the_gateway_ends_even_a_paused_archive(cluster):
    gateway, archive = find_processes(cluster)
    processes = gateway.children(recursive=True)
    with pause_process(archive):
        cluster.stop(NAME, signal_number=signal.SIGKILL)
        wait_until(lambda: all(map(has_exited, processes)))


def test_gateway_serves_through_another_archive_and_recovers_without_a_restart(cluster):
    gateway, archive = find_processes(cluster)
    _, second_archive = find_processes(cluster, "gateway-1")
    _, third_archive = find_processes(cluster, "gateway-2")
    with pause_process(archive):
        certify_clause(cluster.config_path, url=cluster.gateway_urls[0])
        with pause_process(second_archive), pause_process(third_archive):
            wait_until(lambda: not is_ready(cluster))
    wait_until(lambda: is_ready(cluster))
    assert find_processes(cluster) == (gateway, archive)


def test_archive_outlasts_the_pause_of_its_gateway(cluster):
    gateway, archive = find_processes(cluster)
    other_url = load_client_config(cluster.config_path).gateway_urls[1]
    with pause_process(gateway):
        wait_until(lambda: not is_ready(cluster))
        certify_clause(cluster.config_path, url=other_url)
    wait_until(lambda: is_ready(cluster))
    assert find_processes(cluster) == (gateway, archive)
