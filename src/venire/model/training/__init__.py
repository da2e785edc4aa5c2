"""Quantization-aware training of a model on labeled texts."""
