"""The machine code of the tuned engine: vector primitives, weight layout and kernels."""
