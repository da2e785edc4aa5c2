"""Reads requests, answers and the public log from the ledger."""
