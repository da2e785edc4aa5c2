"""Routes of the Open Inference Protocol v2, for clients such as tritonclient."""

import heapq
from importlib.metadata import version
from operator import itemgetter
from typing import Final

import msgspec
from aiohttp import web

from venire.feed.calls import CheckReadiness
from venire.gateway.frontend import batches, calls, tensors
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.calls import Call, Route, build_json_response
from venire.gateway.frontend.requests import RequestClient
from venire.gateway.frontend.tensors import InferenceRequest, InferenceResponse, Tensor
from venire.protocol import api
from venire.protocol.manifest import ModelManifest

_MODEL_PATH: Final = "/v2/models/{model}"
_JSON_SIZE_HEADER: Final = "Inference-Header-Content-Length"
_PLATFORM: Final = "venire"
_INPUTS: Final = [Tensor("text", "BYTES", [-1]), Tensor("request_id", "BYTES", [-1])]


class ServerMetadata(msgspec.Struct):
    name: str
    version: str
    extensions: list[str]


class ModelMetadata(msgspec.Struct):
    name: str
    platform: str
    inputs: list[Tensor]
    outputs: list[Tensor]


class TensorConfig(msgspec.Struct, omit_defaults=True):
    name: str
    data_type: str
    dims: list[int]
    optional: bool = False


class ModelConfig(msgspec.Struct):
    """Triton's model configuration. `max_batch_size` is 0 because `dims` include the batch."""

    name: str
    platform: str
    max_batch_size: int
    input: list[TensorConfig]
    output: list[TensorConfig]


class ModelReadiness(msgspec.Struct):
    name: str
    ready: bool


