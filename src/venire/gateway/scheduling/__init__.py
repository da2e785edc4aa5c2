"""Turns requests into settled batches. No I/O: inputs are method calls, outputs are effects."""
