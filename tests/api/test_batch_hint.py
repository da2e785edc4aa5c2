from unittest.mock import MagicMock

import pytest

from venire.gateway.frontend.inference import InferenceRoutes
from venire.gateway.requests import RequestService
from venire.protocol.api import BatchHint
from venire.protocol.certificate import Reply


@pytest.mark.parametrize(
    ("hint", "expected_header"),
    [(BatchHint(21.44, 111.11), "delay_ms=21.4, interval_ms=111.1"), (None, None)],
)
async def test_response_to_a_submission_has_the_hint(hint, expected_header):
    requests = MagicMock(spec=RequestService)
    requests.create_batch_hint.return_value = hint
    requests.wait_for_reply.return_value = Reply(request_id="id", status="pending", text="text")
    routes = {route.path: route for route in InferenceRoutes(requests, {}).list_routes()}
    call = MagicMock(body=b'{"request_id": "id", "text": "text"}')
    response = await routes["/v1/requests"].handle_call(call)
    assert response.headers.get("Venire-Next-Batch") == expected_header
