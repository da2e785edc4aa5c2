import pytest

from tests.support.signed_log import create_log


@pytest.fixture(params=[1, 2, 4], ids="rules_{}".format)
def log(request):
    """Ten nodes, of which two are assumed dishonest, so any three are a quorum."""
    return create_log(rules_version=request.param)
