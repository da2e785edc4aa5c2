"""Wrong wall clocks and outages neither move log time ahead nor let it be used while stale."""

from itertools import pairwise, permutations

import pytest

from tests.gateway.test_retention import (
    bind_requests,
    create_tenants,
    read_erased_mask,
    store_tenants,
)
from tests.gateway.test_tenant_directory import start_network
from tests.simulation.loop import START_TIME_MS
from tests.simulation.sockets import read_message_type
from tests.simulation.storage import LOG_NAME
from venire.ledger.ledger import HEARTBEAT_INTERVAL_MS
from venire.log.settlements import SettlementWindow
from venire.protocol.entries import Commit, Settle, decode_record

DAY_S = 86_400


def measure_log_time_error_s(cluster):
    return (cluster.read_header().time_ms - START_TIME_MS) / 1000 - cluster.loop.now_s


def set_wall_clocks(machines, *, error_s):
    for machine in machines:
        machine.wall_clock_error_s = machine.process.wall_clock_error_s = error_s


def crash_machines(machines):
    for machine in machines:
        machine.process.crash()


def restart_machines(cluster, machines):
    crash_machines(machines)
    for machine in machines:
        cluster.start_machine(machine)


def test_corrected_clocks_do_not_confirm_a_wrong_one(cluster):
    signers = cluster.list_machines("signer")
    set_wall_clocks(signers, error_s=DAY_S)
    restart_machines(cluster, signers[:2])
    cluster.loop.run_for(3)
    set_wall_clocks(signers[:2] + signers[3:], error_s=0)
    restart_machines(cluster, signers[2:3])
    cluster.loop.run_for(3)
    assert -1 < measure_log_time_error_s(cluster) <= 0


@pytest.mark.parametrize("step_s", [0.4, 0.9, 4])
def test_errors_of_successive_starts_do_not_accumulate(cluster, step_s):
    for step_count in range(1, 4):
        for machine in cluster.list_machines("signer")[:3]:
            set_wall_clocks([machine], error_s=step_count * step_s)
            restart_machines(cluster, [machine])
            cluster.loop.run_for(1)
            set_wall_clocks([machine], error_s=0)
            cluster.loop.run_for(2)
            assert -1 < measure_log_time_error_s(cluster) <= 0


def test_readings_from_before_an_outage_confirm_no_slow_clock(cluster):
    signers, gateways = cluster.list_machines("signer"), cluster.list_machines("gateway")
    crash_machines(signers + gateways)
    cluster.loop.run_for(45)
    set_wall_clocks(signers[2:3], error_s=-1_800)
    set_wall_clocks(signers[3:4], error_s=DAY_S)  # It only lets the others sign.
    restart_machines(cluster, signers[:4] + gateways)
    cluster.loop.run_for(5)
    set_wall_clocks(signers[2:3], error_s=0)
    cluster.loop.run_for(3)
    assert -1 < measure_log_time_error_s(cluster) <= 0


@pytest.mark.parametrize("first_index", range(3))
def test_log_time_is_right_after_an_outage_that_stopped_the_signers_in_turn(cluster, first_index):
    signers = cluster.list_machines("signer")
    crash_machines(signers[:3])
    cluster.loop.run_for(10)
    crash_machines(signers[3:])
    cluster.loop.run_for(30)
    restart_machines(cluster, signers[first_index:] + signers[:first_index])
    cluster.loop.run_for(5)
    assert -1 < measure_log_time_error_s(cluster) <= 0


@pytest.mark.parametrize("gap_s", [3, 20])
def test_restarted_signer_adopts_no_log_time_that_flapping_signers_left_behind(cluster, gap_s):
    def list_log_links(*machines):
        return [link for item in machines for link in permutations((item.name, LOG_NAME))]

    restarted, first, second, *others = cluster.list_machines("signer")
    cluster.loop.block_links(list_log_links(first, second, *others))
    cluster.loop.run_for(30)
    restart_machines(cluster, [restarted])
    cluster.loop.run_for(2)
    for machine in (first, second):
        cluster.loop.unblock_links(list_log_links(machine))
        cluster.loop.run_for(2)
        cluster.loop.block_links(list_log_links(machine))
        cluster.loop.run_for(gap_s)
    cluster.loop.unblock_links(list_log_links(first, second))
    cluster.loop.run_for(5)
    assert -1 < measure_log_time_error_s(cluster) <= 0


def stop_log_time(cluster):
    """Leave all signers signing, and too few of them confirmed."""
    signers = cluster.list_machines("signer")
    for index, machine in enumerate(signers[:3], 1):
        set_wall_clocks([machine], error_s=index * DAY_S)
    restart_machines(cluster, signers[:3])


