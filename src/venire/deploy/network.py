"""A running network, as its operator and its signers' owners see it through the gateways.

Gateways are not trusted for integrity. A policy is checked against the beacon before anything is
signed or deleted because of it.
"""

import asyncio
import time
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec

from venire.client.endpoint import Endpoint, create_session
from venire.client.errors import ConflictError, GatewayError, PrunedError, UnavailableError
from venire.client.failover import GatewayPool
from venire.client.hedging import HedgedCall
from venire.client.status import fetch_statuses
from venire.deploy.errors import DeploymentError
from venire.feed.lease import LEASE_WAIT_S
from venire.protocol.api import (
    AppliedEntry,
    GatewayProgress,
    GatewayStatus,
    LogHead,
    Policies,
    StoredTenants,
)
from venire.protocol.entries import ChangeTenants, OperatorEntry, PublicRound
from venire.protocol.errors import VerificationError
from venire.protocol.header import Header
from venire.protocol.inclusion import has_valid_entry, is_signed_round
from venire.protocol.policy import Genesis, Policy
from venire.runtime import run_together
from venire.transport.revocation import REVOCATIONS_PATH, RevocationSet
from venire.transport.tls import TlsError

Result = TypeVar("Result")

_CALL_TIMEOUT_S: Final = 30.0
_GATEWAY_TIMEOUT_S: Final = 5.0
_PROMPT_TIMEOUT_S: Final = 2.0
# Replicas sync beacon signatures to disk every 2 s.
_DURABILITY_DELAY_S: Final = 3.0
# Longer than the longest epoch that a policy allows.
_EPOCH_TIMEOUT_S: Final = 75.0
_POLL_INTERVAL_S: Final = 0.2
_ENTRIES_PATH: Final = "/v1/operator/entries"
_TENANTS_PATH: Final = "/v1/operator/tenants"
_PROGRESS_PATH: Final = "/v1/operator/progress"


