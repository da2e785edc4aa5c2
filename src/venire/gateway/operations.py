"""Serves the frontends' calls other than submissions and reads, within a share of the loop."""

import msgspec
from prometheus_client import CollectorRegistry, generate_latest

from venire.errors import VenireError
from venire.gateway import messages
from venire.gateway.budgets import CpuBudget
from venire.gateway.eraser import Eraser
from venire.gateway.errors import ForbiddenError, UnavailableError
from venire.gateway.health import Health
from venire.gateway.metrics import StatusCollector
from venire.gateway.status import StatusReporter
from venire.gateway.store.follower import Follower
from venire.gateway.store.operator_entries import apply_operator_entry, check_operator_signature
from venire.gateway.store.public_log import PublicLog
from venire.gateway.usage import UsageMeter
from venire.protocol.api import RevocationLists, StoredRevocations
from venire.replica.metrics import register_replica_metrics
from venire.runtime import BackgroundTasks
from venire.transport.tls import TlsError


class OperationService:
    def __init__(
        self,
        follower: Follower,
        health: Health,
        reporter: StatusReporter,
        usage: UsageMeter,
        eraser: Eraser,
        tasks: BackgroundTasks,
    ) -> None:
        self._follower = follower
        self._health = health
        self._reporter = reporter
        self._usage = usage
        self._eraser = eraser
        self._tasks = tasks
        self._public_log = PublicLog(follower)
        self._registry = CollectorRegistry()
        self._registry.register(StatusCollector(reporter.build_status))
        register_replica_metrics(follower, self._registry)
        # Separate, so that anonymous callers cannot delay the epoch records that clients need.
        self._budgets = {is_authenticated: CpuBudget() for is_authenticated in (False, True)}

    def handle_call(self, caller: messages.Caller, call: messages.Perform) -> None:
        self._tasks.start(self._answer_call(caller, call))

    async def _answer_call(self, caller: messages.Caller, call: messages.Perform) -> None:
        try:
            value = await self._perform_operation(
                call.operation, self._budgets[call.is_authenticated]
            )
        except VenireError as error:
            caller.send_result(messages.Failure.from_error(call.call_id, error))
        else:
            body = value if isinstance(value, bytes) else msgspec.json.encode(value) + b"\n"
            caller.send_result(messages.Document(call.call_id, body))

    async def _perform_operation(self, operation: messages.Operation, budget: CpuBudget) -> object:
        cpu_slice = budget.acquire_slice(is_busy=bool(self._follower.ledger.requests.pending))
        match operation:
            case messages.CheckReadiness():
                self._check_readiness(operation.model_ids)
                return b""
            case messages.GetStatus():
                async with cpu_slice:
                    return self._reporter.build_status()
            case messages.GetMetrics():
                async with cpu_slice:
                    return generate_latest(self._registry)
            case messages.GetUsage():
                async with cpu_slice:
                    return self._usage.build_report(operation.tenant_id)
            case messages.GetRevocations():
                async with cpu_slice:
                    return RevocationLists(self._follower.peers.revocations.encode_pem())
            case messages.MergeRevocations():
                async with cpu_slice:
                    return self._merge_revocations(operation.pem)
            case messages.EraseRequest():
                await self._follower.wait_for_barrier()
                await self._eraser.erase_request(operation.request_key)
                return b""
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
                return await apply_operator_entry(self._follower, operation.entry)

    def _check_readiness(self, model_ids: tuple[bytes, ...]) -> None:
        health = self._health
        for error in [*map(health.find_model_error, model_ids)] or [health.find_admission_error()]:
            if error:
                raise UnavailableError(error)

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
