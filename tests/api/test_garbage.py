"""A call leaves no reference cycle, whose collection would pause a frontend in an overload."""

import gc

import pytest

from benchmarks.frontend import build_proof, measure_cpu_time_us
from venire.feed import calls as messages


@pytest.mark.parametrize("status", [200, 429])
async def test_garbage_does_not_grow_with_the_number_of_calls(request, status):
    def create_result(call_id):
        if status == 200:
            return messages.Answer(call_id, None, proof)
        return messages.Failure(call_id, status, "overloaded")

    proof, request_count = build_proof(), 2000
    gc.collect()
    gc.disable()
    request.addfinalizer(gc.enable)
    await measure_cpu_time_us(create_result, status, 0, request_count)
    assert gc.collect() < request_count
