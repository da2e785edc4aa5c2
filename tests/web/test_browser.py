"""The verdicts of the built page in Chromium and Firefox."""

import json
import re
import select
import socket

import jsonpatch
import msgspec
import pytest

from tests.protocol.test_vectors import apply_merge_patch, read_vectors
from tests.review.bundles import build_redaction, certify_document
from tests.support.network import InMemoryNetwork
from tests.vectors.generate import VECTOR_DIRECTORY
from tests.vectors.issuer import MANIFEST, issue_answer
from tests.web.browsers import EXECUTABLE_NAMES, run_steps
from tests.web.inputs import (
    BASE,
    BUNDLE,
    BUNDLE_DIRECTORY,
    build_answer_inputs,
    build_bundle_inputs,
    write_inputs,
)
from venire.protocol.quorum import get_quorum_rule
from venire.review.document import read_document

MARKUP = '</script><img src="missing.png" onerror="document.body.remove()"> &amp; <b>text</b>'
MODEL_ID = MANIFEST.compute_model_id().hex()
# By a vector's name: its row's result, and a text of its details.
OUTPUT_TEXTS = {
    "answer": ("Answer 0.91", "Query:How much"),
    "no answer": ("No answer", "The model found nothing"),
    "query that is too long": ("Unread: the query is too long for the model", "the query exceeds"),
    "entities": ("2 entities", "2. MONEY“€1,000,000” (bytes 46 to 58"),
    "score": ("Score -32768", "Score-32768"),
    "truncated embedding": ("Embedding\nOnly the first 23 bytes were read", "2 values"),
}
SIGNED_RANKS = [rank for rank in range(40) if rank not in (0, 7)]


def build_issued_inputs(**options):
    return build_answer_inputs(BASE) | {"evidence": msgspec.json.encode(issue_answer(**options))}


def build_vector_inputs(name, version="v2"):
    (case,) = (case for case in read_vectors(f"{version}/cases.jsonl") if case["name"] == name)
    (base,) = read_vectors(f"{version}/base.json")
    return build_answer_inputs(apply_merge_patch(base, case["patch"]))


def build_blanked_inputs():
    network = InMemoryNetwork(node_count=5, rules_version=2)
    clauses = [build_redaction("LICENSEE IS FORBIDDEN TO SUBLICENSE.", ("FORBIDDEN", "name"))]
    document = read_document(BUNDLE_DIRECTORY / "contract.txt")
    bundle = certify_document(network, document, clauses, version=2)
    return {
        "genesis": msgspec.json.encode(network.genesis),
        "evidence": msgspec.json.encode(bundle),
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
        "genesis as evidence": answer | {"evidence": answer["genesis"]},
        "epochs as evidence": answer | {"evidence": answer["epochs"]},
        "older export": answer | {"epochs": answer["epochs"].splitlines()[0]},
        "pending": answer
        | {"evidence": '{"request_id": "a", "status": "pending", "text": "Pay."}'},
        **{f"output {name}": build_vector_inputs(name, "v4") for name in OUTPUT_TEXTS},
        "span": build_vector_inputs("span 3"),
        "edited bundle": build_bundle_inputs(jsonpatch.apply_patch(BUNDLE, label_patch)),
        "blanked clause": build_blanked_inputs(),
        "other document": build_bundle_inputs(BUNDLE) | {"document": "LEASE"},
        "report": build_bundle_inputs(BUNDLE) | {"evidence": MARKUP},
    }


@pytest.fixture(scope="module")
def probe_socket():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener


@pytest.fixture(scope="module", params=EXECUTABLE_NAMES)
def observations(request, page_path, probe_socket, tmp_path_factory):
    directory, inputs = tmp_path_factory.mktemp("browser"), build_step_inputs()
    paths = {name: write_inputs(files, directory / name) for name, files in inputs.items()}
    (bundle_path,), (answer_path,) = paths["bundle"]["evidence"], paths["answer"]["evidence"]
    steps = {"empty": [("open", page_path.as_uri())]}
    steps |= {name: [("click", "[type=reset]"), ("choose", paths[name])] for name in paths}
    steps["many"] += [("click", "summary"), ("wait", "details p"), ("read", ".print p")]
    steps |= {
        "dropped": [
            *steps["pending"],
            ("drop", ".box:has([name=evidence]) strong", answer_path),
            ("wait", ".valid"),
        ],
        "dropped outside": [("drop", "h1", bundle_path), ("wait", "#hint.incomplete")],
        "expected model": [("type", "[name=model]", MODEL_ID)],
        "other model": [("type", "[name=model]", "0")],
        "model line": [
            ("clear", "[name=model]"),
            ("type", "[name=model]", f"Model clauses ({MODEL_ID[:40]} {MODEL_ID[40:]})"),
        ],
        "model ID line": [
            ("clear", "[name=model]"),
            ("type", "[name=model]", f"Model ID {MODEL_ID}"),
        ],
        "removed document": [
            *steps["other document"],
            ("click", "[name=document] + .remove"),
            ("wait", ".valid"),
        ],
        "chosen again": [
            *steps["bundle"],
            ("write", bundle_path, inputs["edited bundle"]["evidence"]),
            ("choose", {"evidence": [bundle_path]}),
        ],
    }
    return run_steps(request.param, steps, f"http://127.0.0.1:{probe_socket.getsockname()[1]}/")


