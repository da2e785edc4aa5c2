"""The pools, loads and faults that the benchmark can run, by name."""

import math
from dataclasses import dataclass, replace

from tests.support.fakes import FAKE_MANIFEST
from venire.protocol.manifest import ModelManifest, ModelProfile

CLAUSE_SIZE_BYTES = 400
_TOKEN_COUNT = 96
_REFERENCE_MACS_PER_MS = 150e6


@dataclass(frozen=True)
class Model:
    manifest: ModelManifest
    segment_ms: float  # Per clause, at speed 1. The manifest may state another cost.
    span: int = 1


def _create_model(name, segment_ms, span):
    profile = ModelProfile(
        output_kind="softmax",
        output_count=len(FAKE_MANIFEST.labels),
        min_confidence_percent=50,
        max_token_count=_TOKEN_COUNT,
        activation_bytes_per_token=16,
        segment_macs_per_token=round(segment_ms * _REFERENCE_MACS_PER_MS / _TOKEN_COUNT),
        segment_macs_per_token_pair=0,
        weights_size_bytes=0,
        memory_size_bytes=0,
    )
    manifest = ModelManifest(1, name, bytes(32), FAKE_MANIFEST.labels, profile)
    return Model(manifest, segment_ms, span)


MODELS = {
    "shipped": Model(FAKE_MANIFEST, 0.034),
    # The shipped model under `venire bench --segment-ms 16`.
    "emulated": Model(FAKE_MANIFEST, 16.0),
    "heavy": _create_model("heavy", 16.0, 1),
    "minilm": _create_model("minilm", 0.9, 6),
    "bert": _create_model("bert", 6.0, 6),
}


@dataclass(frozen=True)
class Load:
    """Times are seconds of the timed part, which the warm-up precedes."""

    label: str
    rate: float = 0  # Poisson arrivals per minute.
    tenant: str = ""  # By default the label.
    tenant_count: int = 1  # They share the load by Zipf's law.
    model: str = "shipped"
    text_size: int = CLAUSE_SIZE_BYTES
    timeout_ms: int = 10_000
    is_bulk: bool = False
    start_s: float = -math.inf
    end_s: float = math.inf
    concurrency: int = 0  # Of a closed loop.
    burst_size: int = 0  # Requests to the first gateway, every 5 s.
    retry_timeout_ms: float = 0  # For this long, a rejected request is sent again.


@dataclass(frozen=True)
class Case:
    loads: tuple[Load, ...]
    node_count: int = 4_000
    gateway_count: int = 3
    machine_count: int = 1  # 0 gives each node a machine.
    core_count: int = 31  # Per machine.
    has_shared_operator: bool = True  # Whether the operator's processes use the first machine.
    gateway_machine_count: int = 0  # With 0, the gateways' processes never wait for a core.
    stolen_share: float = 0.0  # The mean share of a machine's time that its host takes.
    speed_sigma: float = 0.0  # Of the machines' log-normal speeds.
    slowdown: float = 1.0
    strategy: str = "withhold"  # Of the dishonest fifth.
    turn_s: float = 0.0  # When that fifth turns, in seconds of the timed part.
    paused_share: float = 0.05
    is_wide_area: bool = False
    round_trip_ms: float = 0.05  # Unless `is_wide_area`.
    uplink_mbit_s: float = 1e6
    log_slowdown: float = 1.0
    log_delay_ms: float = 0.0  # The most that a slow leader adds to an append.
    commit_ms: float = 3.0  # For which a batch occupies the operator's most loaded resource.
    fault_start_s: float = 2.0  # Of the stall and the first crash.
    stall_s: float = 0.0  # The log signs nothing for this long.
    crash_period_s: float = 0.0  # A third of the nodes are killed for half of each period.
    exit_ms: float = 0.0  # The CPU time after which a killed node's connections close.
    flood_share: float = 0.0  # Of each node's time, which a hostile gateway asks for.
    warm_up_s: float = 4.0
    duration_s: float = 20.0
    seed: int = 0


_PEAK = Case((Load("interactive", 30_000),))
_QUIET = Load("quiet", 6_000)
_BACKLOG = Load("backlog", timeout_ms=600_000, is_bulk=True, concurrency=12_000, start_s=-2)
_VOLUNTEERS = Case(
    (Load("interactive", 30_000, model="emulated"),),
    machine_count=0,
    has_shared_operator=False,
    speed_sigma=0.5,
    # On one machine, as under `venire bench`, a batch takes 400 ms of 31 cores.
    commit_ms=13,
    warm_up_s=8,
)
_MACHINES = Case(
    (Load("interactive", 15_000, model="minilm"),),
    gateway_count=10,
    machine_count=25,
    core_count=8,
    has_shared_operator=False,
    speed_sigma=0.15,
)
# The layout of journal/time-table.md on 36 machines. The load starts at its full rate.
_CLUSTER = Case(
    (Load("interactive", 620_000, start_s=0),),
    gateway_count=12,
    machine_count=22,
    gateway_machine_count=6,
    core_count=8,
    has_shared_operator=False,
    stolen_share=0.13,
    speed_sigma=0.1,
    slowdown=0.7,
    round_trip_ms=1.0,
    log_slowdown=3.2,
    warm_up_s=1,
    duration_s=15,
)
# The pool of the fault scenarios `noisy-tenant` and `light-overload`.
_TWO_CORES = Case(
    (),
    node_count=150,
    core_count=2,
    has_shared_operator=False,
    slowdown=1.7,
    strategy="none",
    paused_share=0,
    duration_s=35,
)
# The pool of a deal: each node has a core, and is a member of every committee.
_SMALL_POOL = Case(
    (),
    node_count=20,
    machine_count=0,
    has_shared_operator=False,
    strategy="none",
    paused_share=0,
)
_OTHERS = Load("others", 750, tenant_count=2)
_NOISY = Load("noisy", 90_000, start_s=0, end_s=20)


