"""The constants of the network.

Changing a constant changes the arithmetic and requires a new `ARITHMETIC_VERSION`.
"""

from typing import Final

from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.output import TARGET_LOGIT as TARGET_LOGIT

ARITHMETIC_VERSION: Final = 2
# Differs only in `venire.model.features`. Networks list models of this version.
EARLIER_ARITHMETIC_VERSION: Final = 1

LAYERS_PER_SEGMENT: Final = 8
LAYER_COUNT: Final = SEGMENT_COUNT * LAYERS_PER_SEGMENT
TOKEN_COUNT: Final = 16
CHANNEL_COUNT: Final = 96
HIDDEN_CHANNEL_COUNT: Final = 2 * CHANNEL_COUNT
BUCKET_BITS: Final = 16
BUCKET_COUNT: Final = 1 << BUCKET_BITS
ARCHITECTURE: Final = f"mixer-{LAYER_COUNT}x{TOKEN_COUNT}x{CHANNEL_COUNT}-hash{BUCKET_COUNT}"

# int8 [channel, token]. One channel is one vector of the tuned engine, so it never transposes.
ACTIVATION_SIZE_BYTES: Final = CHANNEL_COUNT * TOKEN_COUNT
MACS_PER_LAYER: Final = ACTIVATION_SIZE_BYTES * (TOKEN_COUNT + 2 * HIDDEN_CHANNEL_COUNT)

# Pooling multiplies by isqrt(POOLING_NUMERATOR // feature_count) / 2**POOLING_SHIFT, which is
# 4 / sqrt(feature_count). The variance of a token is therefore independent of the text's length.
POOLING_NUMERATOR: Final = 1 << 28
POOLING_SHIFT: Final = 12
# Normalization multiplies a token by 32 * CHANNEL_COUNT / (L1 norm + NORMALIZATION_EPSILON). The
# epsilon limits that gain to 3; gradients overflow when 96 much larger gains compound.
NORMALIZATION_EPSILON: Final = 1024
NORMALIZATION_SHIFT: Final = 12
NORMALIZATION_NUMERATOR: Final = 32 * CHANNEL_COUNT << NORMALIZATION_SHIFT
TOKEN_SHIFT: Final = 11
EXPAND_SHIFT: Final = 9
PROJECT_SHIFT: Final = 12

# A dot product is at most 192 * 2**14 < 2**22 in magnitude, so with this bound every accumulator
# of a layer is below 2**24: exact in int32, and in the float32 arithmetic of training.
MAX_BIAS_MAGNITUDE: Final = 1 << 23
