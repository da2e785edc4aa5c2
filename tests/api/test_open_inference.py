import json

import numpy as np
import pytest
from tritonclient import http as triton
from tritonclient.http.auth import BasicAuth

from tests.api.harness import CLAUSE, assert_problem, generate_id

INFER_PATH = "/v2/models/venire/infer"


@pytest.fixture
def triton_client(caller):
    with triton.InferenceServerClient(caller.address.netloc) as client:
        yield client


def build_input(name, values, **options):
    array = np.array(values, dtype=object)
    return triton.InferInput(name, array.shape, "BYTES").set_data_from_numpy(array, **options)


def test_default_client_gets_certificates_that_verify(triton_client, caller, verify_documents):
    texts = [CLAUSE, "Le présent contrat\0 est régi par le droit français.", ""]
    result = triton_client.infer(
        "venire", [build_input("text", texts)], headers=dict(caller.headers)
    )
    replies = verify_documents(result.as_numpy("reply"))
    assert [reply.text for reply in replies] == texts
    assert list(result.as_numpy("label")) == [reply.output.label.encode() for reply in replies]
    assert result.as_numpy("logits").tolist() == [list(reply.output.logits) for reply in replies]


def test_json_tensors_with_basic_authentication(triton_client, shared_cluster, caller):
    triton_client.register_plugin(BasicAuth("", shared_cluster.api_key))
    request_id = generate_id()
    result = triton_client.infer(
        "venire",
        [build_input("text", [[CLAUSE]], binary_data=False)],
        outputs=[triton.InferRequestedOutput("reply", binary_data=False)],
        request_id=request_id,
    )
    assert result.get_response()["id"] == request_id
    assert result.as_numpy("label") is None
    assert json.loads(result.as_numpy("reply")[0]) == caller.read_reply(request_id).decode_json()


def test_errors_reach_the_client_with_their_cause(triton_client, caller):
    request_id = generate_id()
    caller.submit_text(request_id)
    inputs = [build_input("text", ["Another text."]), build_input("request_id", [request_id])]
    with pytest.raises(triton.InferenceServerException, match=r"^\[401\] the Authorization"):
        triton_client.infer("venire", inputs)
    with pytest.raises(triton.InferenceServerException, match=r"^\[409\] the request ID"):
        triton_client.infer("venire", inputs, headers=dict(caller.headers))


def test_health_and_metadata(triton_client, caller):
    assert triton_client.is_server_live()
    assert triton_client.is_server_ready()
    assert triton_client.is_model_ready("venire")
    assert not triton_client.is_model_ready("other")
    assert "binary_tensor_data" in triton_client.get_server_metadata()["extensions"]
    assert caller.send_request("GET", "/v2/health/live").decode_json() == {"live": True}
    assert caller.send_request("GET", "/v2/health/ready").decode_json() == {"ready": True}
    assert triton_client.get_model_config("venire")["input"] == [
        {"name": "text", "data_type": "TYPE_STRING", "dims": [-1]},
        {"name": "request_id", "data_type": "TYPE_STRING", "dims": [-1], "optional": True},
    ]


def test_outputs_match_the_metadata(triton_client, caller):
    inputs = [build_input("text", [CLAUSE, ""])]
    result = triton_client.infer("venire", inputs, headers=dict(caller.headers))
    for tensor in triton_client.get_model_metadata("venire")["outputs"]:
        assert list(result.as_numpy(tensor["name"]).shape) == [2, *tensor["shape"][1:]]
    assert list(result.as_numpy("category")) == [b"governing_law", b""]
    assert list(result.as_numpy("confidence") >= 0.8) == [True, False]
    outputs = [triton.InferRequestedOutput("embedding")]
    with pytest.raises(triton.InferenceServerException, match="unknown output 'embedding'"):
        triton_client.infer("venire", inputs, outputs=outputs, headers=dict(caller.headers))


@pytest.mark.parametrize(
    ("data", "size_bytes", "detail"),
    [
        (b"\x05\0\0\0ab", 6, "truncated"),
        (b"\0\0", 2, "truncated"),
        (b"\x01\0\0\0\xff", 5, "not UTF-8"),
        (b"\x01\0\0\0a", 9, "binary_data_size"),
        pytest.param(bytes(400_000), 400_000, "at most 1000", id="too_many_elements"),
    ],
)
def test_malformed_binary_tensor_is_refused(caller, data, size_bytes, detail):
    tensor = {"name": "text", "datatype": "BYTES", "shape": [1]}
    header = json.dumps({"inputs": [tensor | {"parameters": {"binary_data_size": size_bytes}}]})
    headers = {"Inference-Header-Content-Length": len(header)}
    response = caller.send_request("POST", INFER_PATH, header.encode() + data, headers)
    assert_problem(response, 400, detail)


def test_reused_id_gets_the_answers_to_its_own_texts(triton_client, caller, verify_documents):
    def infer_texts(texts):
        inputs, headers = [build_input("text", texts)], dict(caller.headers)
        result = triton_client.infer("venire", inputs, request_id=call_id, headers=headers)
        assert result.get_response()["id"] == call_id
        replies = verify_documents(result.as_numpy("reply"))
        assert [reply.text for reply in replies] == texts
        return [reply.request_id for reply in replies]

    call_id = generate_id()
    assert infer_texts([CLAUSE, "First."]) == [f"{call_id}/0", f"{call_id}/1"]
    request_ids = infer_texts([CLAUSE, "Second."])
    assert infer_texts([CLAUSE, "Second."]) == request_ids
    assert caller.read_reply(request_ids[1]).decode_json()["text"] == "Second."


def test_classification_returns_the_best_classes(triton_client, caller):
    def infer_output(name, class_count):
        outputs = [triton.InferRequestedOutput(name, class_count=class_count)]
        inputs = [build_input("text", [CLAUSE, ""])]
        result = triton_client.infer(
            "venire", inputs, outputs=outputs, headers=dict(caller.headers)
        )
        return result.as_numpy(name)

    logits, classes = infer_output("logits", 0), infer_output("logits", 3)
    assert classes.shape == (2, 3)
    scores, indices, labels = zip(
        *(value.split(":") for value in classes[0].astype(str)), strict=True
    )
    assert list(map(int, scores)) == sorted(logits[0], reverse=True)[:3]
    assert (int(indices[0]), labels[0]) == (logits[0].argmax(), "governing_law")
    assert infer_output("logits", 1_000).shape == logits.shape
    with pytest.raises(triton.InferenceServerException, match="only to the output 'logits'"):
        infer_output("label", 3)


def test_shared_memory_is_rejected(triton_client, caller):
    output = triton.InferRequestedOutput("logits")
    output.set_shared_memory("region", 1_024)
    with pytest.raises(triton.InferenceServerException, match="shared_memory_region"):
        triton_client.infer(
            "venire",
            [build_input("text", [CLAUSE])],
            outputs=[output],
            headers=dict(caller.headers),
        )
