"""The integer-only model: file format, reference arithmetic, tuned engine and training."""
