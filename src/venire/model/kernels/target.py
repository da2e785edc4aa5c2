"""Detection of the instructions that Numba's target CPU supports."""

from typing import Final

from llvmlite import binding
from numba.core.registry import cpu_target

DOT_PRODUCT_PROBE: Final = """
define i32 @probe(<16 x i8> %left, <16 x i8> %right) {
  %wide_left = sext <16 x i8> %left to <16 x i32>
  %wide_right = sext <16 x i8> %right to <16 x i32>
  %products = mul <16 x i32> %wide_left, %wide_right
  %total = call i32 @llvm.vector.reduce.add.v16i32(<16 x i32> %products)
  ret i32 %total
}
declare i32 @llvm.vector.reduce.add.v16i32(<16 x i32>)
"""


def resolve_features(triple: str, cpu_name: str, feature_flags: str) -> set[str]:
    """Return the names of the enabled features of an LLVM target."""
    features = {flag[1:] for flag in feature_flags.split(",") if flag.startswith("+")}
    # On ARM hosts LLVM leaves "dotprod" out of the flags, and derives it from `cpu_name`.
    machine = binding.Target.from_triple(triple).create_target_machine(cpu_name, feature_flags)
    if "sdot" in machine.emit_assembly(binding.parse_assembly(DOT_PRODUCT_PROBE)):
        features.add("dotprod")
    return features


def detect_target_features() -> set[str]:
    return resolve_features(*cpu_target.target_context.codegen().magic_tuple())


def detect_target_name() -> str:
    """Return LLVM's name of the CPU."""
    return str(cpu_target.target_context.codegen().magic_tuple()[1])
