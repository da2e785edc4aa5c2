"""The segments of an encoder, computed by the NumPy arithmetic."""

from collections.abc import Sequence

from venire.model.tensors import Tensor
from venire.model.transformer import arithmetic
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.model.transformer.weights import EncoderWeights
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.manifest import TOKEN_COUNT_SIZE_BYTES, ModelManifest


class ReferenceEncoder:
    def __init__(self, manifest: ModelManifest, weights: EncoderWeights) -> None:
        self._weights = weights
        self._output_size_bytes = manifest.output_size_bytes
        self._tokenizer = create_tokenizer(weights.tokenizer)
        self._segment_blocks = weights.config.list_segment_blocks()

    def run_segment(self, segment_index: int, inputs: Sequence[bytes]) -> list[bytes]:
        return [self._run_request(segment_index, data) for data in inputs]

    def _run_request(self, segment_index: int, data: bytes) -> bytes:
        """A text of too many tokens is not computed: its activations and output are their count."""
        config = self._weights.config
        if segment_index == 0:
            token_ids = self._tokenizer.encode_text(data)
            if len(token_ids) > config.max_token_count:
                return len(token_ids).to_bytes(TOKEN_COUNT_SIZE_BYTES)
            return self._run_blocks(0, arithmetic.embed_tokens(self._weights, token_ids))
        is_last = segment_index == SEGMENT_COUNT - 1
        if len(data) == TOKEN_COUNT_SIZE_BYTES:
            return data.ljust(self._output_size_bytes, b"\0") if is_last else data
        output = self._run_blocks(segment_index, data)
        token_count = len(data) // config.token_size_bytes
        return token_count.to_bytes(TOKEN_COUNT_SIZE_BYTES) + output if is_last else output

    def _run_blocks(self, segment_index: int, source: bytes | Tensor) -> bytes:
        """Run a segment on an activation, or segment 0 on the embedded tokens."""
        weights = self._weights
        if isinstance(source, bytes):
            state = arithmetic.decode_state(source, weights.config.token_size_bytes)
        else:
            state = arithmetic.normalize_tokens(weights, "embedding", source)
        for block_index in self._segment_blocks[segment_index]:
            state = arithmetic.run_block(weights, block_index, state)
        if segment_index == SEGMENT_COUNT - 1:
            return arithmetic.run_head(weights, state)
        return arithmetic.encode_state(state)
