"""One bulk submission through the client library, which verifies each answer as it arrives."""

import asyncio
from pathlib import Path
from typing import Final

import msgspec

from venire.client.asynchronous import AsyncClient
from venire.cluster.bench.generator import LoadConfig
from venire.cluster.bench.results import BulkResult, save_replies, save_result
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.texts import derive_text, load_texts

# The submission starts at this fraction of the first timed phase.
START_FRACTION: Final = 0.05


def submit_bulk(
    config: LoadConfig, schedule: Schedule, request_count: int, directory: Path
) -> None:
    id_prefix, source_texts = config.id_prefix, load_texts(config.texts_path)
    request_ids = [f"{id_prefix}-{index}" for index in range(request_count)]
    texts = [derive_text(source_texts, request_id) for request_id in request_ids]
    start_s = schedule.compute_timed_offset(START_FRACTION)

    async def submit_texts() -> None:
        network, api_key = config.client, config.create_key_selector().select_key(id_prefix)
        async with AsyncClient(
            network.gateway_urls, api_key, network.genesis_path, ca_path=network.ca_path
        ) as client:
            await asyncio.sleep(schedule.measure_delay(start_s))
            replies = await client.infer_many(
                texts, request_ids=request_ids, max_resubmission_count=0
            )
            end_s = schedule.measure_offset()
        await asyncio.sleep(schedule.measure_delay(schedule.duration_s))
        bodies = map(msgspec.json.encode, replies)
        items = zip([end_s] * request_count, request_ids, texts, bodies, strict=True)
        save_replies(directory, items)
        result = BulkResult(
            request_count=request_count,
            certified_count=sum(reply.status == "certified" for reply in replies),
            start_s=start_s,
            duration_s=end_s - start_s,
        )
        save_result(directory, result)

    asyncio.run(submit_texts())
