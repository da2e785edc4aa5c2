"""Tokenizers. Every character property comes from the model file, not from the host."""
