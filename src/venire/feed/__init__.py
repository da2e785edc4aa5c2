"""The interface between a gateway and the ledger that it reads: calls, rounds and the lease."""
