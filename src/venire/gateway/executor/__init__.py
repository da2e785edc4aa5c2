"""Turns requests into settled batches. No I/O: inputs are method calls, which return effects.

A request passes through `admission` into a `lane`, and from there into a `batch`, which runs its
`pipeline` of workers and then one `check` per committee. docs/scheduling.md gives the rules.
"""
