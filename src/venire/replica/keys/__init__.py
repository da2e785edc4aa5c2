"""A replica's set of bound request keys, in a worker process. See journal/key-set.md."""
