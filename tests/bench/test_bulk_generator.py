"""The generator of bulk calls against mock gateways on loopback."""

import json
import time
from contextlib import AsyncExitStack

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from venire.client.config import ClientConfig
from venire.cluster.bench.bulk_generator import BulkLoadGenerator
from venire.cluster.bench.generator import LoadConfig
from venire.cluster.bench.results import Outcome, Samples, iterate_results
from venire.cluster.bench.schedule import Phase, Schedule

# One call of 4 items.
PHASE = Phase(name="test", duration_s=0.15, rate_per_minute=2400, is_poisson=False)


async def run_generator(directory, *responses):
    """A response is an HTTP status, or the status of each line. Return each call's indices too."""
    calls = []

    async def handle_request(request):
        request_ids = [item["request_id"] for item in (await request.json())["requests"]]
        calls.append([int(request_id.rpartition("-")[2]) for request_id in request_ids])
        if isinstance(statuses := responses[len(calls) - 1], int):
            problem = {"type": "", "title": "", "status": statuses, "detail": ""}
            return web.json_response(
                problem, status=statuses, content_type="application/problem+json"
            )
        pairs = zip(request_ids, statuses, strict=False)
        lines = (json.dumps({"request_id": key, "status": status}) + "\n" for key, status in pairs)
        return web.Response(text="".join(lines))

    async with AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(RawTestServer(handle_request)) for _ in range(2)]
        client = ClientConfig([str(server.make_url("")) for server in servers], "key", directory)
        schedule = Schedule(start_time_s=time.time(), phases=(PHASE,))
        generator = BulkLoadGenerator(LoadConfig(client=client, call_size=4), schedule)
        await generator.run()
    generator.save_results(directory)
    return next(iterate_results([directory], Samples)), calls


async def test_only_items_without_an_outcome_are_submitted_again(tmp_path):
    samples, calls = await run_generator(tmp_path, 503, ["certified", 503, 429], ["refused", 409])
    assert calls == [[0, 1, 2, 3], [0, 1, 2, 3], [1, 3]]
    expected = [Outcome.CERTIFIED, Outcome.REFUSED, Outcome.REJECTED, Outcome.ERROR]
    assert list(samples.outcomes) == expected
    assert 0.2 <= samples.latencies_s[0] < samples.latencies_s[1]


async def test_rejected_call_rejects_every_item(tmp_path):
    samples, _ = await run_generator(tmp_path, 429)
    assert (list(samples.outcomes), samples.retry_count) == ([Outcome.REJECTED] * 4, 0)
