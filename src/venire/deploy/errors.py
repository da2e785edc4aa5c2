"""The failure of a deployment step."""

from venire.errors import VenireError


class DeploymentError(VenireError):
    """A deployment step cannot proceed."""
