"""An HTTP client that records every exchange and judges none."""

import asyncio
import secrets
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final, Self
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from venire.client.config import ClientConfig
from venire.client.endpoint import create_session
from venire.cluster.bench.results import save_result
from venire.cluster.chaos import history
from venire.cluster.chaos.history import Call, Chunk, Clock, Probe, Session, hash_content
from venire.protocol.api import BulkSubmission, Submission, parse_tenant_id
from venire.protocol.limits import DEFAULT_DEADLINE_MS

_BULK_PATH: Final = "/v1/bulk"
_CALL_TIMEOUT_S: Final = 20.0
_PROBE_TIMEOUT_S: Final = 3.0
_FINAL_READ_CONCURRENCY: Final = 16
# The final reads at a gateway stop once one ID has been unreadable for this long.
_FINAL_READ_TIMEOUT_S: Final = 60.0
_FINAL_RETRY_INTERVAL_S: Final = 0.5


class ReplyHead(msgspec.Struct):
    request_id: str
    status: str | int


class Recorder:
    def __init__(self, client: ClientConfig, clock: Clock, directory: Path) -> None:
        self.session = create_session(ca_path=client.ca_path)
        self.clock = clock
        self.chunk = Chunk()
        self.id_prefix = secrets.token_hex(8)
        self._directory = directory
        self._body_hashes: set[bytes] = set()
        self._submitted_ids: dict[tuple[str, str], None] = {}

    async def __aenter__(self) -> Self:
        self._save_task = asyncio.create_task(self._save_chunks())
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.session.close()
        self._save_task.cancel()
        with suppress(asyncio.CancelledError):
            await self._save_task
        await self._save_chunk()

    async def post_request(
        self, gateway_url: str, api_key: str, submission: Submission, *, is_async: bool = False
    ) -> tuple[Call, bytes]:
        call = self._create_submission_call(gateway_url, api_key, submission)
        return call, await self._send_calls([call], api_key, "/v1/requests", submission, is_async)

    async def post_bulk(
        self, gateway_url: str, api_key: str, submissions: list[Submission], *, is_async: bool
    ) -> None:
        calls = [self._create_submission_call(gateway_url, api_key, item) for item in submissions]
        await self._send_calls(calls, api_key, _BULK_PATH, BulkSubmission(submissions), is_async)

    async def get_request(
        self,
        gateway_url: str,
        api_key: str,
        request_id: str,
        *,
        wait_ms: int = 0,
        is_final: bool = False,
    ) -> Call:
        call = self._create_call(gateway_url, api_key, request_id)
        call.is_final = is_final
        path = f"/v1/requests/{quote(request_id, safe='')}?wait_ms={wait_ms}"
        await self._send_calls([call], api_key, path)
        return call

    async def probe_route(self, name: str, url: str, path: str) -> int:
        start_s, status = self.clock.measure_offset(), history.NO_RESPONSE
        with suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(_PROBE_TIMEOUT_S), self.session.get(url + path) as response:
                await response.read()
                status = response.status
        self.chunk.probes.append(Probe(start_s, self.clock.measure_offset(), name, path, status))
        return status

    async def finish_session(self, gateway_urls: Sequence[str]) -> None:
        """Read every submitted ID from every live gateway, and mark the history complete."""
        urls = [url for url in gateway_urls if await self.probe_route(url, url, "/healthz") == 200]
        await asyncio.gather(*(self._read_outcomes(url, list(self._submitted_ids)) for url in urls))
        session = Session(
            start_time_s=self.clock.start_time_s, id_prefix=self.id_prefix, live_gateway_urls=urls
        )
        save_result(self._directory, session)

    async def _read_outcomes(self, url: str, submitted_ids: Sequence[tuple[str, str]]) -> None:
        remaining_ids = iter(submitted_ids)

        async def read_remaining_ids() -> None:
            for api_key, request_id in remaining_ids:
                deadline_s = self.clock.measure_offset() + _FINAL_READ_TIMEOUT_S
                while True:
                    call = await self.get_request(url, api_key, request_id, is_final=True)
                    if call.status in (200, 404):
                        break
                    if call.end_s > deadline_s:
                        return
                    await asyncio.sleep(_FINAL_RETRY_INTERVAL_S)

        await asyncio.gather(*(read_remaining_ids() for _ in range(_FINAL_READ_CONCURRENCY)))

    def _create_call(self, gateway_url: str, api_key: str, request_id: str) -> Call:
        return Call(
            start_s=self.clock.measure_offset(),
            gateway_url=gateway_url,
            tenant_id=parse_tenant_id(api_key),
            request_id=request_id,
        )

    def _create_submission_call(self, url: str, api_key: str, submission: Submission) -> Call:
        self._submitted_ids[api_key, submission.request_id] = None
        call = self._create_call(url, api_key, submission.request_id)
        call.text_hash = hash_content(submission.text.encode())
        call.deadline_ms = submission.deadline_ms or DEFAULT_DEADLINE_MS
        return call

    async def _send_calls(
        self,
        calls: list[Call],
        api_key: str,
        path: str,
        submission: Submission | BulkSubmission | None = None,
        is_async: bool = False,
    ) -> bytes:
        """Make the one HTTP exchange that `calls` share, and return its body."""
        headers = {"Prefer": "respond-async"} if is_async else {}
        try:
            async with (
                asyncio.timeout(_CALL_TIMEOUT_S),
                self.session.request(
                    "POST" if submission else "GET",
                    URL(calls[0].gateway_url + path, encoded=True),
                    data=submission and msgspec.json.encode(submission),
                    headers={"Authorization": f"Bearer {api_key}", **headers},
                    allow_redirects=False,
                ) as response,
            ):
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return b""
        finally:
            for call in calls:
                call.end_s = self.clock.measure_offset()
            self.chunk.calls += calls
        if (path, response.status) == (_BULK_PATH, 200):
            self._store_bulk_lines({call.request_id: call for call in calls}, body)
            return body
        for call in calls:
            call.content_type = response.content_type
            call.has_retry_after = "Retry-After" in response.headers
            self._store_response(call, response.status, body)
        return body

    def _store_bulk_lines(self, calls: dict[str, Call], body: bytes) -> None:
        for line in body.splitlines(keepends=True):
            item = msgspec.json.decode(line, type=ReplyHead)
            status = 202 if item.status == "pending" else item.status
            call = calls.pop(item.request_id)
            call.is_bulk_line = True
            self._store_response(call, status if isinstance(status, int) else 200, line)
        # A complete response must have a line for each item, so these are violations.
        for call in calls.values():
            self._store_response(call, 200, b"")

    def _store_response(self, call: Call, status: int, body: bytes) -> None:
        call.status, call.body_hash = status, hash_content(body)
        if call.body_hash not in self._body_hashes:
            self._body_hashes.add(call.body_hash)
            self.chunk.bodies[call.body_hash] = body

    async def _save_chunks(self) -> None:
        interval_s = history.CHUNK_INTERVAL_S
        while True:
            # All processes save in the middle of an interval, so their chunks cover the same time.
            await asyncio.sleep((interval_s / 2 - self.clock.measure_offset()) % interval_s + 0.01)
            await self._save_chunk()

    async def _save_chunk(self) -> None:
        chunk, self.chunk = self.chunk, Chunk()
        directory = history.get_chunk_directory(self._directory, self.clock.measure_offset())
        await asyncio.shield(asyncio.to_thread(save_result, directory, chunk))
