"""The built page in headless Chromium, offline, with files dropped on it."""

import json
import select
import shutil
import socket

import jsonpatch
import msgspec
import pytest

from tests.review.bundles import certify_document
from tests.support.network import InMemoryNetwork
from tests.vectors.generate import VECTOR_DIRECTORY
from tests.vectors.issuer import issue_answer
from tests.web.inputs import (
    BASE,
    BUNDLE,
    BUNDLE_DIRECTORY,
    build_answer_inputs,
    build_bundle_inputs,
    write_inputs,
)
from venire.review.document import read_document
from venire.review.omissions import format_omission_notice
from web.build import run_node_command

CHROMIUM_PATH = shutil.which("chromium") or shutil.which("google-chrome")
MARKUP = '</script><img src="missing.png" onerror="document.body.remove()"> &amp; <b>text</b>'
SIGNED_RANKS = [rank for rank in range(40) if rank not in (0, 7)]

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")


def build_issued_inputs(**options):
    return build_answer_inputs(BASE) | {"evidence": msgspec.json.encode(issue_answer(**options))}


def build_omission_inputs():
    network, document = InMemoryNetwork(), read_document(BUNDLE_DIRECTORY / "contract.txt")
    document.clauses.append(format_omission_notice("an image"))
    return {
        "genesis": msgspec.json.encode(network.genesis),
        "evidence": msgspec.json.encode(certify_document(network, document)),
    }


def build_step_inputs():
    answer = build_answer_inputs(BASE)
    markup = build_issued_inputs(text=MARKUP, request_id=MARKUP)
    label_patch = [{"op": "replace", "path": "/replies/3/output/label", "value": "insurance"}]
    return {
        "answer": build_issued_inputs(ranks_by_segment=dict.fromkeys(range(6), SIGNED_RANKS)),
        "markup": markup,
        "no epochs": {name: answer[name] for name in ("genesis", "evidence")},
        "many": answer | {"evidence": (answer["evidence"] + "\n") * 1000 + "{}"},
        "bundle": build_bundle_inputs(BUNDLE)
        | {"document": (BUNDLE_DIRECTORY / "contract.txt").read_bytes()},
        "omission": build_omission_inputs(),
        "edited bundle": build_bundle_inputs(jsonpatch.apply_patch(BUNDLE, label_patch)),
        "other document": build_bundle_inputs(BUNDLE) | {"document": "LEASE"},
        "report": build_bundle_inputs(BUNDLE) | {"evidence": MARKUP},
    }


@pytest.fixture(scope="module")
def probe_socket():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener


@pytest.fixture(scope="module")
def observations(page_path, probe_socket, tmp_path_factory):
    directory = tmp_path_factory.mktemp("browser")
    plan = {
        "executablePath": CHROMIUM_PATH,
        "pageUrl": page_path.as_uri(),
        "probeUrl": f"http://127.0.0.1:{probe_socket.getsockname()[1]}/",
        "steps": {
            name: {
                "files": write_inputs(inputs, directory / name),
                "screenshotPath": str(directory / f"{name}.png"),
            }
            for name, inputs in build_step_inputs().items()
        },
    }
    plan["steps"]["bundle"]["query"] = "delaware"
    return json.loads(run_node_command("node", "tests/drive-page.js", input_text=json.dumps(plan)))


def test_page_states_each_verdict(observations):
    verdicts = {name: view["verdict"] for name, view in observations["views"].items()}
    assert {name: verdict.splitlines()[0] for name, verdict in verdicts.items()} == {
        "answer": "Verified: 1 certified answer",
        "markup": "Verified: 1 certified answer",
        "no epochs": "Not verified yet: add the epoch files",
        "many": "Not verified: 1 of 1,001 replies failed",
        "bundle": "Verified: the review of 4 clauses is unaltered",
        "omission": "Verified: the review of 5 clauses is unaltered",
        "edited bundle": "Not verified: do not rely on this bundle",
        "other document": "Not verified: this is a different document",
        "report": "Not verified: a file cannot be read",
    }
    assert "did not compare the clauses" in verdicts["bundle"]
    assert "clause 4. The stated category is not the one" in verdicts["edited bundle"]
    assert [name for name in verdicts if "was not reviewed" in verdicts[name]] == ["omission"]
    assert observations["errors"] == []


def test_page_draws_each_committee_by_rank(observations):
    segments = observations["views"]["answer"]["segments"]
    expected_states = ["signed" if rank in SIGNED_RANKS else "skipped" for rank in range(40)]
    assert [[state for _, state in segment] for segment in segments] == [
        expected_states + ["unused"] * 12
    ] * 6
    intermediate = json.loads((VECTOR_DIRECTORY / "intermediate.json").read_bytes())
    assert [index for index, _ in segments[0][:12]] == intermediate["segment_0_committee_prefix"]


def test_long_list_is_paginated_with_failures_first(observations):
    view = observations["views"]["many"]
    assert view["rowCount"] == 25
    assert "reply.request_id is missing" in view["text"]


def test_search_finds_a_clause_of_a_bundle(observations):
    view = observations["views"]["bundle"]
    assert (view["rowCount"], len(view["segments"])) == (1, 6)
    assert BUNDLE["replies"][3]["request_id"] in view["text"]


def test_markup_stays_text(observations):
    # The row's excerpt, the quotation and the request ID.
    assert observations["views"]["markup"]["text"].count(MARKUP) == 3


def test_page_requests_nothing_and_its_policy_blocks_requests(
    observations, page_path, probe_socket
):
    urls = [url for url in observations["requestUrls"] if not url.startswith("blob:")]
    assert urls == [page_path.as_uri()]
    assert observations["probe"] == {"fetch": "rejected", "html": "rejected"}
    assert select.select([probe_socket], [], [], 0)[0] == []
