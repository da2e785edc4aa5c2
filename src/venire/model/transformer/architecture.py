"""The dimensions, fixed-point formats and cost of an encoder.

An encoder is a sequence of blocks: attention at even indices, and feed-forward at odd indices.
Changing a constant changes the arithmetic and requires a new arithmetic version.
"""

from itertools import accumulate
from typing import Annotated, Final, Literal, NamedTuple, TypeAlias

from msgspec import Meta

from venire.protocol.encoding import Record
from venire.protocol.limits import MAX_LABEL_COUNT, SEGMENT_COUNT
from venire.protocol.manifest import CONTROL_TOKEN_COUNT

# A model states version 2 only if its description sets a field that version 1 lacks. Version 2 also
# has a more accurate attention, and rotates the hidden values.
ARITHMETIC_VERSIONS: Final = (1, 2)
ARCHITECTURE: Final = "bert-encoder"

MAX_TOKEN_COUNT: Final = 512
MIN_WINDOW_TOKEN_COUNT: Final = 16
# Every width is padded with zeros to a multiple of one vector of int16 values.
WIDTH_MULTIPLE: Final = 32

# Values between operations saturate at this magnitude, so that a scale is at most 32,264.
MAX_VALUE: Final = 32_000
# A value is about `level * scale >> LEVEL_BITS`. A row's levels span at most 256 integers.
LEVEL_BITS: Final = 7
FRACTION_BITS: Final = 15
MAX_FRACTION: Final = (1 << FRACTION_BITS) - 1
MIN_HALF_RANGE: Final = 128
RECIPROCAL_NUMERATOR: Final = 127 << FRACTION_BITS
SCALE_NUMERATOR: Final = 1 << FRACTION_BITS + LEVEL_BITS
# A token of an activation is one byte per level, a uint16 scale and the byte that stands for 0.
TOKEN_TRAILER_SIZE_BYTES: Final = 3

# A dot product is at most 255 * 128 * MAX_INNER_WIDTH < 2**27, and a scale times a uint16
# multiplier is below 2**31. Their product, shifted by PRODUCT_SHIFT, is below 2**30.
MAX_INNER_WIDTH: Final = 4096
PRODUCT_SHIFT: Final = 28
MAX_BIAS: Final = 1 << 29
# A residual is below 2**16, so the sum of a token's MAX_CHANNEL_COUNT inputs of the normalization
# is below 2**31.
MAX_CHANNEL_COUNT: Final = 1024
MAX_UPDATE: Final = 1 << 20
GAIN_BITS: Final = 12

# The values of attention are weighted by bytes. A context has CONTEXT_BITS more fractional bits
# than a value. The largest row scale, 65,793, times a column scale is below 2**31.
CONTEXT_BITS: Final = 3
SOFTMAX_NUMERATOR: Final = 1 << PRODUCT_SHIFT - LEVEL_BITS + CONTEXT_BITS
MAX_ATTENTION_WEIGHT: Final = 255
SCORE_FRACTION_BITS: Final = 7
# For the sum of exponentials that are not rounded to bytes. The largest row scale is then 65,825.
EXACT_SOFTMAX_NUMERATOR: Final = (SOFTMAX_NUMERATOR << FRACTION_BITS) // MAX_ATTENTION_WEIGHT


class Exponential(NamedTuple):
    """For 0 <= x < 2**n, exp(-x) is about a polynomial at x / 2**n, squared n times."""

    # They have FRACTION_BITS, and start at the highest power.
    coefficients: tuple[int, ...]
    squaring_count: int

    @property
    def argument_shift(self) -> int:
        return FRACTION_BITS - self.squaring_count - SCORE_FRACTION_BITS


# By arithmetic version. The first is within 0.004, and the second within 0.0008.
EXPONENTIALS: Final = {
    1: Exponential((12_713, -32_253, 32_767), 3),
    2: Exponential((-3_653, 15_565, -32_658, 32_767), 4),
}
# For |x| < 4, gelu(x) is relu(x) less |x| times the fourth power of the polynomial at |x| / 4,
# within 0.0005.
GELU_COEFFICIENTS: Final = (26_229, -27_773, -22_428, 27_606)
GELU_SQUARING_COUNT: Final = 2
# A block's `gelu_shift` is this less the fractional bits of its GELU.
MAX_GELU_SHIFT: Final = FRACTION_BITS - 2
# The Hadamard transform of the hidden values mixes this many, which are WIDTH_MULTIPLE apart.
ROTATION_SIZE: Final = 16

WORD_MULTIPLIER_BITS: Final = 8
DENSE_SHIFT: Final = 20
# A classifier's hidden values have LOGIT_FRACTION_BITS. The table holds tanh from 0 to 8.
TANH_TABLE_SIZE: Final = 8192
TANH_INDEX_SHIFT: Final = 6

