from tests.simulation.fixtures import clients, cluster  # noqa: F401
