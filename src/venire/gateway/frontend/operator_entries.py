"""The route that appends entries signed by the operator."""

from typing import Final

import msgspec
from aiohttp import web

from venire.gateway.errors import UnavailableError
from venire.gateway.frontend.calls import Call, Route, build_json_response, decode_body
from venire.gateway.frontend.problems import HttpError
from venire.gateway.store.follower import Follower
from venire.ledger.validation import find_policy_error, list_signature_checks
from venire.protocol.authorization import verify_entry_signatures
from venire.protocol.entries import ChangePolicy, Revoke

_ENTRY_DECODER: Final[msgspec.json.Decoder[ChangePolicy | Revoke]] = msgspec.json.Decoder(
    ChangePolicy | Revoke
)


class AppliedEntry(msgspec.Struct):
    """The entry is part of the ledger as of `round`."""

    round: int


class OperatorRoutes:
    def __init__(self, follower: Follower) -> None:
        self._follower = follower
        self._ledger = follower.ledger

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "POST",
                "/v1/operator/entries",
                self._submit_entry,
                "Apply a policy change or a revocation that the operator key has signed",
                is_public=True,
                body_type=ChangePolicy | Revoke,
                max_body_size_bytes=256 * 1024,
                response_type=AppliedEntry,
            )
        ]

    async def _submit_entry(self, call: Call) -> web.Response:
        ledger = self._ledger
        async with call.cpu_budget.acquire_slice():
            entry = decode_body(_ENTRY_DECODER, call.body)
            if not verify_entry_signatures(entry, ledger.network_id, ledger.genesis.operator_key):
                raise HttpError(403, "the entry is not signed by this network's operator key")
        # Anyone can replay an entry from the public log, which must not cost an append.
        if not self._is_superseded(entry):
            await self._follower.wait_for_barrier()
            # A rejected policy stays out of the public log, or it could be replayed once valid.
            if list_signature_checks(ledger, entry) is not None:
                await self._follower.append_entry(entry)
                await self._follower.wait_for_barrier()
        if self._is_applied(entry):
            return build_json_response(AppliedEntry(self._follower.signed_header.round))
        if isinstance(entry, ChangePolicy) and (error := find_policy_error(ledger, entry.policy)):
            raise HttpError(409, error)
        raise UnavailableError("the log did not confirm the entry; submit it again")

    def _is_superseded(self, entry: ChangePolicy | Revoke) -> bool:
        if isinstance(entry, Revoke):
            return self._is_applied(entry)
        return entry.policy.sequence <= self._ledger.membership.get_latest_policy().sequence

    def _is_applied(self, entry: ChangePolicy | Revoke) -> bool:
        if isinstance(entry, Revoke):
            return self._ledger.tables.spent_invites.get(entry.invite_key) == b""
        return self._ledger.membership.get_latest_policy() == entry.policy