@pytest.mark.parametrize("has_restart", [False, True])
def test_gateway_binds_nothing_while_log_time_is_stale(cluster, clients, has_restart):
    gateways = cluster.list_machines("gateway")
    stop_log_time(cluster)
    for index in range(20):
        clients.start_operation(gateways[0], f"early-{index}", "text")
        cluster.loop.run_for(0.4)
    if has_restart:
        restart_machines(cluster, gateways)
    operations = []
    for index in range(20):
        cluster.loop.run_for(0.4)
        operations.append(clients.start_operation(gateways[0], f"late-{index}", "text"))
    clients.wait_for_results(operations)
    assert {operation.get_status() for operation in operations} == {"UnavailableError"}
    set_wall_clocks(cluster.list_machines("signer"), error_s=0)
    assert clients.wait_for_service(timeout_s=10)


def test_settlement_is_invalid_a_minute_after_its_commit(monkeypatch):
    """The simulated log gets the real member's check."""

    def delay_settlements(data):
        if isinstance(decode_record(data)[0], Settle):
            settlements.append(data)
        else:
            append_record(data)

    async def read_end_position():
        return cluster.log.get_end_position()

    async def append_settlement():
        append_record(window.invalidate_if_late(settlements[0]))

    with start_network() as (cluster, clients):
        settlements, append_record = [], cluster.log.append_record
        window, member = (
            SettlementWindow(read_end_position),
            cluster.create_process("member", "driver"),
        )
        member.start_task(window.run())
        cluster.loop.run_for(0.1)
        monkeypatch.setattr(cluster.log, "append_record", delay_settlements)
        clients.start_operation(cluster.machines["gateway-0"], "id", "text", deadline_ms=600_000)
        cluster.loop.run_until(lambda: settlements, timeout_s=5)
        assert member.context.run(window.invalidate_if_late, settlements[0]) == settlements[0]
        replicas = cluster.list_machines("gateway", "signer")
        crash_machines(replicas)
        cluster.loop.run_for(60)
        member.start_task(append_settlement())
        cluster.loop.run_for(0)
        position = cluster.log.get_end_position()
        monkeypatch.undo()
        restart_machines(cluster, replicas)
        cluster.loop.run_for(3)
        logged = cluster.read_tables("gateway-0").entries[position]
        assert isinstance(logged.entry, Settle) and not logged.is_valid


def test_honest_gateway_ignores_votes_that_arrive_a_minute_into_an_outage(
    cluster, clients, monkeypatch
):
    def delay_votes(source, destination, frame):
        if read_message_type(frame) != "Vote":
            return [(frame, 0.0)]
        vote_frames.append(frame)
        return [(frame, 60.0)]

    def record_entry(data):
        entry_types.add(type(decode_record(data)[0]))
        append_record(data)

    vote_frames, entry_types, append_record = [], set(), cluster.log.append_record
    monkeypatch.setattr(cluster.log, "append_record", record_entry)
    cluster.loop.frame_filters.append(delay_votes)
    clients.start_operation(cluster.machines["gateway-0"], "id", "text", deadline_ms=600_000)
    assert cluster.loop.run_until(lambda: vote_frames, timeout_s=5)
    crash_machines(cluster.list_machines("signer")[:3])
    cluster.loop.run_for(65)
    assert Commit in entry_types and Settle not in entry_types


def start_unanswerable_request(cluster, clients, *, deadline_ms):
    crash_machines(cluster.list_machines("node"))
    gateway = cluster.machines["gateway-0"]
    operation = clients.start_operation(gateway, "id", "text", deadline_ms=deadline_ms, wait_ms=0)
    clients.wait_for_results([operation])
    assert operation.get_status() == "pending"
    return operation


def measure_refusal_delay_s(cluster, clients, operation):
    read = clients.start_operation(cluster.machines["gateway-0"], "id", wait_ms=30_000)
    assert cluster.loop.run_until(read.has_outcome, timeout_s=30)
    assert read.get_status() == "refused"
    return read.end_s - operation.start_s


def test_gateway_that_has_seen_only_late_rounds_refuses_nothing_early(cluster, clients):
    def delay_peers(source, destination, frame):
        is_delayed = destination.name == "gateway-0" and read_message_type(frame) != "Poll"
        return [(frame, 0.9 * (is_delayed and source.name != LOG_NAME and is_overloaded))]

    is_overloaded = True
    cluster.loop.frame_filters.append(delay_peers)
    restart_machines(cluster, [cluster.machines["gateway-0"]])
    cluster.loop.run_for(15)
    operation = start_unanswerable_request(cluster, clients, deadline_ms=10_000)
    is_overloaded = False
    assert 9.5 < measure_refusal_delay_s(cluster, clients, operation) < 11


def make_log_time_lag(cluster, *, lag_s):
    signers = cluster.list_machines("signer")
    crash_machines(signers + cluster.list_machines("gateway"))
    cluster.loop.run_for(max(10, lag_s + 5))
    set_wall_clocks(signers[2:], error_s=-lag_s)
    restart_machines(cluster, signers + cluster.list_machines("gateway"))
    cluster.loop.run_for(5)
    assert measure_log_time_error_s(cluster) < -lag_s