class RemoteNetwork:
    def __init__(
        self, genesis: Genesis, gateway_urls: Sequence[str], ca_path: Path | None = None
    ) -> None:
        self.genesis = genesis
        self.network_id = genesis.compute_network_id()
        self._gateway_urls = gateway_urls
        self._ca_path = ca_path

    def fetch_policy(self) -> Policy:
        """Return the policy in force, after waiting for any change that is under way."""
        deadline_s = time.monotonic() + _EPOCH_TIMEOUT_S
        while time.monotonic() < deadline_s:
            results = self._collect_results(self._fetch_settled_policy)
            # One gateway can neither pass off an old policy nor feign a change that is under way.
            if 2 * len(policies := list(filter(None, results))) > len(results):
                return max(policies, key=lambda policy: policy.sequence)
            time.sleep(_POLL_INTERVAL_S)
        raise DeploymentError("the latest policy is not in force; check `venire status`")

    def fetch_durable_policy(self) -> Policy:
        """Return the policy in force, once its predecessor's signers cannot be needed again.

        After a power cut, the rounds whose signatures were not on disk are signed a second time.
        """
        while True:
            policy = self.fetch_policy()
            latest = self._call_gateways(self._fetch_latest_header)
            round_number = max(self.find_last_round_before(_DURABILITY_DELAY_S, latest), 1)
            header = self._call_gateways(partial(self._fetch_header, round_number=round_number))
            if header.policy_hash == policy.compute_hash():
                return policy
            time.sleep(_POLL_INTERVAL_S)

    def fetch_statuses(self) -> list[GatewayStatus]:
        """Return the status of each gateway that responds."""
        call = fetch_statuses(self._gateway_urls, ca_path=self._ca_path, checks_revocations=True)
        results = asyncio.run(call).values()
        statuses = [result for result in results if isinstance(result, GatewayStatus)]
        if not statuses:
            raise DeploymentError("; ".join(map(str, results)))
        return statuses

    def fetch_latest_header(self) -> Header:
        """Return the latest of the gateways' headers, each of which follows a barrier."""
        return max(self._collect_results(self._fetch_latest_header), key=lambda item: item.round)

    def has_version_1_requests(self) -> bool:
        """Return whether unpruned rounds of rules version 1 remain. Those name no tenant."""
        return self._fetch_rules_version(self.fetch_policy().pruned_round) == 1

    def _fetch_rules_version(self, round_number: int) -> int:
        if round_number == 0:
            return self.genesis.policy.rules_version

        async def fetch_version(endpoint: Endpoint) -> int:
            try:
                return (await self._fetch_header(endpoint, round_number)).rules_version
            except PrunedError:
                return 4  # Earlier versions delete no round.

        return self._call_gateways(fetch_version)

    def fetch_header(self, round_number: int) -> Header:
        return self._call_gateways(partial(self._fetch_header, round_number=round_number))

    def fetch_progress(self) -> list[GatewayProgress]:
        return self._collect_results(lambda item: item.fetch_value(_PROGRESS_PATH, GatewayProgress))

    def fetch_stored_tenants(self) -> list[StoredTenants]:
        """Return the reply of each gateway that holds a lease, and whose entry the log proves."""

        async def fetch_reply(endpoint: Endpoint) -> StoredTenants:
            stored = await endpoint.fetch_value(_TENANTS_PATH, StoredTenants)
            if stored.entry:
                await self._verify_inclusion(endpoint, stored.entry, stored.round)
            return stored

        return self._collect_results(fetch_reply)

    def fetch_tenants(self) -> ChangeTenants | None:
        """Return the latest change of the tenants, if there has been one."""
        entries = {item.round: item.entry for item in self.fetch_stored_tenants() if item.entry}
        return entries[max(entries)] if entries else None

    def submit_tenants(self, entry: ChangeTenants) -> int:
        """Return the signed round that holds `entry`. One proof outweighs every refusal."""

        async def submit_entry(endpoint: Endpoint) -> int:
            body = msgspec.json.encode(entry)
            applied = await endpoint.fetch_value(_ENTRIES_PATH, AppliedEntry, body)
            await self._verify_inclusion(endpoint, entry, applied.round)
            return applied.round

        return self._collect_results(submit_entry)[0]

    def wait_out_leases(self, round_number: int) -> None:
        """Return once no gateway serves from a state before the signed round `round_number`.

        That is early if every listed gateway confirms the round.
        """
        end_time_s = time.monotonic() + LEASE_WAIT_S
        listed_names = {spec.name for spec in self.fetch_policy().gateways}

        async def wait_for_confirmation(endpoint: Endpoint) -> str:
            while True:
                with suppress(GatewayError):
                    progress = await endpoint.fetch_value(_PROGRESS_PATH, GatewayProgress)
                    if progress.round >= round_number:
                        return progress.name
                await asyncio.sleep(_POLL_INTERVAL_S / 4)

        # One gateway could claim the name of another, whose own URL must then confirm too.
        names = self._call_each_gateway(wait_for_confirmation, timeout_s=LEASE_WAIT_S)
        if len(names) < len(self._gateway_urls) or not listed_names.issubset(names):
            time.sleep(max(end_time_s - time.monotonic(), 0))

    def find_last_round_before(self, age_s: float, latest: Header) -> int:
        """Return the last round that is at least `age_s` older than `latest`, or 0."""

        async def search_rounds(endpoint: Endpoint) -> int:
            low, high = 0, latest.round
            while low < high:
                middle = (low + high + 1) // 2
                try:
                    time_ms = (await self._fetch_header(endpoint, middle)).time_ms
                except PrunedError:
                    time_ms = 0
                if time_ms <= latest.time_ms - age_s * 1000:
                    low = middle
                else:
                    high = middle - 1
            return low

        return self._call_gateways(search_rounds)

    def submit_entry(self, entry: OperatorEntry) -> None:
        """Every gateway gets `entry`, so that one can neither discard nor veto it."""

        async def find_refusal(endpoint: Endpoint) -> GatewayError | None:
            try:
                await endpoint.fetch_value(_ENTRIES_PATH, dict, msgspec.json.encode(entry))
            except UnavailableError:
                raise
            except GatewayError as error:
                return error
            return None

        results = self._collect_results(find_refusal, timeout_s=_GATEWAY_TIMEOUT_S)
        if 2 * len(refusals := list(filter(None, results))) >= len(results):
            raise refusals[0]

    def is_applied_entry(self, entry: OperatorEntry) -> bool:
        """Return whether any gateway has the effect of `entry`, which the ledger must reject."""
        body = msgspec.json.encode(entry)
        try:
            self._collect_results(lambda item: item.fetch_value(_ENTRIES_PATH, dict, body))
        except ConflictError:
            return False
        return True

    def submit_revocations(self, crl_pem: str) -> set[str]:
        """Send CRLs to every gateway, and return the names of those that stored them."""
        path, body = "/v1/operator/revocations", msgspec.json.encode({"pem": crl_pem})
        return {reply["gateway"] for reply in self._fetch_objects(path, body) if "gateway" in reply}

    def fetch_revoked_serial_numbers(self, ca_path: Path) -> list[int]:
        """Return the union of what the gateways that respond know. At least one must."""
        revocations = RevocationSet(ca_path)
        for reply in self._collect_results(
            lambda item: item.fetch_value(REVOCATIONS_PATH, dict[str, str]),
            timeout_s=_GATEWAY_TIMEOUT_S,
        ):
            with suppress(TlsError):
                revocations.merge_pem(reply.get("pem", ""))
        return revocations.list_serial_numbers()

    def _fetch_objects(self, path: str, body: bytes | None = None) -> list[dict[str, str]]:
        return self._call_each_gateway(lambda item: item.fetch_value(path, dict[str, str], body))

    def _collect_results(
        self,
        call: Callable[[Endpoint], Coroutine[Any, Any, Result]],
        *,
        timeout_s: float = _PROMPT_TIMEOUT_S,
    ) -> list[Result]:
        """Return the results of the gateways that respond promptly, or else wait for any one."""
        results = self._call_each_gateway(call, timeout_s=timeout_s)
        return results or [self._call_gateways(call)]

    def _call_each_gateway(
        self,
        call: Callable[[Endpoint], Coroutine[Any, Any, Result]],
        *,
        timeout_s: float = _GATEWAY_TIMEOUT_S,
    ) -> list[Result]:
        """Return the result of each gateway that gives a valid one within `timeout_s`."""
        results: list[Result] = []

        async def call_gateway(endpoint: Endpoint) -> None:
            with suppress(GatewayError, VerificationError, TimeoutError):
                results.append(await asyncio.wait_for(call(endpoint), timeout_s))

        async def call_gateways() -> None:
            urls = self._gateway_urls
            async with create_session(ca_path=self._ca_path, gateway_urls=urls) as session:
                await run_together(*(call_gateway(Endpoint(session, url)) for url in urls))

        asyncio.run(call_gateways())
        return results

    def _call_gateways(self, call: Callable[[Endpoint], Coroutine[Any, Any, Result]]) -> Result:
        async def run_call() -> Result:
            urls = self._gateway_urls
            async with create_session(ca_path=self._ca_path, gateway_urls=urls) as session:
                pool = GatewayPool([Endpoint(session, url) for url in urls])
                try:
                    return await HedgedCall(pool, call).run(_CALL_TIMEOUT_S)
                finally:
                    await pool.close()

        return asyncio.run(run_call())

    async def _fetch_settled_policy(self, endpoint: Endpoint) -> Policy | None:
        header = await self._fetch_latest_header(endpoint)
        policies = await endpoint.fetch_value("/v1/log/policy", Policies)
        if policies.latest != policies.in_force:
            return None
        if policies.in_force.compute_hash() != header.policy_hash:
            # An epoch may have started between the two calls, so the gateway is asked again.
            raise UnavailableError(f"{endpoint.url} sent a policy that the beacon has not signed")
        return policies.in_force

    async def _fetch_latest_header(self, endpoint: Endpoint) -> Header:
        head = await endpoint.fetch_value("/v1/log/head", LogHead)
        if head.network_id != self.network_id:
            raise VerificationError(f"{endpoint.url} serves another network than the genesis file")
        if not head.is_current:
            raise UnavailableError(f"{endpoint.url} cannot reach the log or enough signers")
        return await self._fetch_header(endpoint, head.round)

    async def _verify_inclusion(
        self, endpoint: Endpoint, entry: ChangeTenants, round_number: int
    ) -> None:
        try:
            previous = await self._fetch_header(endpoint, round_number - 1)
        except PrunedError:  # The signed header after it authenticates this one.
            path = f"/v1/log/headers?first={round_number - 1}&count=1"
            previous = await endpoint.fetch_value(path, Header)
        signed = await self._fetch_round(endpoint, round_number)
        is_chained = signed.header.previous_hash == previous.compute_hash()
        if not (is_chained and has_valid_entry(signed, entry, previous=previous)):
            raise VerificationError(f"{endpoint.url} named round {round_number} for other tenants")

    async def _fetch_header(self, endpoint: Endpoint, round_number: int) -> Header:
        return (await self._fetch_round(endpoint, round_number)).header

    async def _fetch_round(self, endpoint: Endpoint, round_number: int) -> PublicRound:
        path = f"/v1/log/rounds?first={round_number}&count=1"
        signed = await endpoint.fetch_value(path, PublicRound)
        if not is_signed_round(signed, round_number, self.genesis):
            raise VerificationError(f"{endpoint.url} sent an invalid round {round_number}")
        return signed