HeadKind: TypeAlias = Literal["mean_embedding", "first_embedding", "tanh", "relu", "tokens"]


def pad_width(count: int) -> int:
    return count + -count % WIDTH_MULTIPLE


class EncoderConfig(Record, frozen=True, kw_only=True, omit_defaults=True):
    layer_count: Annotated[int, Meta(ge=1, le=1024)]
    channel_count: Annotated[int, Meta(ge=2, le=MAX_CHANNEL_COUNT)]
    head_count: Annotated[int, Meta(ge=1, le=32)]
    head_channel_count: Annotated[int, Meta(ge=1, le=MAX_INNER_WIDTH // 32)]
    hidden_channel_count: Annotated[int, Meta(ge=1, le=MAX_INNER_WIDTH)]
    max_token_count: Annotated[int, Meta(gt=CONTROL_TOKEN_COUNT, le=MAX_TOKEN_COUNT)]
    # An embedding's pooling, the nonlinearity of a classifier of the first token, or a linear
    # classifier of every token.
    head_kind: HeadKind
    label_count: Annotated[int, Meta(ge=0, le=MAX_LABEL_COUNT)]
    # The remaining fields require arithmetic version 2.
    # Whether attention adds to each score a value that depends on the distance of its tokens.
    has_position_bias: bool = False
    # The end tokens between a query and its text. With 0, the model reads only a plain text that
    # fits one window, and its profile has no `input_format`.
    separator_count: Annotated[int, Meta(ge=0, le=2)] = 0

    def __post_init__(self) -> None:
        if self.head_kind.endswith("embedding") != (self.label_count == 0):
            raise ValueError(f"head_kind={self.head_kind} excludes label_count={self.label_count}")
        if self.separator_count and self.max_token_count < MIN_WINDOW_TOKEN_COUNT:
            raise ValueError(f"windows need max_token_count >= {MIN_WINDOW_TOKEN_COUNT}")

    @property
    def block_count(self) -> int:
        return 2 * self.layer_count

    @property
    def state_width(self) -> int:
        return pad_width(self.channel_count)

    @property
    def head_width(self) -> int:
        return pad_width(self.head_channel_count)

    @property
    def token_size_bytes(self) -> int:
        return self.state_width + TOKEN_TRAILER_SIZE_BYTES

    def get_inner_widths(self, block_index: int) -> tuple[int, int]:
        """Return the output width of a block's first matrix, and the input width of its second."""
        if block_index % 2:
            return pad_width(self.hidden_channel_count), pad_width(self.hidden_channel_count)
        return 3 * self.head_count * self.head_width, self.head_count * self.head_width

    def get_output_token_count(self, block_index: int, token_count: int) -> int:
        """Return how many leading tokens a block computes. The others cannot affect the output."""
        is_last_layer = block_index // 2 == self.layer_count - 1
        reads_all_tokens = self.head_kind in ("mean_embedding", "tokens")
        return 1 if is_last_layer and not reads_all_tokens else token_count

    def count_block_weights(self, block_index: int) -> int:
        return self.state_width * sum(self.get_inner_widths(block_index))

    def list_segment_blocks(self) -> list[list[int]]:
        """Give each segment the blocks whose midpoints are in its share of the total cost."""
        costs = list(map(self.count_block_weights, range(self.block_count)))
        segments: list[list[int]] = [[] for _ in range(SEGMENT_COUNT)]
        starts = list(accumulate(costs, initial=0))
        for index, cost in enumerate(costs):
            segments[(starts[index] + cost // 2) * SEGMENT_COUNT // starts[-1]].append(index)
        return segments

    def compute_scratch_sizes(self, token_count: int) -> dict[str, int]:
        """Return the size in bytes of each buffer of the kernels, on any back end."""
        row_count, key_count = token_count + token_count % 2, pad_width(token_count)
        expanded_width, inner_width = map(max, self.get_inner_widths(0), self.get_inner_widths(1))
        return {
            "activation": token_count * self.token_size_bytes,
            "state": 2 * row_count * self.state_width,
            "updates": 4 * row_count * self.state_width,
            "expanded": 2 * row_count * expanded_width,
            "operands": 2 * row_count * max(inner_width, self.state_width),
            "row_parameters": 8 * key_count,
            "column_parameters": 8 * self.head_count * self.head_width,
            "head_matrix": 2 * (key_count + 6) * (self.head_width + 6),
            "scores": 2 * row_count * key_count,
            "score_operands": 2 * row_count * key_count,
            "score_parameters": 8 * key_count,
        }
