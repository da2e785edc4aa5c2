"""The routes for monitoring, usage, the public log and the operator's signed changes."""

from collections.abc import AsyncGenerator
from functools import partial
from typing import Final

import msgspec
from aiohttp import web

from venire.feed import calls as messages
from venire.feed.errors import ForbiddenError
from venire.gateway.frontend import calls
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.calls import Call, Route
from venire.protocol import api
from venire.protocol.entries import OperatorEntry, PublicRound
from venire.protocol.epochs import EpochRecord
from venire.protocol.header import Header

_LOG_RECORD_TYPES: Final[dict[messages.LogKind, type]] = {
    "rounds": PublicRound,
    "headers": Header,
    "epochs": EpochRecord,
    "evictions": api.EvictionProof,
    "checkpoint": api.CheckpointPart,
}
_PAGE_PARAMETERS: Final = (
    ("first", "The number of the first record. Rounds start at 1, and other records at 0."),
    ("count", f"The most records to return. The default and maximum is {api.MAX_LOG_PAGE_SIZE}."),
    ("unredacted", "With 1, a call without an auditor's key gets 403 instead of redacted rounds."),
)


_REVOCATIONS_DECODER: Final = msgspec.json.Decoder(api.RevocationLists)
_ENTRY_DECODER: Final[msgspec.json.Decoder[OperatorEntry]] = msgspec.json.Decoder(OperatorEntry)


class OperationRoutes:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend

    def list_routes(self) -> list[Route]:
        create_probe, forward = calls.create_probe_route, self._forward_operation
        return [
            create_probe("/healthz", self._get_health, "Check liveness", dict[str, str]),
            create_probe("/readyz", self._get_readiness, "Check readiness", dict[str, str]),
            create_probe(
                "/v1/status",
                partial(forward, messages.GetStatus()),
                "Get the state of the network and of this gateway",
                api.GatewayStatus,
            ),
            create_probe(
                "/metrics", self._get_metrics, "Get Prometheus metrics", str, "text/plain"
            ),
            create_probe(
                "/v1/log/head",
                partial(forward, messages.GetLogHead()),
                "Get the latest round and epoch, after catching up with the network",
                api.LogHead,
            ),
            create_probe(
                "/v1/log/policy",
                partial(forward, messages.GetPolicies()),
                "Get the latest policy and the policy in force",
                api.Policies,
            ),
            create_probe(
                "/v1/revocations",
                partial(forward, messages.GetRevocations()),
                "Get the revocations of TLS certificates",
                api.RevocationLists,
            ),
            create_probe(
                "/v1/operator/progress",
                partial(forward, messages.GetProgress()),
                "Get the round that every process of this gateway has applied",
                api.GatewayProgress,
            ),
            Route(
                "GET",
                "/v1/operator/tenants",
                self._get_tenants,
                "Get the encrypted tenants",
                is_public=True,
                memory_bytes=1024 * 1024,
                response_type=api.StoredTenants,
            ),
            Route(
                "GET",
                "/v1/usage",
                self._get_usage,
                "Get the tenant's usage by month, or with an auditor's key every tenant's",
                response_type=api.UsageReport,
            ),
            *(
                Route(
                    "GET",
                    f"/v1/log/{kind}",
                    partial(self._stream_page, kind),
                    f"Stream the consecutive records of the {kind}, one per line",
                    is_public=True,
                    memory_bytes=1024 * 1024,
                    response_type=record_type,
                    content_type=calls.NDJSON_TYPE,
                    parameters=_PAGE_PARAMETERS,
                    uses_api_key=kind == "rounds",
                )
                for kind, record_type in _LOG_RECORD_TYPES.items()
            ),
            Route(
                "POST",
                "/v1/operator/entries",
                self._submit_entry,
                "Apply an entry that the operator key has signed",
                is_public=True,
                body_type=OperatorEntry,
                max_body_size_bytes=1024 * 1024,
                response_type=api.AppliedEntry,
            ),
            Route(
                "POST",
                "/v1/operator/revocations",
                self._submit_revocations,
                "Apply revocations of TLS certificates that the operator's CA has signed",
                is_public=True,
                body_type=api.RevocationLists,
                max_body_size_bytes=1024 * 1024,
                response_type=api.StoredRevocations,
            ),
        ]

    async def _forward_operation(self, operation: messages.Operation, call: Call) -> web.Response:
        body = await self._backend.perform_operation(operation, call.tenant.tenant_id)
        return web.Response(body=body, content_type=calls.JSON_TYPE)

    async def _get_health(self, call: Call) -> web.Response:
        return calls.build_json_response({"status": "live"})

    async def _get_readiness(self, call: Call) -> web.Response:
        await self._backend.perform_operation(messages.CheckReadiness(), call.tenant.tenant_id)
        return calls.build_json_response({"status": "ready"})

    async def _get_metrics(self, call: Call) -> web.Response:
        body = await self._backend.perform_operation(messages.GetMetrics(), call.tenant.tenant_id)
        return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4"})

    async def _get_tenants(self, call: Call) -> web.StreamResponse:
        body = await self._backend.perform_operation(messages.GetTenants(), call.tenant.tenant_id)
        return await calls.send_body(call, body, {"Content-Type": calls.JSON_TYPE})

    async def _get_usage(self, call: Call) -> web.Response:
        tenant_id = None if call.is_auditor else call.tenant.tenant_id
        return await self._forward_operation(messages.GetUsage(tenant_id), call)

    async def _submit_entry(self, call: Call) -> web.Response:
        entry = calls.decode_body(_ENTRY_DECODER, call.body)
        return await self._forward_operation(messages.ApplyEntry(entry), call)

    async def _submit_revocations(self, call: Call) -> web.Response:
        pem = calls.decode_body(_REVOCATIONS_DECODER, call.body).pem
        return await self._forward_operation(messages.MergeRevocations(pem), call)

    async def _stream_page(self, kind: messages.LogKind, call: Call) -> web.StreamResponse:
        query, start, max_count = call.request.query, int(kind == "rounds"), api.MAX_LOG_PAGE_SIZE
        first = calls.parse_integer(query, "first", default=start, minimum=start, maximum=2**53 - 1)
        stop = first + calls.parse_integer(query, "count", default=max_count, maximum=max_count)
        if calls.parse_integer(query, "unredacted", default=0, maximum=1) and not call.is_auditor:
            raise ForbiddenError("unredacted rounds need an auditor's key")

        async def fetch_lines(number: int) -> bytes:
            if number >= stop:
                return b""
            operation = messages.ReadLog(kind, number, stop, not call.is_auditor)
            return await self._backend.perform_operation(operation, call.tenant.tenant_id)

        async def generate_chunks(lines: bytes) -> AsyncGenerator[bytes, None]:
            number = first
            while lines:
                number += lines.count(b"\n")
                yield lines
                lines = await fetch_lines(number)

        # The first chunk precedes the response's head, so that its error is the response.
        return await calls.stream_lines(call, generate_chunks(await fetch_lines(first)))
