"""The segments of an encoder, computed by the NumPy arithmetic.

A stage is a sixth of the layers, for one sequence. An input of n windows has 6 n stages, window
after window, and each segment runs the next n of them. So the segments have equal costs, and an
activation holds the state of only one window.
"""

import struct
from collections import defaultdict
from collections.abc import Generator, Sequence
from typing import Final, TypeAlias

from venire.model.transformer import arithmetic
from venire.model.transformer.combiners import create_combiner, resize_data
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.model.transformer.weights import EncoderWeights
from venire.model.transformer.windows import TokenSequence, Windows
from venire.protocol.inputs import decode_input
from venire.protocol.limits import MAX_INPUT_SIZE_BYTES, SEGMENT_COUNT
from venire.protocol.manifest import (
    CONTROL_TOKEN_COUNT,
    INPUT_SIZE_FORMAT,
    OUTPUT_HEADER,
    TOKEN_COUNT_SIZE_BYTES,
    ModelManifest,
)

LAST_INDEX: Final = SEGMENT_COUNT - 1
# With windows, an activation is this header, the input, the combiner's totals and a state. The
# header has the sizes of the first two, and a flag that is 0 if the input has exactly one window.
ACTIVATION_HEADER: Final = struct.Struct(f"{INPUT_SIZE_FORMAT.format}I?")

# The tokens for stage 0, and otherwise an encoded state.
StageSource: TypeAlias = bytes | TokenSequence
# Yields each stage's index and source, receives its result, and returns the segment's output. So
# the requests of a batch can run a stage together.
_Request: TypeAlias = Generator[tuple[int, StageSource], bytes, bytes]


class ReferenceEncoder:
    def __init__(self, manifest: ModelManifest, weights: EncoderWeights) -> None:
        self._manifest, self._weights = manifest, weights
        self._tokenizer = create_tokenizer(weights.tokenizer)
        self._segment_blocks = weights.config.list_segment_blocks()

    def run_segment(self, segment_index: int, inputs: Sequence[bytes]) -> list[bytes]:
        if not self._manifest.has_windows:
            return self._run_plain_texts(segment_index, inputs)
        requests = [self._run_windows(segment_index, data) for data in inputs]
        outputs = [b""] * len(inputs)
        results: dict[int, bytes | None] = dict.fromkeys(range(len(inputs)))
        while results:
            # By stage, the source of each request that runs that stage next.
            stages: dict[int, dict[int, StageSource]] = defaultdict(dict)
            for index, result in results.items():
                try:
                    stage_index, source = requests[index].send(result)  # type: ignore[arg-type]
                    stages[stage_index][index] = source
                except StopIteration as stop:
                    outputs[index] = stop.value
            results = {}
            for stage_index, sources in stages.items():
                states = self._run_stage(stage_index, list(sources.values()))
                results.update(zip(sources, states, strict=True))
        return outputs

    def _run_plain_texts(self, segment_index: int, inputs: Sequence[bytes]) -> list[bytes]:
        """A text of too many tokens is not computed: its activations and output are their count."""
        config, outputs, sources = self._weights.config, list(inputs), dict[int, StageSource]()
        for index, data in enumerate(inputs):
            if segment_index:
                if len(data) != TOKEN_COUNT_SIZE_BYTES:
                    sources[index] = data
            elif len(token_ids := self._tokenizer.encode_text(data)) > config.max_token_count:
                outputs[index] = len(token_ids).to_bytes(TOKEN_COUNT_SIZE_BYTES)
            else:
                sources[index] = TokenSequence(token_ids)
        results = self._run_stage(segment_index, list(sources.values())) if sources else []
        for index, output in zip(sources, results, strict=True):
            outputs[index] = output
        if segment_index < LAST_INDEX:
            return outputs
        return [
            (len(inputs[index]) // config.token_size_bytes).to_bytes(TOKEN_COUNT_SIZE_BYTES) + data
            if index in sources
            else resize_data(data, self._manifest.output_size_bytes)
            for index, data in enumerate(outputs)
        ]

    def _run_windows(self, segment_index: int, data: bytes) -> _Request:
        config = self._weights.config
        source, totals, state, is_single = (
            _decode_activation(data) if segment_index else (data, b"", b"", False)
        )
        is_last = segment_index == LAST_INDEX
        # This is the usual case. Only offsets need the tokens again.
        if is_single and not (
            is_last and (self._manifest.has_spans or decode_input(source).truncate)
        ):
            token_count = min(len(state) // config.token_size_bytes, config.max_token_count)
            token_count = max(token_count, CONTROL_TOKEN_COUNT)
            state = resize_data(state, token_count * config.token_size_bytes)
            state = yield segment_index, state
            if is_last:
                return OUTPUT_HEADER.pack(token_count, 1, 0) + state
            return _encode_activation(source, b"", state, is_single=True)
        windows = Windows(config, self._tokenizer, decode_input(source, errors="ignore"))
        combiner = create_combiner(self._manifest, windows)
        for step in range(segment_index * windows.count, (segment_index + 1) * windows.count):
            window_index, stage_index = divmod(step, SEGMENT_COUNT)
            sequence = windows.get_sequence(window_index)
            state = resize_data(state, len(sequence.token_ids) * config.token_size_bytes)
            state = yield stage_index, state if stage_index else sequence
            if stage_index == LAST_INDEX:
                totals, state = combiner.add_window(totals, window_index, state), b""
        if is_last:
            return combiner.encode_result(totals)
        totals, state = totals[: combiner.get_max_size()], state if windows.count else b""
        return _encode_activation(source, totals, state, is_single=windows.count == 1)

    def _run_stage(self, stage_index: int, sources: Sequence[StageSource]) -> list[bytes]:
        """Return each encoded state, or after the last stage each result of `run_head`."""
        return [self._run_blocks(stage_index, source) for source in sources]

    def _run_blocks(self, stage_index: int, source: StageSource) -> bytes:
        weights = self._weights
        if isinstance(source, bytes):
            state = arithmetic.decode_state(source, weights.config.token_size_bytes)
        else:
            embedded = arithmetic.embed_tokens(weights, *source)
            state = arithmetic.normalize_tokens(weights, "embedding", embedded)
        for block_index in self._segment_blocks[stage_index]:
            state = arithmetic.run_block(weights, block_index, state)
        if stage_index == LAST_INDEX:
            pooled = arithmetic.pool_state(weights.config, state)
            return arithmetic.run_head(weights, pooled, [len(state)])[0]
        return arithmetic.encode_state(state)


def _encode_activation(source: bytes, totals: bytes, state: bytes, *, is_single: bool) -> bytes:
    header = ACTIVATION_HEADER.pack(len(source), len(totals), not is_single)
    return b"".join([header, source, totals, state])


def _decode_activation(data: bytes) -> tuple[bytes, bytes, bytes, bool]:
    """Return the input, the totals, the state and `is_single`, for any bytes."""
    header = resize_data(data, ACTIVATION_HEADER.size)
    source_size, totals_size, flag = ACTIVATION_HEADER.unpack(header)
    source_size = min(source_size, MAX_INPUT_SIZE_BYTES)
    totals_start = ACTIVATION_HEADER.size + source_size
    source = resize_data(data[ACTIVATION_HEADER.size : totals_start], source_size)
    state_start = totals_start + totals_size
    return source, data[totals_start:state_start], data[state_start:], not flag
