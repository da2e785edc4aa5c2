"""The mix of client behaviors that one load process draws from."""

import asyncio
from collections.abc import Sequence
from random import Random
from typing import Final

import msgspec
from msgspec.structs import replace

from venire.client.endpoint import Endpoint
from venire.client.errors import GatewayError, UnavailableError, build_status_error
from venire.client.failover import GatewayPool
from venire.client.hedging import HedgedCall
from venire.cluster.bench.texts import derive_text, generate_texts
from venire.cluster.chaos.history import Operation
from venire.cluster.chaos.recorder import Recorder, ReplyHead
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS, Submission

_OPERATION_TIMEOUT_S: Final = 20.0
# The share of arrivals that also call for an earlier ID.
_REVISIT_SHARE: Final = 0.3
# Around the time that an answer takes, so that settlements race with refusals.
_MAX_SHORT_DEADLINE_MS: Final = 400
_BULK_ITEM_COUNT: Final = 4


class Traffic:
    def __init__(
        self,
        recorder: Recorder,
        *,
        api_keys: Sequence[str],
        read_urls: Sequence[str],
        submission_urls: Sequence[str],
    ) -> None:
        self._recorder = recorder
        self._api_keys = api_keys
        self._read_urls = read_urls
        self._submission_urls = submission_urls
        self.pool = GatewayPool([Endpoint(recorder.session, url) for url in submission_urls])
        self._random = Random()
        self._texts = generate_texts()
        self._issued_ids: list[tuple[str, str]] = []
        self._weights = {
            None: 77,  # A timed, blocking request.
            self._poll_request: 10,
            self._submit_short_deadline: 4,
            self._race_duplicates: 3,
            self._race_conflicts: 3,
            self._share_id_between_tenants: 2,
            self._submit_bulk: 1,
        }

    async def handle_arrival(self, scheduled_s: float) -> None:
        """Submit one new request ID."""
        api_key = self._random.choice(self._api_keys)
        request_id = f"{self._recorder.id_prefix}/{len(self._issued_ids)} %2F?é"
        self._issued_ids.append((api_key, request_id))
        submission = self._build_submission(request_id)
        [behavior] = self._random.choices(list(self._weights), list(self._weights.values()))
        coroutines = [
            behavior(api_key, submission)
            if behavior
            else self._time_request(api_key, submission, scheduled_s)
        ]
        if self._random.random() < _REVISIT_SHARE and len(self._issued_ids) > 1:
            coroutines.append(self._revisit_request())
        await asyncio.gather(*coroutines)

    def _build_submission(self, request_id: str, variant: int = 0) -> Submission:
        return Submission(request_id, derive_text(self._texts, f"{request_id} {variant}"))

    async def _submit_with_failover(self, api_key: str, submission: Submission) -> bool:
        """Use the client library's failover, and return whether the request was certified."""

        async def call_gateway(endpoint: Endpoint) -> bool:
            call, body = await self._recorder.post_request(endpoint.url, api_key, submission)
            if call.status == 200:
                return msgspec.json.decode(body, type=ReplyHead).status == "certified"
            if call.status < 400:
                raise UnavailableError(f"status={call.status}")
            raise build_status_error(call.status, f"status={call.status}", 1.0)

        try:
            return await HedgedCall(self.pool, call_gateway).run(_OPERATION_TIMEOUT_S)
        except (GatewayError, msgspec.DecodeError):
            return False

    async def _time_request(self, api_key: str, submission: Submission, start_s: float) -> None:
        is_certified = await self._submit_with_failover(api_key, submission)
        end_s = self._recorder.clock.measure_offset()
        self._recorder.chunk.operations.append(
            Operation(start_s, end_s, submission.request_id, is_certified)
        )

    async def _poll_request(self, api_key: str, submission: Submission) -> None:
        """Submit only once, so that nothing but a takeover finishes a dead gateway's request."""
        url = self._random.choice(self._submission_urls)
        await self._recorder.post_request(url, api_key, submission, is_async=True)
        for wait_ms in (0, 5_000):
            url = self._random.choice(self._read_urls)
            await self._recorder.get_request(url, api_key, submission.request_id, wait_ms=wait_ms)
        await self._read_from_all_gateways(api_key, submission.request_id)

    async def _submit_short_deadline(self, api_key: str, submission: Submission) -> None:
        deadline_ms = self._random.randint(1, _MAX_SHORT_DEADLINE_MS)
        await self._submit_with_failover(api_key, replace(submission, deadline_ms=deadline_ms))
        await self._submit_with_failover(api_key, submission)

    async def _race_duplicates(self, api_key: str, submission: Submission) -> None:
        post_request = self._recorder.post_request
        await asyncio.gather(
            *(post_request(url, api_key, submission) for url in self._submission_urls)
        )

    async def _race_conflicts(self, api_key: str, submission: Submission) -> None:
        await asyncio.gather(
            *(
                self._recorder.post_request(
                    self._random.choice(self._submission_urls),
                    api_key,
                    self._build_submission(submission.request_id, variant),
                    is_async=self._random.random() < 0.5,
                )
                for variant in range(3)
            )
        )

    async def _share_id_between_tenants(self, api_key: str, submission: Submission) -> None:
        await self._submit_with_failover(api_key, submission)
        for other_key in set(self._api_keys) - {api_key}:
            await self._read_from_all_gateways(other_key, submission.request_id)
            other_submission = self._build_submission(submission.request_id, variant=1)
            await self._submit_with_failover(other_key, other_submission)

    async def _submit_bulk(self, api_key: str, submission: Submission) -> None:
        request_ids = (submission.request_id + "+" * index for index in range(_BULK_ITEM_COUNT))
        submissions = [
            replace(self._build_submission(request_id), deadline_ms=DEFAULT_BULK_DEADLINE_MS)
            for request_id in request_ids
        ]
        url, is_async = self._random.choice(self._submission_urls), self._random.random() < 0.5
        await self._recorder.post_bulk(url, api_key, submissions, is_async=is_async)

    async def _revisit_request(self) -> None:
        """Read an ID whose rank, from the oldest or the newest, is Zipf-distributed."""
        rank = int(len(self._issued_ids) ** self._random.random())
        api_key, request_id = self._issued_ids[self._random.choice((rank - 1, -rank))]
        url = self._random.choice(self._read_urls)
        call = await self._recorder.get_request(url, api_key, request_id)
        if call.status in (200, 202) and self._random.random() < 0.5:
            submission = self._build_submission(request_id, variant=self._random.randrange(2))
            url = self._random.choice(self._submission_urls)
            await self._recorder.post_request(url, api_key, submission)

    async def _read_from_all_gateways(self, api_key: str, request_id: str) -> None:
        get_request = self._recorder.get_request
        await asyncio.gather(*(get_request(url, api_key, request_id) for url in self._read_urls))
