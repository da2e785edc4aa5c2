"""Performs the operations that need the ledger, within a share of the loop."""

from typing import Final

import msgspec
from prometheus_client import CollectorRegistry, generate_latest

from venire.archive.erasure.eraser import Eraser
from venire.archive.follower import Follower
from venire.archive.operator_entries import apply_operator_entry, check_operator_signature
from venire.archive.reads.public_log import PublicLog, find_round
from venire.archive.usage import UsageMeter
from venire.cpu_budget import CpuBudget
from venire.feed import calls as messages
from venire.feed.errors import ConflictError, ForbiddenError, UnavailableError
from venire.feed.read_limits import ReadLimits
from venire.feed.tenant_directory import TenantDirectory
from venire.feed.upgrades import NO_VOIDS_DETAIL, OLD_RULES_DETAIL, has_old_rules, has_voids
from venire.protocol.api import NetworkStatus, RevocationLists, StoredRevocations
from venire.protocol.limits import SECURITY_BITS, SEGMENT_COUNT
from venire.replica.metrics import register_replica_metrics
from venire.transport.tls import TlsError

_YEARLY_RISK_BUDGET: Final = 1e-6
# Younger usage is published while the operator's entry waits.
_OVERDUE_USAGE_AGE_MS: Final = 20_000


