"""The machines that a model needs at a rate. docs/sizing.md has the estimate's error."""

from typing import Final, NamedTuple

from venire.protocol.limits import MAX_BATCH_SIZE, SEGMENT_COUNT

GATEWAY_COUNT: Final = 3
SIGNER_COUNT: Final = 5
LOG_MEMBER_COUNT: Final = 3


class ModelCosts(NamedTuple):
    """Means per request, measured on this machine."""

    # All segments, for one request at a time and in large batches.
    single_cpu_s: float
    batched_cpu_s: float
    segment_macs: float
    text_size_bytes: float
    # Of one activation, as a gateway sends it.
    activation_size_bytes: float
    output_size_bytes: float
    # The output in a reply.
    json_size_bytes: float
    # One BLS signature, which stands for the speed of the CPU in all other work.
    signature_cpu_s: float
    # Whether a node runs the model on a thread.
    is_threaded: bool = False


class Workload(NamedTuple):
    node_count: int
    # The mean number of checkers that a quorum needs to be asked.
    checker_count: float
    requests_per_s: float
    retention_s: float

    @property
    def execution_count(self) -> float:
        return _TASK_FACTOR * (self.checker_count + 1)


class Traffic(NamedTuple):
    """Rates per second, or the CPU time in ms that one unit of each takes."""

    seconds: float
    nodes: float
    requests: float
    batches: float
    tasks: float
    sent_megabytes: float

    def compute_cores(self, costs_ms: "Traffic") -> float:
        return sum(rate * cost_ms for rate, cost_ms in zip(self, costs_ms, strict=True)) / 1000


class RoleSize(NamedTuple):
    """What one machine of a role uses."""

    name: str
    machine_count: int
    core_count: float
    uplink_bytes_per_s: float
    memory_bytes: float
    disk_bytes: float


class Sizing(NamedTuple):
    span: int
    batch_size: float
    volunteer_core_count: float
    roles: list[RoleSize]
    # The growth of a replica that no erasure removes.
    kept_bytes_per_s: float

    @property
    def operator_core_count(self) -> float:
        return sum(role.machine_count * role.core_count for role in self.roles)


# CPU ms of all machines of a role together, on a core that signs in _REFERENCE_SIGNATURE_S.
# journal/sizing.md has the runs to which they are fitted.
_REFERENCE_SIGNATURE_S: Final = 174e-6
_GATEWAY_COSTS_MS: Final = Traffic(
    seconds=255, nodes=0.05, requests=0.85, batches=48, tasks=0.125, sent_megabytes=4.5
)
_SIGNER_COSTS_MS: Final = Traffic(
    seconds=180, nodes=0.028, requests=0.1, batches=51, tasks=0.15, sent_megabytes=0
)
_LOG_COSTS_MS: Final = Traffic(
    seconds=210, nodes=0.036, requests=0.03, batches=15, tasks=0, sent_megabytes=0
)
# Without the model's arithmetic.
_NODE_COSTS_MS: Final = Traffic(
    seconds=0, nodes=0.12, requests=0, batches=0, tasks=0.72, sent_megabytes=2
)
# A node's execution, with its hashing and cold caches, over the engine's on a busy machine.
_NODE_FACTOR: Final = 1.25
# What a task costs more if it runs on a thread, with cold scratch memory.
_THREADED_TASK_COST_S: Final = 1.3e-3

# The scheduler's pacing, and the work at which it ends a batch: (6 + 4 span) segments in 2.5 s.
_PACED_BATCHES_PER_S: Final = 29
_BATCH_MACS: Final = 2500 * 150e6
# Hedged, repeated and unused tasks, relative to those that the quorums need.
_TASK_FACTOR: Final = 1.16
# A task without its inputs, a request's key and salt in it, and a reply without text and output.
_TASK_SIZE_BYTES: Final = 400
_KEYED_SALT_SIZE_BYTES: Final = 66
_REPLY_SIZE_BYTES: Final = 4500
# Sent per second.
_IDLE_BYTES_PER_NODE: Final = 20
# A replica's rows that erasure leaves, and what it stores beside a text and an output.
_KEPT_BYTES_PER_REQUEST: Final = 110
_KEPT_BYTES_PER_BATCH: Final = 600
_KEPT_BYTES_PER_COMMITTEE: Final = 300
_PAYLOAD_OVERHEAD_BYTES: Final = 70
_TEXT_COMPRESSION_RATIO: Final = 0.45
_GATEWAY_MEMORY_BYTES: Final = 150e6
_GATEWAY_MEMORY_BYTES_PER_NODE: Final = 65e3
# The shares of two rounds, to every other replica.
_SIGNER_BYTES_PER_BATCH: Final = 2 * 200 * (GATEWAY_COUNT + SIGNER_COUNT - 1)
_SIGNER_MEMORY_BYTES: Final = 60e6
_SIGNER_MEMORY_BYTES_PER_NODE: Final = 16e3
_LOG_MEMORY_BYTES: Final = 100e6
_LOG_DISK_BYTES: Final = 150e6


