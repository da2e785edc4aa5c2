"""Replays a public log, and checks its invariants without relying on the ledger."""
