"""The pages in WebKitGTK, which Puppeteer cannot drive."""

import json
import os
import shutil
import signal
import socket
import subprocess
from contextlib import suppress
from urllib.request import Request, urlopen

import pytest

from tests.review.bundles import VECTOR_DIRECTORY
from tests.support.commands import invoke_command
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(
    not (shutil.which("WebKitWebDriver") and shutil.which("xvfb-run")),
    reason="WebKitWebDriver or xvfb-run is not on PATH",
)
GENESIS_PATH, BUNDLE_PATH = (
    VECTOR_DIRECTORY / "v2" / name for name in ("genesis.json", "bundle.json")
)


class Session:
    """The few WebDriver commands that the tests need."""

    def __init__(self, port):
        self._url = f"http://127.0.0.1:{port}"
        self._url += "/session/" + self.send_command("session", capabilities={})["sessionId"]

    def send_command(self, path, **parameters):
        body = json.dumps(parameters).encode()
        with urlopen(Request(f"{self._url}/{path}", body)) as response:
            return json.load(response)["value"]

    def send_element_command(self, selector, path, **parameters):
        (element_id,) = self.send_command("element", using="css selector", value=selector).values()
        self.send_command(f"element/{element_id}/{path}", **parameters)

    def wait_for_texts(self, selector):
        script = "return Array.from(document.querySelectorAll(arguments[0]), (e) => e.textContent)"
        return wait_until(lambda: self.send_command("execute/sync", script=script, args=[selector]))


def accepts_connections(port):
    with suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)):
        return True


@pytest.fixture(scope="module")
def session():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = ["xvfb-run", "--auto-servernum", "WebKitWebDriver", f"--port={port}"]
    with subprocess.Popen(command, start_new_session=True) as driver:
        try:
            wait_until(lambda: accepts_connections(port))
            yield Session(port)
        finally:
            os.killpg(driver.pid, signal.SIGTERM)


def test_verifier_checks_a_bundle_and_searches_it(session, page_path):
    session.send_command("url", url=page_path.as_uri())
    for name, path in (
        ("genesis", GENESIS_PATH),
        ("document", GENESIS_PATH),
        ("evidence", BUNDLE_PATH),
    ):
        session.send_element_command(f"[name={name}]", "value", text=str(path))
    assert "box 3 does not hold" in session.wait_for_texts(".invalid h2")[0]
    session.send_element_command("[name=document] + .remove", "click")
    assert session.wait_for_texts(".valid h2")[0].startswith("Verified: the review of")
    session.send_element_command("[type=search]", "value", text="[name]")
    assert set(session.wait_for_texts("summary .match")) == {"[NAME]"}
    session.send_element_command("summary", "click")
    assert "required" in session.wait_for_texts(".segment p")[0]


def test_report_lists_the_redacted_clauses(session, tmp_path):
    invoke_command("verify", BUNDLE_PATH, "--genesis", GENESIS_PATH, "--write-report", tmp_path)
    (report_path,) = tmp_path.glob("*.html")
    session.send_command("url", url=report_path.as_uri())
    session.send_element_command("#redactions summary", "click")
    assert "[NAME]" in "".join(session.wait_for_texts("details[open] blockquote"))


def test_dashboard_shows_the_diagnosis_and_the_plots(session, shared_cluster):
    session.send_command("url", url=shared_cluster.gateway_urls[0])
    assert session.wait_for_texts(".ok #summary") == ["Clients get answers"]
    assert session.wait_for_texts("#gateways a") == ["gateway-1", "gateway-2"]
    session.wait_for_texts("#rate-chart path.primary[d^=M]")
