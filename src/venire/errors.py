"""The root of the exception hierarchy."""


class VenireError(Exception):
    """An expected failure whose message names the cause. The CLI prints it without a traceback."""