def remove_log_time_lag(cluster):
    set_wall_clocks(cluster.list_machines("signer"), error_s=0)
    restart_machines(cluster, cluster.list_machines("signer"))


def test_corrected_lag_of_log_time_refuses_nothing_early(cluster, clients):
    make_log_time_lag(cluster, lag_s=4.5)
    operation = start_unanswerable_request(cluster, clients, deadline_ms=10_000)
    remove_log_time_lag(cluster)
    cluster.loop.run_for(4)
    assert 9.5 < measure_refusal_delay_s(cluster, clients, operation) < 11


@pytest.mark.parametrize("error_s", [-DAY_S, -3, 7, DAY_S])
def test_wrong_clock_of_a_gateway_moves_no_deadline(cluster, clients, error_s):
    set_wall_clocks([cluster.machines["gateway-0"]], error_s=error_s)
    operation = start_unanswerable_request(cluster, clients, deadline_ms=3_000)
    assert 2.5 < measure_refusal_delay_s(cluster, clients, operation) < 4


def test_corrected_lag_of_log_time_erases_nothing_early(cluster):
    make_log_time_lag(cluster, lag_s=4.5)
    tenants = create_tenants([60_000])
    store_tenants(cluster, tenants)
    position = bind_requests(cluster, tenants)
    cluster.loop.run_for(1)
    remove_log_time_lag(cluster)
    cluster.loop.run_for(58.9)
    assert not read_erased_mask(cluster, position)
    assert cluster.loop.run_until(lambda: read_erased_mask(cluster, position), timeout_s=9)


@pytest.mark.parametrize(("lag_s", "retention_s"), [(4.5, 10), (30, 10), (30, 60)])
def test_gateway_that_saw_a_request_erases_it_at_its_age_after_any_lag(cluster, lag_s, retention_s):
    make_log_time_lag(cluster, lag_s=lag_s)
    cluster.loop.run_for(retention_s)
    tenants = create_tenants([1000 * retention_s])
    store_tenants(cluster, tenants)
    position = bind_requests(cluster, tenants)
    cluster.loop.run_for(1)
    remove_log_time_lag(cluster)
    cluster.loop.run_for(retention_s - 1.1)
    assert not read_erased_mask(cluster, position)
    assert cluster.loop.run_until(lambda: read_erased_mask(cluster, position), timeout_s=5)


def measure_erasure_age_s(cluster, *, lag_s, stall_s):
    """Bind a request `stall_s` after a lagging log time has stopped, and restart all replicas."""
    make_log_time_lag(cluster, lag_s=lag_s)
    tenants = create_tenants([20_000])
    store_tenants(cluster, tenants)
    cluster.loop.run_for(1)
    stop_log_time(cluster)
    cluster.loop.run_for(stall_s)
    position, start_s = bind_requests(cluster, tenants), cluster.loop.now_s
    cluster.loop.run_for(1)
    remove_log_time_lag(cluster)
    restart_machines(cluster, cluster.list_machines("gateway"))
    cluster.loop.run_for(1)
    if not cluster.loop.run_until(lambda: read_erased_mask(cluster, position), timeout_s=30):
        pytest.fail("the request was not erased")
    return cluster.loop.now_s - start_s


def test_restarted_gateway_erases_nothing_early_after_a_slow_clock_and_a_stall(cluster):
    assert measure_erasure_age_s(cluster, lag_s=4.5, stall_s=4.5) >= 20


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="three slow clocks, once set, look like an outage"
)
def test_restarted_gateway_erases_nothing_early_after_three_slow_clocks(cluster):
    assert measure_erasure_age_s(cluster, lag_s=30, stall_s=1) >= 20


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="three slow clocks look like a gateway's fast one"
)
def test_three_slow_clocks_refuse_nothing_early(cluster, clients):
    make_log_time_lag(cluster, lag_s=30)
    operation = start_unanswerable_request(cluster, clients, deadline_ms=20_000)
    remove_log_time_lag(cluster)
    cluster.loop.run_for(4)
    assert measure_refusal_delay_s(cluster, clients, operation) > 19.5


def test_idle_signers_read_their_clocks_together_and_each_reading_cuts_a_round(cluster):
    cluster.loop.run_for(2)
    first_round = cluster.read_header().round
    cluster.loop.run_for(2)
    rows = cluster.read_tables("gateway-0").rounds.scan_from(first_round)
    times_ms = sorted({row.header.time_ms for _, row in rows})
    assert len(times_ms) > 4
    assert {later - earlier for earlier, later in pairwise(times_ms)} == {HEARTBEAT_INTERVAL_MS}
