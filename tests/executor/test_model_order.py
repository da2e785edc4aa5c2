"""The order in which the fair queue serves one tenant's models."""

from venire.gateway.executor.fair_queue import FairQueue
from venire.gateway.executor.request import Request


def create_request(model_id, deadline_ms):
    return Request(
        key=model_id,
        salt=b"",
        input_commitment=b"",
        text=b"",
        model_id=model_id,
        deadline_ms=deadline_ms,
        is_bulk=True,
    )


def test_earliest_deadline_is_served_first_across_models():
    queue = FairQueue()
    queue.push_request(create_request(b"backlog", 3_600_000))
    queue.push_request(urgent := create_request(b"urgent", 30_000))
    assert queue.find_next_request(queue.flows) is urgent