def test_page_states_each_verdict(observations):
    views = {name: view for name, view in observations["views"].items() if "verdict" in view}
    certified = ("valid", "Verified: 1 certified answer")
    no_epochs = ("incomplete", "Not verified yet: add the epoch files")
    no_evidence = ("incomplete", "Not verified yet: box 2 holds no evidence")
    edited = ("invalid", "Not verified: do not rely on this bundle")
    assert {
        name: (view["state"], view["verdict"].splitlines()[0]) for name, view in views.items()
    } == {
        "answer": certified,
        "markup": certified,
        "span": certified,
        **{f"output {name}": certified for name in OUTPUT_TEXTS},
        "dropped": certified,
        "dropped outside": certified,
        "expected model": certified,
        "model line": certified,
        "model ID line": certified,
        "other model": ("invalid", "Not verified: another model gave these results"),
        "no epochs": no_epochs,
        "older export": no_epochs,
        "genesis as evidence": no_evidence,
        "epochs as evidence": no_evidence,
        "pending": ("incomplete", "Not verified yet: 1 of 1 reply still pending"),
        "many": ("invalid", "Not verified: 1 of 1,001 replies failed"),
        "bundle": (
            "incomplete",
            "Verified only in part: the clauses were not compared with the file in box 3",
        ),
        "edited bundle": edited,
        "chosen again": edited,
        "blanked clause": (
            "incomplete",
            "Not proven: the model may not have seen the meaning of 1 clause",
        ),
        "other document": ("invalid", "Not verified: box 3 does not hold the reviewed document"),
        "removed document": ("valid", "Verified: the review of 4 clauses is unaltered"),
        "report": no_evidence,
    }
    assert "did not compare the clauses" in views["bundle"]["verdict"]
    assert "clause 4. The stated category is not the one" in views["edited bundle"]["verdict"]
    assert views["blanked clause"]["rows"][0][3:] == ["Not proven", "not proven"]
    assert "run venire export again" in views["older export"]["verdict"]
    assert "belongs in box 4" in views["epochs as evidence"]["verdict"]
    assert observations["errors"] == []


def test_page_shows_the_span_and_the_eligible_set(observations):
    view = observations["views"]["span"]
    assert len(view["segments"]) == 2
    assert "Segments 4 to 6" in view["text"]
    counts = re.search(r"Eligible volunteers(\d+) of (\d+)Segments per committee3", view["text"])
    assert int(counts[1]) < int(counts[2])


def test_page_shows_each_kind_of_output(observations):
    for name, (result, details) in OUTPUT_TEXTS.items():
        view = observations["views"][f"output {name}"]
        assert view["rows"][0][3].split() == result.split()
        assert details in view["text"]


def test_page_draws_each_committee_by_rank(observations):
    segments = observations["views"]["answer"]["segments"]
    expected_states = ["signed" if rank in SIGNED_RANKS else "skipped" for rank in range(40)]
    assert [[state for _, state in segment] for segment in segments] == [
        expected_states + ["unused"] * 12
    ] * 6
    intermediate = json.loads((VECTOR_DIRECTORY / "intermediate.json").read_bytes())
    assert [index for index, _ in segments[0][:12]] == intermediate["segment_0_committee_prefix"]
    rule = get_quorum_rule(roster_size=600, dishonest_count=120)
    required_count = rule.compute_quorum_size(skipped_count=2)
    text = observations["views"]["answer"]["text"]
    assert text.count(f"38 signed ({required_count} required), 2 skipped") == 6


def test_long_list_is_paginated_with_failures_first(observations):
    view = observations["views"]["many"]
    assert len(view["rows"]) == 25
    assert view["text"].count("reply.request_id is missing") == 2
    assert "reply.request_id is missing" in view[".print p"][1]


def test_other_document_keeps_the_findings_and_names_the_expected_file(observations):
    view = observations["views"]["other document"]
    assert view["rows"] == observations["views"]["bundle"]["rows"]
    assert f"Choose the original “{BUNDLE['document']['name']}”" in view["verdict"]


def test_markup_stays_text(observations):
    # The row's excerpt, the quotation, the request ID and the printed row.
    assert observations["views"]["markup"]["text"].count(MARKUP) == 4


def test_page_requests_nothing_and_its_policy_blocks_requests(
    observations, page_path, probe_socket
):
    urls = [url for url in observations["requestUrls"] if not url.startswith(("blob:", "data:"))]
    assert set(urls) <= {page_path.as_uri()}
    probe = observations["probe"]
    assert (probe["fetch"], probe["html"] == "rejected") == ("rejected", probe["hasTrustedTypes"])
    assert select.select([probe_socket], [], [], 0)[0] == []
