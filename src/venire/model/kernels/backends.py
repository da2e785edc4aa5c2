"""The exact dot product and the narrowing of operands, for each instruction set.

A 32-bit word packs `group_size` operands that are consecutive on the reduction axis.
"""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import ClassVar, Final, TypeAlias

from llvmlite import ir

from venire.model.kernels.target import detect_target_features
from venire.model.kernels.vectors import (
    INT8,
    INT16,
    INT32,
    INT64,
    LANE_COUNT,
    SHORT_LANE_COUNT,
    VECTOR,
    WORD_SIZE_BYTES,
    VectorBuilder,
)

Vectors: TypeAlias = Sequence[ir.Value]
# The two operands of each accumulator. Rows are emitted one by one, or registers would spill.
Row: TypeAlias = tuple[Vectors, Vectors]


class Backend(VectorBuilder):
    """The generic back end, which LLVM lowers for any little-endian CPU."""

    name: ClassVar[str] = "generic"
    required_features: ClassVar[tuple[str, ...]] = ()
    group_size: ClassVar[int] = 2
    # The number of output channels whose accumulators stay in registers.
    tile_size: ClassVar[int] = 2
    # Added to signed activations for instructions that multiply unsigned by signed bytes.
    zero_point: ClassVar[int] = 0
    # The tokens and the panels in a register tile of an encoder's matrix, and a panel's vectors.
    tile_row_count: ClassVar[int] = 2
    tile_panel_count: ClassVar[int] = 1
    panel_vector_count: ClassVar[int] = 1
    # The groups per iteration of that tile's loop. They have at most WIDTH_MULTIPLE inputs.
    unroll_count: ClassVar[int] = 1
    # The int32 lanes of one register.
    register_lane_count: ClassVar[int]
    fraction_intrinsic_name: ClassVar[str | None] = None
    pack_intrinsic_name: ClassVar[str | None] = None

    def multiply_fractions(self, left: ir.Value, right: ir.Value) -> ir.Value:
        """Return `left * right / 2**15` in int16 lanes, rounded. `right` must not be -2**15."""
        if (name := self.fraction_intrinsic_name) is None:
            wide_operands = self.resize_lanes(left, INT32), self.resize_lanes(right, INT32)
            return self.resize_lanes(
                self.shift_rounded(self.builder.mul(*wide_operands), 15), INT16
            )

        def multiply_registers(*operands: ir.Value) -> ir.Value:
            return self.call_intrinsic(name, operands[0].type, *operands)

        return self.map_registers(multiply_registers, 2 * self.register_lane_count, left, right)

    def accumulate_dot(self, total: ir.Value, activations: ir.Value, weights: ir.Value) -> ir.Value:
        """Return `total` plus, in each lane, the dot product of `group_size` packed operands."""
        wide_type = ir.VectorType(INT32, 2 * LANE_COUNT)
        products = self.builder.mul(
            self.builder.sext(self.cast_lanes(activations, INT16), wide_type),
            self.builder.sext(self.cast_lanes(weights, INT16), wide_type),
        )
        even = self.shuffle_lanes(products, products, range(0, 2 * LANE_COUNT, 2))
        odd = self.shuffle_lanes(products, products, range(1, 2 * LANE_COUNT, 2))
        return self.builder.add(total, self.builder.add(even, odd))

    def accumulate_rows(self, totals: Vectors, rows: Iterable[Row]) -> Vectors:
        for activations, weights in rows:
            totals = list(map(self.accumulate_dot, totals, activations, weights))
        return totals

    def saturate_int16(self, vector: ir.Value, max_magnitude: int) -> ir.Value:
        name, lane_count = self.pack_intrinsic_name, vector.type.count
        if name is None or lane_count != SHORT_LANE_COUNT:
            return super().saturate_int16(vector, max_magnitude)
        result_type = ir.VectorType(INT16, 2 * self.register_lane_count)
        pack_registers = partial(self.call_intrinsic, name.replace("sswb", "ssdw"), result_type)
        halves = (
            self.shuffle_lanes(vector, vector, range(start, start + LANE_COUNT))
            for start in (0, LANE_COUNT)
        )
        packed = self.map_registers(pack_registers, self.register_lane_count, *halves)
        # Each 128-bit block now holds four lanes of each half.
        words = self.cast_lanes(packed, INT64)
        narrowed = self.cast_lanes(
            self.shuffle_lanes(words, words, (0, 2, 4, 6, 1, 3, 5, 7)), INT16
        )
        return self.clamp_vector(narrowed, -max_magnitude, max_magnitude)

    def narrow_levels(self, vector: ir.Value) -> ir.Value:
        """Convert int16 lanes to words of `group_size` operands."""
        return self.cast_lanes(self.resize_lanes(vector, ir.IntType(32 // self.group_size)), INT32)

    def load_weights(self, row: ir.Value, index: int) -> ir.Value:
        """Return vector `index` of a row of int8 weights, as words of `group_size` operands."""
        weights = self.load_vector(row, index, ir.VectorType(INT8, LANE_COUNT * self.group_size))
        return self.cast_lanes(self.resize_lanes(weights, ir.IntType(32 // self.group_size)), INT32)

    def store_weights(self, words: ir.Value, row: ir.Value, index: ir.Value) -> None:
        self.store_int8_vector(
            self.cast_lanes(words, ir.IntType(32 // self.group_size)), row, index
        )

    def broadcast_row(self, row: ir.Value) -> list[ir.Value]:
        """Return, for each accumulator of a tile, its words from the `tile_size` words at `row`."""
        return [self.broadcast_word(row, column) for column in range(self.tile_size)]

    def replicate_operand(self, activations: ir.Value) -> list[ir.Value]:
        """Return, for each accumulator of a tile, the activations that it multiplies."""
        return [activations] * self.tile_size

    def collect_pairs(self, totals: Sequence[ir.Value], shift: int) -> list[ir.Value]:
        """Like `shift_to_pairs`, for the accumulators of a tile."""
        return self.shift_to_pairs(totals, shift)

    def locate_total(self, token: int, channel: int) -> tuple[int, int]:
        """Return the accumulator of a tile, and its lane, that hold a token's channel."""
        return channel, token

    def rectify_totals(self, totals: Sequence[ir.Value], shift: int) -> ir.Value:
        """Shift `group_size` accumulators, and clamp them to [0, 127]: [token, channel]."""
        if (name := self.pack_intrinsic_name) is None:
            pairs = self.collect_pairs(totals, shift)
            return self.pack_operands(pairs, rectify=True, interleave=True)
        # Saturation to uint16 is then the clamp.
        assert 0xFFFF >> shift == 127
        result_type = ir.VectorType(INT16, 2 * self.register_lane_count)
        pack_registers = partial(self.call_intrinsic, name.replace("sswb", "usdw"), result_type)
        halves = [
            self.map_registers(pack_registers, self.register_lane_count, first, second)
            for first, second in (totals[:2], totals[2:])
        ]
        packed = self.saturate_pairs([self.builder.lshr(item, item.type(shift)) for item in halves])
        # Each 128-bit block now holds four lanes of each accumulator.
        sources = (self.locate_total(*divmod(index, 4)) for index in range(4 * LANE_COUNT))
        indices = [lane // 4 * 16 + total * 4 + lane % 4 for total, lane in sources]
        return self.cast_lanes(self.shuffle_lanes(packed, packed, indices), INT32)

    def shift_to_pairs(self, channels: Sequence[ir.Value], shift: int) -> list[ir.Value]:
        """Shift int32 `channels` into the int16 range, and return pairs: int16 [token, channel]."""
        lanes = [lane + lane % 2 * SHORT_LANE_COUNT for lane in range(SHORT_LANE_COUNT)]
        return [
            self.shuffle_lanes(
                self.cast_lanes(self.shift_right(low, shift), INT16),
                self.cast_lanes(self.builder.shl(high, VECTOR(16 - shift)), INT16),
                lanes,
            )
            for low, high in zip(channels[::2], channels[1::2], strict=True)
        ]

    def pack_operands(
        self, pairs: Sequence[ir.Value], *, rectify: bool, interleave: bool
    ) -> ir.Value:
        """Narrow the `group_size` channels of `pairs` into one vector.

        With `rectify` the values are clamped to [0, 127]; otherwise they are clamped to
        [-128, 127] and offset by `zero_point`. With `interleave` the result is [token, channel];
        otherwise it is [token group, channel, token].
        """
        narrowed = self.saturate_pairs(pairs)
        if rectify:
            narrowed = self.call_generic("smax", narrowed, 0)
        else:
            narrowed = self.builder.add(narrowed, narrowed.type(self.zero_point))
        token_count = 1 if interleave else self.group_size
        indices = [
            self.locate_operand(channel // 2, 2 * token + channel % 2)
            for start in range(0, LANE_COUNT, token_count)
            for channel in range(self.group_size)
            for token in range(start, start + token_count)
        ]
        return self.cast_lanes(self.shuffle_lanes(narrowed, narrowed, indices), INT32)

    def saturate_pairs(self, pairs: Sequence[ir.Value]) -> ir.Value:
        if (name := self.pack_intrinsic_name) is None:
            clamped = self.clamp_vector(self.concatenate_vectors(pairs), -128, 127)
            return self.resize_lanes(clamped, ir.IntType(32 // self.group_size))
        result_type = ir.VectorType(INT8, WORD_SIZE_BYTES * self.register_lane_count)
        pack_registers = partial(self.call_intrinsic, name, result_type)
        return self.map_registers(pack_registers, 2 * self.register_lane_count, *pairs)

    def locate_operand(self, pair_index: int, lane: int) -> int:
        """Return the index that `saturate_pairs` gives to `pairs[pair_index][lane]`."""
        # The pack instructions operate within each 128-bit block.
        block_size = 8 if self.pack_intrinsic_name else SHORT_LANE_COUNT
        return (2 * (lane // block_size) + pair_index) * block_size + lane % block_size


class Avx2Backend(Backend):
    """Uses 16-bit operands, because the 8-bit instruction `vpmaddubsw` saturates."""

    name = "avx2"
    required_features = ("avx2",)
    tile_size = 4
    tile_row_count = 4
    register_lane_count = 8
    fraction_intrinsic_name = "llvm.x86.avx2.pmul.hr.sw"

    def accumulate_dot(self, total: ir.Value, activations: ir.Value, weights: ir.Value) -> ir.Value:
        def multiply_pairs(left: ir.Value, right: ir.Value) -> ir.Value:
            operands = self.cast_lanes(left, INT16), self.cast_lanes(right, INT16)
            return self.call_intrinsic("llvm.x86.avx2.pmadd.wd", left.type, *operands)

        return self.builder.add(total, self.map_registers(multiply_pairs, 8, activations, weights))


class Avx2ByteBackend(Backend):
    """Uses `vpmaddubsw` on the matrices of a mixer, within the bounds of `byte_runs`."""

    group_size = 4
    tile_size = 4
    zero_point = 128
    register_lane_count = 8
    pack_intrinsic_name = "llvm.x86.avx2.packsswb"

    def multiply_bytes(self, activations: ir.Value, weights: ir.Value) -> ir.Value:
        """Return, in each int16 lane, the sum of two products."""
        result_type = ir.VectorType(INT16, 16)
        multiply_registers = partial(self.call_intrinsic, "llvm.x86.avx2.pmadd.ub.sw", result_type)
        operands = self.cast_lanes(activations, INT8), self.cast_lanes(weights, INT8)
        return self.map_registers(multiply_registers, 32, *operands)

    def accumulate_rows(self, totals: Vectors, rows: Iterable[Row]) -> Vectors:
        return self.accumulate_sums(totals, self.sum_rows(rows))

    def sum_rows(self, rows: Iterable[Row]) -> Vectors:
        """Return the sums of the products of unsigned and signed bytes, modulo 2**16."""
        sums: Vectors = []
        for row in rows:
            products = list(map(self.multiply_bytes, *row))
            sums = list(map(self.builder.add, sums, products)) if sums else products
            sums = [self.map_registers(self._pin_register, 16, vector) for vector in sums]
        return sums

    def _pin_register(self, vector: ir.Value) -> ir.Value:
        """Emit no instruction, but keep LLVM from delaying additions and spilling their terms."""
        function_type = ir.FunctionType(vector.type, [vector.type])
        return self.builder.asm(function_type, "", "=x,0", [vector], side_effect=True)

    def accumulate_sums(self, totals: Vectors, sums: Vectors) -> Vectors:
        """Add both int16 lanes of each word of `sums` to its accumulator."""
        ones, words = VECTOR(0x10001), [self.cast_lanes(vector, INT32) for vector in sums]
        return Avx2Backend(self.builder).accumulate_rows(totals, [(words, [ones] * len(words))])


class ByteDotProductBackend(Backend):
    """The base of back ends with an instruction that accumulates four byte products per lane."""

    group_size = 4
    intrinsic_name: ClassVar[str]

    def accumulate_dot(self, total: ir.Value, activations: ir.Value, weights: ir.Value) -> ir.Value:
        def accumulate_register(part: ir.Value, left: ir.Value, right: ir.Value) -> ir.Value:
            operands = part, self.cast_lanes(left, INT8), self.cast_lanes(right, INT8)
            return self.call_intrinsic(self.intrinsic_name, part.type, *operands)

        return self.map_registers(
            accumulate_register, self.register_lane_count, total, activations, weights
        )


class ArmDotProductBackend(ByteDotProductBackend):
    name = "arm-dotprod"
    required_features = ("dotprod",)
    tile_size = 4
    intrinsic_name = "llvm.aarch64.neon.sdot.v4i32.v16i8"
    register_lane_count = 4
    tile_row_count = 4
    fraction_intrinsic_name = "llvm.aarch64.neon.sqrdmulh.v8i16"


class AvxVnniBackend(ByteDotProductBackend):
    """The 256-bit form of VNNI, for desktop CPUs without AVX-512."""

    name = "avx-vnni"
    required_features = ("avxvnni",)
    tile_size = 4
    zero_point = 128
    intrinsic_name = "llvm.x86.avx512.vpdpbusd.256"
    register_lane_count = 8
    tile_row_count = 6
    fraction_intrinsic_name = Avx2Backend.fraction_intrinsic_name
    pack_intrinsic_name = Avx2ByteBackend.pack_intrinsic_name


class Avx512VnniBackend(ByteDotProductBackend):
    """Shares each broadcast between two dot products, because broadcasts limit the throughput.

    A 64-bit broadcast puts one channel's weights in the even lanes and the next channel's in the
    odd lanes. Multiplying it by the tokens, and by the tokens with adjacent lanes swapped, covers
    every combination of token and channel.
    """

    name = "avx512-vnni"
    required_features = ("avx512vnni", "avx512bw")
    tile_size = 24
    zero_point = 128
    intrinsic_name = "llvm.x86.avx512.vpdpbusd.512"
    register_lane_count = 16
    tile_row_count = 6
    tile_panel_count = 2
    panel_vector_count = 2
    unroll_count = 4
    fraction_intrinsic_name = "llvm.x86.avx512.pmul.hr.sw.512"
    pack_intrinsic_name = "llvm.x86.avx512.packsswb.512"

    def broadcast_row(self, row: ir.Value) -> list[ir.Value]:
        vectors = []
        for column in range(0, self.tile_size, 2):
            pair = self.load_value(self.offset_pointer(row, column, WORD_SIZE_BYTES), INT64)
            vectors += [self.cast_lanes(self.broadcast_value(pair), INT32)] * 2
        return vectors

    def replicate_operand(self, activations: ir.Value) -> list[ir.Value]:
        swapped = self.shuffle_lanes(
            activations, activations, (lane ^ 1 for lane in range(LANE_COUNT))
        )
        return [activations, swapped] * (self.tile_size // 2)

    def locate_total(self, token: int, channel: int) -> tuple[int, int]:
        return channel - channel % 2 + (token + channel) % 2, token - token % 2 + channel % 2

    def collect_pairs(self, totals: Sequence[ir.Value], shift: int) -> list[ir.Value]:
        sources = (self.locate_total(*divmod(index, 2)) for index in range(SHORT_LANE_COUNT))
        lanes = [2 * lane + total for total, lane in sources]
        return [
            self.shuffle_lanes(pair, pair, lanes) for pair in self.shift_to_pairs(totals, shift)
        ]


# In descending order of speed.
BACKENDS: Final = (Avx512VnniBackend, AvxVnniBackend, Avx2Backend, ArmDotProductBackend, Backend)


def list_supported_backends() -> list[type[Backend]]:
    """Return the back ends that Numba's target CPU can run, fastest first."""
    enabled_features = detect_target_features()
    return [
        backend for backend in BACKENDS if enabled_features.issuperset(backend.required_features)
    ]