def estimate_traffic(costs: ModelCosts, workload: Workload, span: int) -> Traffic:
    request_rate, committee_count = workload.requests_per_s, SEGMENT_COUNT // span
    max_batch_size = _BATCH_MACS / (SEGMENT_COUNT + 4 * span) / costs.segment_macs
    batch_rate = max(
        min(request_rate, _PACED_BATCHES_PER_S),
        request_rate / min(max(max_batch_size, 1), MAX_BATCH_SIZE),
    )
    task_count = committee_count * workload.execution_count
    # The texts of a batch are compressed together.
    ratio = _TEXT_COMPRESSION_RATIO + (1 - _TEXT_COMPRESSION_RATIO) * batch_rate / request_rate
    input_size = ratio * costs.text_size_bytes + (committee_count - 1) * costs.activation_size_bytes
    sent_size = request_rate * (
        workload.execution_count * input_size + task_count * _KEYED_SALT_SIZE_BYTES
    )
    task_rate = batch_rate * task_count
    sent_size += task_rate * _TASK_SIZE_BYTES + workload.node_count * _IDLE_BYTES_PER_NODE
    return Traffic(1, workload.node_count, request_rate, batch_rate, task_rate, sent_size / 1e6)


def estimate_sizing(costs: ModelCosts, workload: Workload, span: int) -> Sizing:
    traffic = estimate_traffic(costs, workload, span)
    slowdown = costs.signature_cpu_s / _REFERENCE_SIGNATURE_S
    batch_size = traffic.requests / traffic.batches
    execution_s = costs.batched_cpu_s + (costs.single_cpu_s - costs.batched_cpu_s) / batch_size
    volunteer_core_count = traffic.requests * workload.execution_count * _NODE_FACTOR * execution_s
    volunteer_core_count += slowdown * traffic.compute_cores(_NODE_COSTS_MS)
    volunteer_core_count += slowdown * traffic.tasks * _THREADED_TASK_COST_S * costs.is_threaded

    committee_size = SEGMENT_COUNT // span * _KEPT_BYTES_PER_COMMITTEE
    kept_size = _KEPT_BYTES_PER_REQUEST + (_KEPT_BYTES_PER_BATCH + committee_size) / batch_size
    payload_size = _PAYLOAD_OVERHEAD_BYTES + costs.output_size_bytes
    payload_size += _TEXT_COMPRESSION_RATIO * costs.text_size_bytes
    logged_rate = traffic.requests * (kept_size + payload_size)
    disk_size = logged_rate * workload.retention_s
    reply_size = _REPLY_SIZE_BYTES + costs.text_size_bytes + costs.json_size_bytes
    gateway_rate = 1e6 * traffic.sent_megabytes + traffic.requests * reply_size + logged_rate
    # The leader sends each record to the other members, and any member to every replica.
    log_rate = logged_rate * (LOG_MEMBER_COUNT - 1 + GATEWAY_COUNT + SIGNER_COUNT)
    gateway_memory = _GATEWAY_MEMORY_BYTES + _GATEWAY_MEMORY_BYTES_PER_NODE * workload.node_count
    signer_memory = _SIGNER_MEMORY_BYTES + _SIGNER_MEMORY_BYTES_PER_NODE * workload.node_count

    def size_role(name: str, count: int, costs_ms: Traffic, *sizes: float) -> RoleSize:
        return RoleSize(name, count, slowdown * traffic.compute_cores(costs_ms) / count, *sizes)

    gateway_sizes = gateway_rate / GATEWAY_COUNT, gateway_memory, disk_size
    signer_sizes = _SIGNER_BYTES_PER_BATCH * traffic.batches, signer_memory, disk_size
    log_sizes = log_rate, _LOG_MEMORY_BYTES, _LOG_DISK_BYTES
    roles = [
        size_role("gateway", GATEWAY_COUNT, _GATEWAY_COSTS_MS, *gateway_sizes),
        size_role("signer", SIGNER_COUNT, _SIGNER_COSTS_MS, *signer_sizes),
        size_role("log", LOG_MEMBER_COUNT, _LOG_COSTS_MS, *log_sizes),
    ]
    return Sizing(span, batch_size, volunteer_core_count, roles, traffic.requests * kept_size)
