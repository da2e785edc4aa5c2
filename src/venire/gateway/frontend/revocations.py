"""The route at which the operator submits revocations of TLS certificates."""

from typing import Final

import msgspec
from aiohttp import web

from venire.gateway.frontend.calls import Call, Route, build_json_response, decode_body
from venire.gateway.frontend.problems import HttpError
from venire.transport.revocation import RevocationSet
from venire.transport.tls import TlsError


class RevocationLists(msgspec.Struct, forbid_unknown_fields=True):
    """X.509 CRLs of one certificate each."""

    pem: str


class StoredRevocations(msgspec.Struct):
    """`gateway` has stored the revocations durably, and forwards them to every log member."""

    gateway: str


_DECODER: Final = msgspec.json.Decoder(RevocationLists)


def create_revocation_route(gateway_name: str, revocations: RevocationSet) -> Route:
    async def submit_revocations(call: Call) -> web.Response:
        async with call.cpu_budget.acquire_slice():
            try:
                revocations.merge_pem(decode_body(_DECODER, call.body).pem)
            except TlsError as error:
                raise HttpError(403, str(error)) from error
            revocations.synchronize_file()
        return build_json_response(StoredRevocations(gateway_name))

    return Route(
        "POST",
        "/v1/operator/revocations",
        submit_revocations,
        "Apply revocations of TLS certificates that the operator's CA has signed",
        is_public=True,
        body_type=RevocationLists,
        max_body_size_bytes=1024 * 1024,
        response_type=StoredRevocations,
    )