class LedgerOperations:
    def __init__(
        self,
        follower: Follower,
        eraser: Eraser,
        usage: UsageMeter,
        tenant_directory: TenantDirectory,
    ) -> None:
        self._follower = follower
        self._eraser = eraser
        self._usage = usage
        self._tenant_directory = tenant_directory
        self._void_limits = ReadLimits(tenant_directory)
        self._registry = CollectorRegistry()
        register_replica_metrics(follower, self._registry, process_namespace="venire_archive")
        self._usage_budget = CpuBudget()
        self._public_log = PublicLog(follower)
        # Separate, so that anonymous callers cannot delay the epoch records that clients need.
        self._budgets = {is_authenticated: CpuBudget() for is_authenticated in (False, True)}

    async def perform_operation(
        self, operation: messages.StoreOperation, *, is_authenticated: bool
    ) -> bytes:
        value = await self._compute_value(operation, self._budgets[is_authenticated])
        return value if isinstance(value, bytes) else msgspec.json.encode(value) + b"\n"

    async def _compute_value(self, operation: messages.StoreOperation, budget: CpuBudget) -> object:
        cpu_slice = budget.acquire_slice(is_busy=bool(self._follower.ledger.requests.pending))
        match operation:
            case messages.GetNetworkStatus():
                async with cpu_slice:
                    return self._describe_network()
            case messages.GetLedgerMetrics():
                async with cpu_slice:
                    return generate_latest(self._registry)
            case messages.GetRevocations():
                async with cpu_slice:
                    return RevocationLists(self._follower.peers.revocations.encode_pem())
            case messages.MergeRevocations():
                async with cpu_slice:
                    return self._merge_revocations(operation.pem)
            case messages.GetUsage():
                self._follower.require_history()
                self._require_later_rules()
                await self._usage.wait_for_scan()
                async with self._usage_budget.acquire_slice(is_busy=True):
                    tenants = self._tenant_directory.tenants
                    return self._usage.build_report(
                        [item for item in tenants if operation.tenant_id in (None, item.tenant_id)]
                    )
            case messages.ListUsageWrites():
                self._follower.require_history()
                self._require_later_rules()
                async with cpu_slice:
                    return msgspec.msgpack.encode(self._usage.list_writes(operation.gateway))
            case messages.EraseRequest():
                return await self._erase_request(operation)
            case messages.GetLogHead():
                return await self._public_log.fetch_head()
            case messages.GetPolicies():
                async with cpu_slice:
                    return self._public_log.get_policies()
            case messages.ReadLog():
                async with cpu_slice as end_time_s:
                    return self._public_log.read_lines(operation, end_time_s=end_time_s)
            case messages.ApplyEntry():
                async with cpu_slice:
                    check_operator_signature(self._follower.ledger, operation.entry)
                return await apply_operator_entry(self._follower, self._usage, operation.entry)

    def _require_later_rules(self) -> None:
        if has_old_rules(self._follower.get_epoch().policy):
            # A gateway that is catching up may not have reached the upgrade yet.
            if not self._follower.is_current():
                raise UnavailableError("the gateway is catching up")
            raise ConflictError(OLD_RULES_DETAIL)

    async def _erase_request(self, operation: messages.EraseRequest) -> bytes:
        await self._follower.wait_for_barrier()
        self._require_later_rules()
        get_state = self._follower.ledger.requests.get_state
        if await self._follower.find_pruned_keys([operation.request_key]):
            return b"bound" if operation.keeps_bound_request else b""
        self._follower.require_history(get_state(operation.request_key))
        if get_state(operation.request_key) is None:
            if not has_voids(self._follower.signed_header):
                raise UnavailableError(NO_VOIDS_DETAIL)
            self._void_limits.take_token(operation.tenant_id)  # Each void enlarges the ledger.
            await self._eraser.void_key(operation.request_key)
        if operation.keeps_bound_request and get_state(operation.request_key) is not None:
            return b"bound"
        await self._eraser.erase_request(operation.request_key)
        return b""

    def _describe_network(self) -> NetworkStatus:
        follower = self._follower
        ledger, header = follower.ledger, follower.signed_header
        membership, counters = ledger.membership, ledger.counters
        statuses = {name: status for name, (_, status) in follower.peers.get_live_peers().items()}
        statuses[follower.name] = follower.get_status()
        versions = {name: status.rules_version for name, status in statuses.items()}
        versions |= {name: status.rules_version for name, status in follower.light_statuses.items()}
        capture_probability = counters.commit_count * SEGMENT_COUNT / 2**SECURITY_BITS
        pending_counts = ledger.requests.count_pending_by_model()
        return NetworkStatus(
            network_id=header.network_id,
            round=header.round,
            time_ms=header.time_ms,
            epoch=header.epoch,
            roster_size=header.roster_size,
            member_count=len(membership.members),
            dishonest_count=header.dishonest_count,
            quorum_size=(
                header.get_quorum_rule().compute_quorum_size(0) if membership.can_draw() else None
            ),
            eviction_count=counters.eviction_count,
            pending_count=pending_counts.total(),
            model_pending_counts={key.hex(): count for key, count in pending_counts.items()},
            complete_archives=follower.list_complete_archives(),
            prunable_round=self._find_prunable_round(),
            certified_count=counters.certified_count,
            refused_count=counters.refused_count,
            commit_count=counters.commit_count,
            risk_budget_share=capture_probability / _YEARLY_RISK_BUDGET,
            replica_rules_versions=versions,
            key_set_fill_percents={
                name: 100 * status.key_position // max(header.log_position, 1)
                for name, status in statuses.items()
                if not status.has_filled_keys
            },
        )

    def _find_prunable_round(self) -> int:
        ledger, header = self._follower.ledger, self._follower.signed_header
        positions = [ledger.requests.get_oldest_pending_position()]
        usage_position = self._usage.find_unpublished_position()
        if ledger.get_pruned_position() < usage_position <= header.log_position:
            time_ms = ledger.get_header(find_round(ledger, usage_position)).time_ms
            if time_ms + _OVERDUE_USAGE_AGE_MS < header.time_ms:
                positions.append(usage_position)
        position = min(filter(None, positions), default=None)
        return header.round if position is None else find_round(ledger, position) - 1

    def _merge_revocations(self, pem: str) -> StoredRevocations:
        revocations = self._follower.peers.revocations
        try:
            revocations.merge_pem(pem)
            revocations.synchronize_file()
        except TlsError as error:
            raise ForbiddenError(str(error)) from error
        except OSError as error:
            raise UnavailableError(f"cannot store the revocations: {error.strerror}") from error
        return StoredRevocations(self._follower.name)
