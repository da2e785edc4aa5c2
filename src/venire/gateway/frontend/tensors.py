"""The bodies of the Open Inference Protocol v2, with its binary tensor extension."""

import math
import struct
from collections.abc import Sequence
from typing import Annotated, Final, Literal, NamedTuple, TypeAlias

import msgspec
from msgspec import Meta, Struct

from venire.gateway.frontend.calls import decode_body
from venire.protocol.api import MAX_BULK_REQUEST_COUNT, InvalidRequestError

_Dimension: TypeAlias = Annotated[int, Meta(ge=1, le=MAX_BULK_REQUEST_COUNT)]


class TensorParameters(Struct, frozen=True, omit_defaults=True):
    binary_data_size: Annotated[int, Meta(ge=0)] | None = None
    binary_data: bool | None = None
    classification: Annotated[int, Meta(ge=0)] = 0  # The number of classes to return.
    shared_memory_region: None = None  # That extension is not supported, so a value is an error.


class InputTensor(Struct, frozen=True):
    name: Literal["text", "request_id"]
    datatype: Literal["BYTES"]
    shape: Annotated[list[_Dimension], Meta(max_length=2)]
    data: list[str | list[str]] = []
    parameters: TensorParameters = TensorParameters()


class RequestedOutput(Struct, frozen=True):
    name: str
    parameters: TensorParameters = TensorParameters()


class SelectedOutput(NamedTuple):
    tensor: "Tensor"
    is_binary: bool
    class_count: int


class InferenceParameters(Struct, frozen=True):
    binary_data_output: bool = False
    deadline_ms: int | None = None


class InferenceRequest(Struct, frozen=True):
    inputs: Annotated[list[InputTensor], Meta(max_length=2)]
    id: str = ""
    outputs: Annotated[list[RequestedOutput], Meta(max_length=8)] = []
    parameters: InferenceParameters = InferenceParameters()

    def select_outputs(self, outputs: "list[Tensor]") -> list[SelectedOutput]:
        """Return those of `outputs` that the client asks for."""
        names = [tensor.name for tensor in outputs]
        choices = {output.name: output.parameters for output in self.outputs}
        if unknown_names := choices.keys() - names:
            raise InvalidRequestError(
                f"unknown output {min(unknown_names)!r:.80}; the model has {names}"
            )
        selected_outputs = []
        for tensor in outputs:
            if (choice := choices.get(tensor.name) if choices else TensorParameters()) is None:
                continue
            if choice.classification and tensor.name != "logits":
                raise InvalidRequestError(
                    f"classification applies only to the output 'logits', not to {tensor.name!r}"
                )
            default = self.parameters.binary_data_output
            is_binary = default if choice.binary_data is None else choice.binary_data
            selected_outputs.append(SelectedOutput(tensor, is_binary, choice.classification))
        return selected_outputs


class Tensor(Struct, omit_defaults=True):
    name: str
    datatype: Literal["BYTES", "INT32", "FP32"]
    shape: list[int]
    data: Sequence[str | float] | None = None
    parameters: TensorParameters | None = None

    def take_binary_data(self) -> bytes:
        """Replace `data` by the size of its binary encoding, and return that encoding."""
        elements, self.data = self.data or (), None
        if format_code := {"INT32": "i", "FP32": "f"}.get(self.datatype):
            data = struct.pack(f"<{len(elements)}{format_code}", *elements)
        else:
            strings = [str(element).encode() for element in elements]
            data = b"".join([len(string).to_bytes(4, "little") + string for string in strings])
        self.parameters = TensorParameters(binary_data_size=len(data))
        return data


class InferenceResponse(Struct):
    model_name: str
    id: str
    outputs: list[Tensor]


_REQUEST_DECODER: Final = msgspec.json.Decoder(InferenceRequest)


def decode_inference_request(
    body: bytes, json_size_bytes: int
) -> tuple[InferenceRequest, dict[str, list[str]]]:
    """Return the request, and the flattened elements of each input by name."""
    request = decode_body(_REQUEST_DECODER, body[:json_size_bytes])
    inputs: dict[str, list[str]] = {}
    offset = json_size_bytes
    for tensor in request.inputs:
        if (size_bytes := tensor.parameters.binary_data_size) is not None:
            elements = _decode_strings(body[offset : offset + size_bytes])
            offset += size_bytes
        else:
            elements = []
            for row in tensor.data[: MAX_BULK_REQUEST_COUNT + 1]:
                elements += [row] if isinstance(row, str) else row
        if not len(elements) == math.prod(tensor.shape) <= MAX_BULK_REQUEST_COUNT:
            raise InvalidRequestError(
                f"input {tensor.name!r} must have as many elements as its shape {tensor.shape}, "
                f"and at most {MAX_BULK_REQUEST_COUNT}"
            )
        inputs[tensor.name] = elements
    if offset != len(body):
        raise InvalidRequestError("binary_data_size does not match the length of the body")
    if "text" not in inputs or len(inputs) != len(request.inputs):
        raise InvalidRequestError("exactly one input must have the name 'text'")
    if len(set(map(len, inputs.values()))) != 1:
        raise InvalidRequestError("the inputs 'text' and 'request_id' differ in length")
    return request, inputs


def _decode_strings(data: bytes) -> list[str]:
    """Each element follows its 4-byte little-endian length."""
    elements: list[str] = []
    offset = 0
    while offset < len(data) and len(elements) <= MAX_BULK_REQUEST_COUNT:
        start = offset + 4
        offset = start + int.from_bytes(data[offset:start], "little")
        if offset > len(data):
            raise InvalidRequestError(f"binary element {len(elements)} is truncated")
        try:
            elements.append(data[start:offset].decode())
        except UnicodeError:
            raise InvalidRequestError(f"binary element {len(elements)} is not UTF-8") from None
    return elements
