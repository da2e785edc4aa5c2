"""The gateway's HTTP API. It shares the scheduler's loop, so long work runs in short slices."""
