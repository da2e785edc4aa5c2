"""Fault tests: load through the public API, a saved history, and one checker per promise."""