def _set_loads(case, *loads, **fields):
    return replace(case, loads=loads, **fields)


def _offer_rate(case, rate, **fields):
    return _set_loads(case, replace(case.loads[0], rate=rate, **fields))


CASES = {
    "emulated": _VOLUNTEERS,
    "emulated-38000": _offer_rate(_VOLUNTEERS, 38_000),
    "emulated-overload": _offer_rate(_VOLUNTEERS, 100_000),
    "emulated-10-gateways": replace(_VOLUNTEERS, gateway_count=10),
    "emulated-flood": replace(_offer_rate(_VOLUNTEERS, 15_000), flood_share=2),
    "heavy": _offer_rate(_VOLUNTEERS, 30_000, model="heavy"),
    "heavy-and-short": _set_loads(
        _VOLUNTEERS, Load("heavy", 60_000, model="heavy"), _QUIET, duration_s=15
    ),
    # The spread is fitted to a run on 18 machines whose hosts took much of their time.
    "minilm-turn": replace(_MACHINES, machine_count=18, speed_sigma=0.5),
    "minilm-30000": _offer_rate(_MACHINES, 30_000),
    # Fitted to a run on 256 cores, in which a segment took 0.9 to 1.7 ms.
    "minilm-unequal": replace(
        _offer_rate(_MACHINES, 30_000),
        gateway_count=3,
        machine_count=27,
        slowdown=1.25,
        speed_sigma=0.2,
        stolen_share=0.12,
        warm_up_s=8,
    ),
    "bert": _offer_rate(_MACHINES, 7_000, model="bert"),
    "peak": _PEAK,
    "peak-10-gateways": replace(_PEAK, gateway_count=10),
    "tenants": _offer_rate(_PEAK, 100_000, tenant_count=1_000),
    "sustained": _offer_rate(_PEAK, 100_000),
    "step": _offer_rate(_PEAK, 118_000, start_s=0),
    "overload": _offer_rate(_PEAK, 1_200_000, start_s=0),
    "many-machines": replace(_offer_rate(_MACHINES, 450_000, model="shipped"), duration_s=8),
    "cluster": _CLUSTER,
    # The nodes' machines are the limit, and their speeds differ by a factor of 2.
    "cluster-unequal": replace(
        _offer_rate(_CLUSTER, 500_000, start_s=-math.inf),
        slowdown=1.15,
        speed_sigma=0.15,
        duration_s=25,
    ),
    "bursts": _set_loads(
        _PEAK, _QUIET, Load("bursts", tenant="quiet", burst_size=2_000, start_s=0)
    ),
    "other-bursts": _set_loads(_PEAK, _QUIET, Load("bursts", burst_size=2_000, start_s=0)),
    "backlog": _set_loads(_PEAK, _BACKLOG),
    "backlog-beside-interactive": _set_loads(_PEAK, _BACKLOG, _QUIET),
    "small-pool-backlog": _set_loads(_SMALL_POOL, _BACKLOG),
    "small-pool-beside-interactive": _set_loads(_SMALL_POOL, _BACKLOG, _QUIET),
    "long-texts": _set_loads(_PEAK, Load("long", 60_000, text_size=65_536, start_s=0), _QUIET),
    "stall": _set_loads(
        _PEAK,
        Load("large", 30_000, retry_timeout_ms=20_000),
        Load("small", 300),
        log_delay_ms=150,
        stall_s=8,
        duration_s=45,
    ),
    "crashes": replace(_PEAK, crash_period_s=8, duration_s=40),
    # The batches that a failover of the log holds back all draw at once.
    "mass-failure": replace(
        _PEAK, crash_period_s=20, stall_s=1.5, slowdown=1.5, warm_up_s=2, duration_s=12
    ),
    # Fitted to real processes, of which two gateways survive: journal/recovery.md.
    "late-crash": replace(
        _PEAK,
        gateway_count=2,
        strategy="mixed",
        fault_start_s=6,
        crash_period_s=30,
        exit_ms=15,
        stall_s=1.1,
        slowdown=1.5,
        warm_up_s=1,
        duration_s=15,
    ),
    "wide-area": replace(_offer_rate(_PEAK, 3_000), is_wide_area=True, uplink_mbit_s=400),
    "wide-area-peak": replace(_PEAK, is_wide_area=True),
    "noisy-tenant": _set_loads(_TWO_CORES, _OTHERS, replace(_NOISY, timeout_ms=2_000)),
    "noisy-texts": _set_loads(_TWO_CORES, _OTHERS, replace(_NOISY, rate=6_000, text_size=65_536)),
    "light-overload": _set_loads(_TWO_CORES, _OTHERS, _NOISY, gateway_count=12),
}
