"""The single-process back end: SQLite behind a TLS socket."""
