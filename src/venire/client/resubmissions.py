"""Finds the IDs under which resubmissions have stored copies of a request's text."""

from collections.abc import AsyncIterator, Awaitable, Callable

from venire.client.bulk import derive_request_id, find_refused_id
from venire.protocol.certificate import Reply


async def iterate_copy_ids(
    request_id: str, find_reply: Callable[[str], Awaitable[Reply | None]]
) -> AsyncIterator[str]:
    """Yield the later IDs and then the earlier ones, the nearest first.

    Two requests are linked only if the first is refused, and the second has the same text under the
    derived ID: `infer_many` returns the second as the outcome of the first. `find_reply` returns
    None for an unbound or erased ID, which proves no link.
    """
    if (named := await find_reply(request_id)) is None:
        return
    reply: Reply | None = named
    while reply and reply.status == "refused":
        reply = await find_reply(derive_request_id(reply.request_id))
        if reply is None or reply.text != named.text:
            break
        yield reply.request_id
    while request_id := find_refused_id(request_id):
        reply = await find_reply(request_id)
        if reply is None or (reply.status, reply.text) != ("refused", named.text):
            break
        yield request_id
