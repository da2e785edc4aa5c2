"""The single-process back end: SQLite."""
