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
