"""A network whose default model returns embeddings, beside the shipped classifier."""

import json

import openai
import pytest
from tritonclient import http as triton

from tests.api.harness import CLAUSE, assert_problem, create_callers, generate_id
from tests.api.test_open_inference import build_input
from tests.api.test_tenants import create_caller
from tests.conftest import create_running_cluster
from tests.model.samples import generate_encoder
from tests.support.commands import invoke_command, list_operator_options
from tests.support.waiting import wait_until
from tests.system.helpers import export_verifier
from venire.model.reference import ReferenceEngine
from venire.model.weights import load_model, save_model
from venire.protocol.certificate import decode_reply

TEXTS = [CLAUSE, "law"]


@pytest.fixture(scope="module")
def encoder():
    return generate_encoder("typical", max_token_count=64)


@pytest.fixture(scope="module")
def expected_outputs(encoder):
    return ReferenceEngine(encoder).compute_outputs(TEXTS)


@pytest.fixture(scope="module")
def classifier_id():
    return load_model().model_id.hex()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, encoder):
    model_path = tmp_path_factory.mktemp("models") / "tiny.model"
    save_model(encoder, model_path)
    cluster = create_running_cluster(
        tmp_path_factory.mktemp("cluster"),
        4,
        gateway_count=1,
        signer_count=1,
        model_paths=[model_path],
    )
    [caller] = create_callers(cluster)
    wait_until(lambda: caller.send_request("GET", "/v2/health/ready").status == 200, timeout_s=120)
    yield cluster
    cluster.down()


@pytest.fixture
def caller(cluster):
    return create_callers(cluster)[0]


@pytest.fixture
def openai_client(cluster):
    base_url = f"{cluster.gateway_urls[0]}/v1"
    with openai.OpenAI(base_url=base_url, api_key=cluster.api_key) as client:
        yield client


def submit_text(caller, request_id, **fields):
    body = {"request_id": request_id, "text": CLAUSE, "deadline_ms": 60_000, **fields}
    return caller.send_request("POST", "/v1/requests", body)


def test_id_stays_bound_to_its_first_model(caller, classifier_id):
    request_id = generate_id()
    response = submit_text(caller, request_id, model=classifier_id)
    assert response.decode_json()["output"]["category"] == "governing_law"
    assert submit_text(caller, request_id).body == response.body
    assert_problem(submit_text(caller, request_id, model="tiny"), 409, classifier_id)


def test_bulk_items_choose_their_models(caller, classifier_id):
    models = {generate_id(): model for model in ("tiny", classifier_id, "other")}
    items = [{"request_id": key, "text": CLAUSE, "model": model} for key, model in models.items()]
    response = caller.send_request("POST", "/v1/bulk", {"requests": items})
    lines = {models[line["request_id"]]: line for line in response.decode_lines()}
    assert "embedding" in lines["tiny"]["output"]
    assert "label" in lines[classifier_id]["output"]
    assert "unknown model 'other'; the models are tiny" in lines["other"]["detail"]


def test_tenant_has_its_own_default_model(cluster, caller, classifier_id):
    def find_default_id():
        models = other_caller.send_request("GET", "/v1/models").decode_json()["data"]
        return next(model["model_id"] for model in models if model["is_default"])

    other_caller, _ = create_caller(cluster, "other")
    arguments = ["other", classifier_id, *list_operator_options(cluster)]
    assert invoke_command("admin", "key", "default-model", *arguments).exit_code == 0
    result = invoke_command("admin", "key", "default-model", "other", "typo", *arguments[2:])
    assert "model='typo' is not one of tiny" in result.stderr
    wait_until(lambda: find_default_id() == classifier_id)
    assert "label" in submit_text(other_caller, generate_id()).decode_json()["output"]
    assert "embedding" in submit_text(caller, generate_id()).decode_json()["output"]


