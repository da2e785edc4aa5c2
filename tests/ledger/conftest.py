import pytest

from tests.support.signed_log import create_log


@pytest.fixture
def log():
    """Ten nodes, of which two are assumed dishonest, so any three are a quorum."""
    return create_log()