class OpenInferenceRoutes:
    def __init__(self, backend: Backend, requests: RequestClient) -> None:
        self._backend = backend
        self._requests = requests
        self._server_metadata = ServerMetadata(
            "venire",
            version("venire"),
            ["binary_tensor_data", "classification", "model_configuration"],
        )

    def list_routes(self) -> list[Route]:
        create_probe = calls.create_probe_route
        return [
            Route(
                "POST",
                f"{_MODEL_PATH}/infer",
                self._infer_tensor,
                "Submit a tensor of texts and wait until all are certified",
                body_type=InferenceRequest,
                max_body_size_bytes=api.MAX_BULK_BODY_SIZE_BYTES,
                response_type=InferenceResponse,
            ),
            create_probe("/v2", self._describe_server, "Describe the server", ServerMetadata),
            create_probe(
                "/v2/health/live", self._check_liveness, "Check liveness", dict[str, bool]
            ),
            create_probe(
                "/v2/health/ready",
                self._check_models,
                "Check that every model is ready",
                dict[str, bool],
            ),
            create_probe(
                _MODEL_PATH,
                self._describe_model,
                "Describe the tensors",
                ModelMetadata,
                uses_api_key=True,
            ),
            create_probe(
                f"{_MODEL_PATH}/config",
                self._get_config,
                "Get the configuration",
                ModelConfig,
                uses_api_key=True,
            ),
            create_probe(
                f"{_MODEL_PATH}/ready",
                self._check_model,
                "Check that enough nodes run the model",
                ModelReadiness,
                uses_api_key=True,
            ),
        ]

    async def _describe_server(self, call: Call) -> web.Response:
        return build_json_response(self._server_metadata)

    async def _check_liveness(self, call: Call) -> web.Response:
        return build_json_response({"live": True})

    async def _check_models(self, call: Call) -> web.Response:
        operation = CheckReadiness(tuple(self._backend.models.manifests))
        await self._backend.perform_operation(operation, call.tenant.tenant_id)
        return build_json_response({"ready": True})

    async def _check_model(self, call: Call) -> web.Response:
        [name] = call.path_arguments
        model_id = batches.find_addressed_model(self._backend.models, name, call)
        await self._backend.perform_operation(CheckReadiness((model_id,)), call.tenant.tenant_id)
        return build_json_response(ModelReadiness(name, True))

    async def _describe_model(self, call: Call) -> web.Response:
        [name], outputs = call.path_arguments, _list_outputs(self._find_manifest(call))
        return build_json_response(ModelMetadata(name, _PLATFORM, _INPUTS, outputs))

    async def _get_config(self, call: Call) -> web.Response:
        def convert_tensor(tensor: Tensor) -> TensorConfig:
            data_type = f"TYPE_{tensor.datatype}".replace("BYTES", "STRING")
            return TensorConfig(tensor.name, data_type, tensor.shape, tensor.name == "request_id")

        inputs = list(map(convert_tensor, _INPUTS))
        outputs = list(map(convert_tensor, _list_outputs(self._find_manifest(call))))
        return build_json_response(
            ModelConfig(call.path_arguments[0], _PLATFORM, 0, inputs, outputs)
        )

    async def _infer_tensor(self, call: Call) -> web.StreamResponse:
        [model_name], models = call.path_arguments, self._backend.models
        size_bytes = len(call.body)
        json_size_bytes = calls.parse_integer(
            call.request.headers, _JSON_SIZE_HEADER, default=size_bytes, maximum=size_bytes
        )
        async with call.cpu_budget.acquire_slice(is_busy=False):
            request, inputs = tensors.decode_inference_request(call.body, json_size_bytes)
        texts, request_ids = inputs["text"], inputs.get("request_id")
        # The protocol only echoes `id`, so a client may use it again for other texts.
        is_replaceable = request_ids is None
        if is_replaceable and request.id:
            request_ids = batches.expand_call_id(request.id, len(texts))
        deadline_ms = request.parameters.deadline_ms
        batch = batches.TextBatch(texts, model_name, deadline_ms, request_ids, is_replaceable)
        manifest = await batches.find_batch_manifest(self._requests, models, call, batch)
        outputs = request.select_outputs(_list_outputs(manifest))
        results = await batches.certify_texts(self._requests, models, call, batch, manifest)
        for tensor, _, class_count in outputs:
            if class_count:
                tensor.datatype, tensor.shape[1] = "BYTES", min(class_count, tensor.shape[1])
                tensor.data = _list_classes(manifest, results, class_count)
            else:
                tensor.data = _list_elements(tensor.name, results)
            tensor.shape[0] = len(results)
        binary_parts = [item.tensor.take_binary_data() for item in outputs if item.is_binary]
        response = InferenceResponse(model_name, request.id, [item.tensor for item in outputs])
        header = msgspec.json.encode(response)
        headers = (
            {_JSON_SIZE_HEADER: str(len(header))}
            if binary_parts
            else {"Content-Type": calls.JSON_TYPE}
        )
        return await calls.send_body(call, b"".join([header, *binary_parts]), headers)

    def _find_manifest(self, call: Call) -> ModelManifest:
        models = self._backend.models
        return models.manifests[batches.find_addressed_model(models, call.path_arguments[0], call)]


def _list_outputs(manifest: ModelManifest) -> list[Tensor]:
    reply = Tensor("reply", "BYTES", [-1])
    if manifest.profile and manifest.is_embedding:
        return [Tensor("embedding", "FP32", [-1, manifest.profile.output_count]), reply]
    if not manifest.is_classifier:
        raise api.InvalidRequestError("the model returns spans or scores; use POST /v1/requests")
    return [
        Tensor("label", "BYTES", [-1]),
        Tensor("logits", "INT32", [-1, len(manifest.labels)]),
        reply,
        Tensor("confidence", "FP32", [-1]),
        Tensor("category", "BYTES", [-1]),
    ]


def _list_classes(
    manifest: ModelManifest, results: list[batches.CertifiedText], class_count: int
) -> list[str]:
    """Return each text's best classes in Triton's form, "logit:index:label"."""
    return [
        f"{logit}:{index}:{manifest.labels[index]}"
        for result in results
        for index, logit in heapq.nlargest(
            class_count, enumerate(result.output.logits), key=itemgetter(1)
        )
    ]


def _list_elements(name: str, results: list[batches.CertifiedText]) -> list[str | float]:
    """Every tensor but `reply` has the name of a field of `Output`. None is an empty string."""
    if name == "reply":
        return [msgspec.json.encode(result.reply).decode() for result in results]
    values = [getattr(result.output, name) for result in results]
    if isinstance(values[0], tuple):
        return [element for row in values for element in row]
    return ["" if value is None else value for value in values]