@pytest.mark.parametrize("options", [{}, {"encoding_format": "float"}], ids=["base64", "float"])
def test_openai_client_gets_verifiable_embeddings(
    cluster, openai_client, expected_outputs, tmp_path, options
):
    response = openai_client.embeddings.create(
        model="tiny", input=TEXTS, extra_body={"include_replies": True}, **options
    )
    assert response.usage.prompt_tokens == sum(output.token_count for output in expected_outputs)
    verifier = export_verifier(cluster.config_path, tmp_path)
    for item, output in zip(response.data, expected_outputs, strict=True):
        assert item.embedding == pytest.approx(output.embedding, abs=1e-7)
        assert verifier.verify_reply(decode_reply(json.dumps(item.reply))).output == output


def test_openai_client_lists_the_models(openai_client, encoder, classifier_id):
    model_ids = [model.model_id for model in openai_client.models.list()]
    assert model_ids == [encoder.model_id.hex(), classifier_id]
    assert openai_client.models.retrieve(model_ids[0]).id == "tiny"


def test_openai_client_gets_the_cause_of_each_error(openai_client, classifier_id):
    for options, error_type, message in (
        ({"input": ["law", "law " * 100]}, openai.BadRequestError, "text 1 has"),
        ({"input": [[1, 2]]}, openai.BadRequestError, "not token IDs"),
        ({"dimensions": 3}, openai.BadRequestError, "dimensions=3"),
        ({"model": classifier_id}, openai.BadRequestError, "returns no embeddings"),
        ({"model": "other"}, openai.NotFoundError, "unknown model"),
    ):
        with pytest.raises(error_type) as error_info:
            openai_client.embeddings.create(**{"model": "tiny", "input": "law", **options})
        assert message in error_info.value.body["message"]


def test_triton_client_gets_embeddings(caller, expected_outputs):
    with triton.InferenceServerClient(caller.address.netloc) as client:
        result = client.infer("tiny", [build_input("text", TEXTS)], headers=dict(caller.headers))
    for row, output in zip(result.as_numpy("embedding"), expected_outputs, strict=True):
        assert row == pytest.approx(output.embedding, abs=1e-7)


def read_billed_count(caller):
    caller.wait_for_barrier()
    rows = caller.send_request("GET", "/v1/usage").decode_json()["usage"]
    return sum(row["request_count"] for row in rows)


@pytest.mark.parametrize("interface", ["openai", "triton"])
def test_call_without_its_long_texts_reuses_the_failed_call(caller, openai_client, interface):
    def count_embeddings(texts):
        if interface == "openai":
            return len(openai_client.embeddings.create(model="tiny", input=texts).data)
        with triton.InferenceServerClient(caller.address.netloc) as client:
            inputs = [build_input("text", texts)]
            result = client.infer("tiny", inputs, headers=dict(caller.headers))
        return len(result.as_numpy("embedding"))

    texts = [
        f"{interface} {index}" + " law" * (100 if index in (3, 7) else 0) for index in range(9)
    ]
    first_count = read_billed_count(caller)
    error_types = openai.BadRequestError, triton.InferenceServerException
    with pytest.raises(error_types, match=r"text 3 has \d+ tokens, text 7 has"):
        count_embeddings(texts)
    assert count_embeddings([text for text in texts if "law" not in text]) == 7
    assert read_billed_count(caller) == first_count + len(texts)


def test_openai_client_sends_its_largest_call(openai_client):
    # The spaces make the body larger than a bulk call's, and are no tokens.
    texts = ["law " * (index % 10) + " " * 800 for index in range(2_048)]
    data = openai_client.embeddings.create(model="tiny", input=texts).data
    assert [item.index for item in data] == list(range(2_048))
    assert data[2_000].embedding == data[0].embedding != data[1].embedding
    with pytest.raises(openai.BadRequestError, match="2048"):
        openai_client.embeddings.create(model="tiny", input=["law"] * 2_049)
    with pytest.raises(openai.BadRequestError, match="check_embedding_ctx_length=False"):
        openai_client.embeddings.create(model="tiny", input=[[1] * 100] * 1_000)
