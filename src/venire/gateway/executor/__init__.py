"""Turns requests into settled batches. No I/O: inputs are method calls, which return effects.

The `scheduler` groups requests into a `batch`, which runs its `pipeline` of workers and then one
`check` per committee. docs/scheduling.md gives the rules.
"""
