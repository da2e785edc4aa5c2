"""Reads and erases a request by its ID, which a proxy may change if it is in the path.

A proxy keeps the query. Gateways up to 0.3.0 ignore that, and answer 400 to a path without an ID.
"""

from urllib.parse import quote

from venire.client.endpoint import Endpoint
from venire.client.errors import GatewayError, UnavailableError
from venire.protocol.certificate import Reply


async def fetch_reply(endpoint: Endpoint, request_id: str, *, wait_ms: int) -> Reply:
    """The caller checks that the reply is for `request_id`."""
    if not _is_stable(request_id):
        try:
            path = _format_path("", request_id)
            return await endpoint.fetch_value(f"{path}&wait_ms={wait_ms}", Reply)
        except GatewayError as error:
            if error.status != 400:
                raise
    path = _format_path(request_id, request_id)
    return await endpoint.fetch_value(f"{path}&wait_ms={wait_ms}", Reply)


async def delete_request(endpoint: Endpoint, *, request_id: str) -> None:
    path = _format_path(request_id, request_id)
    if not _is_stable(request_id):
        try:
            await endpoint.delete_resource(_format_path("", request_id))
            return
        except GatewayError as error:
            if error.status != 400:
                raise
        await _require_unchanged_path(endpoint, path, request_id)
    await endpoint.delete_resource(path)


async def _require_unchanged_path(endpoint: Endpoint, path: str, request_id: str) -> None:
    """Only a reply names the ID that has arrived. Another gateway may accept the query."""
    try:
        reply = await endpoint.fetch_value(path, Reply)
    except GatewayError as error:
        cause = str(error)
    else:
        if reply.request_id == request_id:
            return
        cause = f"it reads the path as {reply.request_id!r}"
    raise UnavailableError(
        f"{endpoint.url} needs an upgrade to erase {request_id!r} safely: {cause}"
    )


def _is_stable(request_id: str) -> bool:
    """A proxy would merge or resolve these segments."""
    return {"", ".", ".."}.isdisjoint(request_id.split("/"))


def _format_path(path_id: str, request_id: str) -> str:
    return f"/v1/requests/{quote(path_id, safe='')}?request_id={quote(request_id, safe='')}"
