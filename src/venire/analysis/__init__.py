"""Offline analysis: planning a pool, and auditing a public log."""
