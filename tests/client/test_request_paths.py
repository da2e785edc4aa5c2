"""The paths of reads and erasures, as a gateway of release 0.3.0 reads them."""

from urllib.parse import unquote, urlsplit

import pytest

from venire.client.asynchronous import _format_request_path


@pytest.mark.parametrize(
    "request_id",
    [
        "contracts/7",
        pytest.param(
            "s3://contracts/7",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="Only the query names such an ID"
            ),
        ),
    ],
)
def test_gateway_that_ignores_the_query_receives_the_id(request_id):
    path = urlsplit(_format_request_path(request_id)).path
    assert unquote(path) == f"/v1/requests/{request_id}"
