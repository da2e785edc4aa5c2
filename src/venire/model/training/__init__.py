"""Quantisation-aware training of a model on labelled texts."""
