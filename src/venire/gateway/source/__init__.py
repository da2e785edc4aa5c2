"""A gateway's access to a ledger in another process, its source."""
