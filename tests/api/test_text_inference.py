"""A network with a ranking model beside the default embedding model, both with windows."""

import json
import math

import openai
import pytest

from tests.api.harness import CLAUSE, assert_problem, create_callers
from tests.api.test_models import read_billed_count
from tests.conftest import create_running_cluster
from tests.model.checkpoints import MAX_TOKEN_COUNT, write_checkpoint
from tests.support.commands import invoke_command
from tests.support.waiting import wait_until
from tests.system.helpers import export_verifier, run_command
from venire.client import Client
from venire.model.engine import Engine
from venire.model.weights import load_model
from venire.protocol.certificate import decode_reply
from venire.protocol.inputs import ModelInput

LONG_TEXT = "agreement law " * MAX_TOKEN_COUNT
TEXTS = [CLAUSE, "law", LONG_TEXT, "Zürich law"]


@pytest.fixture(scope="module")
def model_paths(tmp_path_factory):
    directory, paths = tmp_path_factory.mktemp("models"), {}
    for name, labels, options in (("embedder", (), "--windows"), ("ranker", "a", "")):
        source = write_checkpoint(directory / name, labels=labels, layer_count=1)
        paths[name] = directory / f"{name}.model"
        run_command(f"model import {source} --output {paths[name]} {options}")
    return paths


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, model_paths):
    options = {"gateway_count": 1, "signer_count": 1, "rules_version": 4}
    cluster = create_running_cluster(
        tmp_path_factory.mktemp("cluster"), 4, model_paths=list(model_paths.values()), **options
    )
    [caller] = create_callers(cluster)
    wait_until(lambda: caller.send_request("GET", "/v2/health/ready").status == 200, timeout_s=120)
    yield cluster
    cluster.down()


@pytest.fixture
def caller(cluster):
    return create_callers(cluster)[0]


@pytest.fixture(scope="module")
def compute_scores(model_paths):
    engine = Engine(load_model(model_paths["ranker"]))
    return lambda inputs: [output.score for output in engine.compute_outputs(inputs)]


@pytest.mark.parametrize("path", ["/rerank", "/v1/rerank"])
def test_rerank_sorts_the_texts_by_their_certified_scores(
    cluster, caller, compute_scores, tmp_path, path
):
    for query, truncate in (("law", False), ("agreement", False), ("law", True)):
        scores = compute_scores([ModelInput(text, query, truncate) for text in TEXTS])
        body = {"query": query, "texts": TEXTS, "truncate": truncate}
        ranks = caller.send_request("POST", path, body).decode_json()
        expected = sorted(enumerate(scores), key=lambda item: -item[1])
        assert [(rank["index"], rank["score"]) for rank in ranks] == [
            (index, pytest.approx(1 / (1 + math.exp(-score)))) for index, score in expected
        ]
    options = dict.fromkeys(("raw_scores", "return_text", "include_replies"), True)
    verifier = export_verifier(cluster.config_path, tmp_path)
    for rank in caller.send_request("POST", path, body | options).decode_json():
        reply = verifier.verify_reply(decode_reply(json.dumps(rank["reply"])))
        assert (rank["text"], rank["score"]) == (TEXTS[rank["index"]], reply.output.score)


@pytest.mark.parametrize(
    ("path", "body", "status", "detail"),
    [
        ("/rerank", {"query": LONG_TEXT}, 400, "more than half"),
        ("/rerank", {"model": "embedder"}, 400, "a model that ranks texts: ranker"),
        ("/rerank", {"model": "other"}, 404, "unknown model"),
        ("/rerank", {"truncation_direction": "Left"}, 400, "truncation_direction"),
        ("/rerank", {"texts": []}, 400, "texts"),
        ("/tokenize", {"model": "clauses"}, 400, "has a tokenizer: embedder, ranker"),
        ("/tokenize", {"inputs": "a" * 70_000}, 400, "at most 65536"),
    ],
)
def test_invalid_call_names_its_cause_and_costs_nothing(caller, path, body, status, detail):
    billed_count = read_billed_count(caller)
    defaults = {"query": "law", "texts": ["A new text."], "inputs": "law"}
    response = caller.send_request("POST", path, defaults | body)
    assert_problem(response, status, detail)
    assert detail in response.decode_json()["error"]
    assert read_billed_count(caller) == billed_count


def test_tokens_are_those_that_the_model_counts(cluster, caller):
    rows = caller.send_request("POST", "/tokenize", {"inputs": TEXTS}).decode_json()
    with Client.from_config(cluster.config_path) as client:
        replies = client.infer_many(TEXTS)
    assert list(map(len, rows)) == [reply.output.token_count for reply in replies]
    first, *_, word, last = rows[3]
    assert (first["text"], first["special"], last["start"]) == ("[CLS]", True, None)
    assert (word["text"], word["special"], word["start"], word["stop"]) == ("law", False, 8, 11)
    body = {"inputs": TEXTS[3], "add_special_tokens": False}
    assert caller.send_request("POST", "/v1/tokenize", body).decode_json() == [rows[3][1:-1]]


def test_long_text_is_embedded_whole_unless_it_is_truncated(cluster):
    options = {"base_url": f"{cluster.gateway_urls[0]}/v1", "api_key": cluster.api_key}
    with openai.OpenAI(**options) as client:
        whole, truncated = (
            client.embeddings.create(
                model="embedder",
                input=LONG_TEXT,
                extra_body={"truncate": truncate, "include_replies": True},
            ).data[0]
            for truncate in (False, True)
        )
    assert whole.reply["output"]["window_count"] > truncated.reply["output"]["window_count"] == 1


def test_bulk_clients_send_queries(cluster, compute_scores, tmp_path):
    inputs = [ModelInput(text, query, True) for text in TEXTS for query in ("law", "agreement")]
    with Client.from_config(cluster.config_path) as client:
        replies = list(client.iterate_replies(inputs, model="ranker"))
    assert [reply.output.score for reply in replies] == compute_scores(inputs)

    input_path, output_path = tmp_path / "in.jsonl", tmp_path / "out.jsonl"
    input_path.write_text("\n".join(json.dumps({"text": x.text, "q": x.query}) for x in inputs))
    options = ["--file", input_path, "--output", output_path, "--config", cluster.config_path]
    options += ["--model", "ranker", "--truncate"]
    for _ in range(2):
        assert invoke_command("infer", *options, "--query-field", "q").exit_code == 0
        lines = map(json.loads, output_path.read_text().splitlines())
        assert [line["output"]["score"] for line in lines] == compute_scores(inputs)
    assert "matches no record" in invoke_command("infer", *options, "--query", "other").stderr
    output_path.unlink()
    assert "record 1: its field 'x'" in invoke_command("infer", *options, "--query-field=x").stderr
