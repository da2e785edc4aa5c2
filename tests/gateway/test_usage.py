"""Usage equals the bindings in the log, in the simulator. gateway-2 is a light gateway."""

import json
from itertools import permutations

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from tests.gateway.erasures import delete_requests, hold_submission, start_deletion
from tests.gateway.test_admission import block_tasks, count_statuses, start_call
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import (
    append_entry,
    change_policy,
    start_network,
    store_tenant,
)
from tests.simulation.clients import TENANT, Clients
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.storage import LOG_NAME, DiskStore
from tests.support.entries import build_pruning_fields
from venire.archive.usage import UsageMeter, compute_shard
from venire.archive.usage_counter import UnpublishedUsage
from venire.feed.calls import ApplyEntry, GetUsage
from venire.feed.errors import PrunedError, UnavailableError
from venire.feed.records import RetiredUsageRecord, SharedRecords, UsageRecord, derive_usage_key
from venire.protocol.entries import PutRecord
from venire.tenancy.keyring import Keyring


@pytest.fixture
def network(request):
    with start_network(getattr(request, "param", 4)) as (cluster, clients):
        store_tenant(cluster)
        yield cluster, clients


with_both_rules = pytest.mark.parametrize("network", [3, 4], indirect=True)


def read_usage(cluster, name):
    async def build_report():
        return cluster.archives[process]._usage.build_report([TENANT])

    process = cluster.machines[name].process
    task = process.start_task(build_report())
    assert cluster.loop.run_until(task.done, timeout_s=1)
    return task.result().usage


def read_request_count(cluster):
    cluster.loop.run_for(11)
    return sum(row.request_count for row in read_usage(cluster, "gateway-1"))


@with_both_rules
def test_id_that_every_gateway_receives_counts_once(network):
    cluster, clients = network
    first_count = read_request_count(cluster)
    for index in range(5):
        for machine in cluster.list_machines("gateway"):
            clients.start_operation(machine, str(index), "text")
        assert clients.wait_for_calls(timeout_s=10)
    assert read_request_count(cluster) == first_count + 5


@pytest.mark.parametrize("name", ["gateway-0", "gateway-2"])
@pytest.mark.parametrize("is_retried", [False, True])
def test_request_whose_append_is_not_confirmed_counts_once(network, name, is_retried):
    cluster, clients = network
    first_count = read_request_count(cluster)
    machine, options = cluster.machines[name], {"wait_ms": 0, "deadline_ms": 20_000}
    record = hold_submission(network, "id", gateway=name, deadline_ms=20_000)
    cluster.loop.run_for(2)
    block_tasks(cluster)
    cluster.log.append_record(record)
    cluster.loop.run_for(0.2)
    if is_retried:
        assert call_gateway(clients, machine, "id", "text", **options).reply
    assert read_request_count(cluster) == first_count + 1


@with_both_rules
def test_request_whose_round_is_skipped_counts(network, monkeypatch):
    cluster, clients = network
    first_count = read_request_count(cluster)
    with monkeypatch.context() as patch:
        patch.setattr(UsageMeter, "handle_round", lambda *_: None)
        assert call_gateway(clients, cluster.machines["gateway-0"], "id", "text").has_outcome()
    assert read_request_count(cluster) == first_count + 1


@with_both_rules
def test_crash_loses_no_count(network):
    cluster, clients = network
    first_count, machine = read_request_count(cluster), cluster.machines["gateway-0"]
    call_gateway(clients, machine, "id", "text")
    machine.process.crash()
    cluster.loop.run_for(0.1)
    cluster.start_machine(machine)
    cluster.loop.run_for(10)
    assert read_request_count(cluster) == first_count + 1


@pytest.mark.parametrize("name", ["gateway-0", "gateway-2"])
@pytest.mark.parametrize("is_bulk", [False, True])
def test_id_that_a_tensor_call_repeats_is_answered_and_counts_once(network, name, is_bulk):
    cluster, _ = network
    first_count = read_request_count(cluster)
    call = start_call(cluster, [0, 0, 1], gateway=name, deadline_ms=60_000, is_bulk=is_bulk)
    assert count_statuses(cluster, call) == {"certified": 3}
    assert read_request_count(cluster) == first_count + 2


def test_retry_at_a_restarted_light_gateway_counts_once(network):
    cluster, clients = network
    first_count, machine = read_request_count(cluster), cluster.machines["gateway-2"]
    options = {"wait_ms": 0, "deadline_ms": 120_000}
    block_tasks(cluster)
    call_gateway(clients, machine, "id", "text", **options)
    cluster.loop.run_for(11)
    machine.process.crash()
    cluster.loop.run_for(0.1)
    cluster.start_machine(machine)
    cluster.loop.run_for(3)
    call_gateway(clients, machine, "id", "text", **options)
    assert read_request_count(cluster) == first_count + 1


def read_totals(cluster, name):
    [row] = read_usage(cluster, name)
    return row.request_count, row.text_size_bytes


def erase_request(cluster, request_id):
    assert delete_requests(cluster, [request_id]) == {None: 1}


@pytest.mark.parametrize("name", ["gateway-0", "gateway-2"])
def test_erased_request_of_a_crashed_gateway_counts_before_and_after_its_restart(network, name):
    cluster, clients = network
    machine = cluster.machines[name]
    cluster.loop.run_for(11)
    first_count, first_size_bytes = read_totals(cluster, "gateway-1")
    expected = first_count + 1, first_size_bytes + len("text")
    assert call_gateway(clients, machine, "id", "text").has_outcome()
    cluster.loop.run_for(0.5)
    machine.process.crash()
    erase_request(cluster, "id")
    assert read_totals(cluster, "gateway-1") == expected
    cluster.start_machine(machine)
    cluster.loop.run_for(15)
    for name in ("gateway-0", "gateway-1"):
        assert read_totals(cluster, name) == expected
        assert not list(cluster.read_tables(name).unpublished_usage.scan())


def test_request_that_is_bound_and_erased_while_its_gateway_is_down_counts(network):
    cluster, clients = network
    first_count, machine = read_request_count(cluster), cluster.machines["gateway-0"]
    record = hold_submission(network, "id")
    machine.process.crash()
    cluster.log.append_record(record)
    cluster.loop.run_for(1)
    erase_request(cluster, "id")
    cluster.start_machine(machine)
    cluster.loop.run_for(5)
    call_gateway(clients, machine, "other", "text")
    assert read_request_count(cluster) == first_count + 2


def erase_request_during_disk_loss(network, *, is_pruned=False, is_peer_paused=False):
    """gateway-0 binds a request, and returns without its disk. Return the expected totals."""
    cluster, clients = network
    machine = cluster.machines["gateway-0"]
    cluster.loop.run_for(11)
    request_count, size_bytes = read_totals(cluster, "gateway-1")
    assert call_gateway(clients, machine, "id", "text").has_outcome()
    machine.process.crash()
    if is_pruned:
        change_policy(cluster, **build_pruning_fields(cluster.read_header()))
        cluster.loop.run_for(5)
    else:
        erase_request(cluster, "id")
    machine.store = DiskStore()
    cluster.machines["gateway-1"].process.is_paused = is_peer_paused
    cluster.start_machine(machine)
    cluster.loop.run_for(5)
    assert call_gateway(clients, machine, "other", "text").has_outcome()
    cluster.loop.run_for(15)
    return request_count + 2, size_bytes + 2 * len("text")


@pytest.mark.parametrize("is_pruned", [False, True])
def test_erased_request_counts_after_its_gateway_loses_its_disk(network, is_pruned):
    cluster, _ = network
    expected = erase_request_during_disk_loss(network, is_pruned=is_pruned)
    for name in ("gateway-0", "gateway-1"):
        assert read_totals(cluster, name) == expected
        assert not list(cluster.read_tables(name).unpublished_usage.scan())


def test_erased_request_counts_if_its_gateway_returns_while_the_others_are_down(network):
    cluster, _ = network
    expected = erase_request_during_disk_loss(network, is_peer_paused=True)
    cluster.machines["gateway-1"].process.resume()
    cluster.loop.run_for(15)
    assert read_totals(cluster, "gateway-1") == expected


def test_erased_request_counts_if_the_other_gateways_stay_down_for_a_minute(network):
    cluster, _ = network
    expected = erase_request_during_disk_loss(network, is_peer_paused=True)
    cluster.loop.run_for(40)
    cluster.machines["gateway-1"].process.resume()
    cluster.loop.run_for(15)
    assert read_totals(cluster, "gateway-1") == expected


def test_gateway_publishes_while_another_stays_down(network):
    cluster, _ = network
    erase_request_during_disk_loss(network, is_peer_paused=True)
    cluster.loop.run_for(30)
    assert not list(cluster.read_tables("gateway-0").unpublished_usage.scan())


def test_request_that_is_erased_during_a_short_partition_of_the_source_counts(network):
    cluster, clients = network
    first_count, light = read_request_count(cluster), cluster.machines["gateway-2"]
    source = cluster.gateways[light.process].store._sources.selected.name
    other = cluster.machines["gateway-1" if source == "gateway-0" else "gateway-0"].process
    names = [LOG_NAME, *cluster.machines.keys() - {source}]
    links = [link for name in sorted(names) for link in permutations((source, name))]
    cluster.loop.block_links(links)
    cluster.loop.run_for(0.7)
    assert call_gateway(clients, light, "id", "text").has_outcome()
    other.start_task(cluster.frontends[other].erase_request(TENANT, "id"))
    cluster.loop.run_for(0.3)
    # The source fetches the rounds before it receives their records.
    cluster.loop.unblock_links([link for link in links if LOG_NAME not in link])
    cluster.loop.run_for(0.8)
    cluster.loop.unblock_links(links)
    cluster.loop.run_for(2)
    assert call_gateway(clients, light, "other", "text").has_outcome()
    assert read_request_count(cluster) == first_count + 2


@pytest.mark.parametrize("is_retired", [False, True])
def test_erased_request_counts_after_every_gateway_that_counted_it_has_stopped(is_retired):
    with SimulatedCluster(gateway_count=3) as cluster:
        for _ in range(10):
            cluster.add_node()
        clients, run_for = Clients(cluster), cluster.loop.run_for
        assert clients.wait_for_service(timeout_s=30)
        store_tenant(cluster)
        first_count = read_request_count(cluster)
        owner, second, third = (cluster.machines[f"gateway-{index}"] for index in range(3))
        assert call_gateway(clients, owner, "id", "text").has_outcome()
        for machine in (owner, third):
            machine.process.crash()
            machine.store = DiskStore()
        erase_request(cluster, "id")
        cluster.start_machine(third)
        run_for(10)
        second.process.crash()
        if is_retired:
            change_policy(cluster, gateways=cluster.keys.genesis.policy.gateways[::2])
        assert read_totals(cluster, "gateway-2")[0] == first_count + 1
        cluster.start_machine(owner)
        run_for(10)
        assert call_gateway(clients, owner, "other", "text").has_outcome()
        run_for(15)
        for name in ("gateway-0", "gateway-2"):
            assert read_totals(cluster, name)[0] == first_count + 2


def test_count_survives_alternating_disk_losses(network):
    cluster, clients = network
    first_count, light = read_request_count(cluster), cluster.machines["gateway-2"]
    assert call_gateway(clients, light, "id", "text").has_outcome()
    light.process.crash()
    erase_request(cluster, "id")
    for name in ["gateway-0", "gateway-1"] * 2:
        machine = cluster.machines[name]
        machine.process.crash()
        machine.store = DiskStore()
        cluster.start_machine(machine)
        cluster.loop.run_for(10)
        assert read_totals(cluster, name)[0] == first_count + 1


@pytest.mark.parametrize("network", [3], indirect=True)
@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("is_deleted", [False, True], ids=["expired", "deleted"])
def test_accept_is_erased_only_once_its_usage_is_published(network, is_upgraded, is_deleted):
    """Its billing data is in its payload, which gateway-0 needs after the loss of its disk."""
    cluster, clients = network
    first_count, (owner, other, _) = read_request_count(cluster), cluster.list_machines("gateway")
    assert call_gateway(clients, owner, "id", "text").has_outcome()
    owner.process.crash()
    owner.store = DiskStore()
    if is_upgraded:
        change_policy(cluster, rules_version=4)
    if is_deleted:
        deletion = start_deletion(cluster, "id")
        assert cluster.loop.run_until(deletion.done, timeout_s=5)
        with pytest.raises(UnavailableError, match="venire admin policy upgrade"):
            deletion.result()
    else:
        store_tenant(cluster, retention_ms=1_000)
    cluster.loop.run_for(20)
    cluster.start_machine(owner)
    cluster.loop.run_for(25)
    if is_deleted:
        erase_request(cluster, "id")
    assert call_gateway(clients, other, "id").error is PrunedError
    for name in ("gateway-0", "gateway-1"):
        assert read_totals(cluster, name)[0] == first_count + 1


@with_both_rules
def test_request_is_pruned_only_once_its_usage_is_published(network):
    def submit_policy():
        task = other.process.start_task(perform_operation(ApplyEntry(entry), False))
        assert cluster.loop.run_until(task.done, timeout_s=10)
        return task.exception()

    cluster, clients = network
    owner, other, _ = cluster.list_machines("gateway")
    perform_operation = cluster.archives[other.process]._perform_operation
    assert call_gateway(clients, owner, "id", "text").has_outcome()
    owner.process.crash()
    fields = build_pruning_fields(cluster.read_header())
    entry = cluster.keys.sign_policy(replace(cluster.keys.genesis.policy, sequence=1, **fields))
    cluster.loop.run_for(21)
    assert isinstance(submit_policy(), UnavailableError)
    status = other.process.context.run(
        cluster.archives[other.process]._operations._describe_network
    )
    assert status.prunable_round < fields["pruned_round"]
    cluster.start_machine(owner)
    cluster.loop.run_for(15)
    assert submit_policy() is None


@pytest.mark.parametrize("name", ["gateway-0", "gateway-2"])
def test_gateway_that_is_retired_and_listed_again_counts_each_request_once(network, name):
    cluster, clients = network
    first_count, machine = read_request_count(cluster), cluster.machines[name]
    policy = cluster.keys.genesis.policy
    assert call_gateway(clients, machine, "id", "text").has_outcome()
    machine.process.crash()
    change_policy(cluster, gateways=tuple(spec for spec in policy.gateways if spec.name != name))
    assert read_request_count(cluster) == first_count + 1
    assert any(f"{name} via" in key for key in read_usage(cluster, "gateway-1")[0].by_gateway)
    append_entry(cluster, cluster.keys.sign_policy(replace(policy, sequence=2)))
    assert read_request_count(cluster) == first_count + 1
    cluster.start_machine(machine)
    cluster.loop.run_for(10)
    assert call_gateway(clients, machine, "other", "text").has_outcome()
    assert read_request_count(cluster) == first_count + 2


def put_retired_usage(cluster, writer, gateway, request_count):
    keyring, month = (
        Keyring(cluster.keys.gateway_secret, bytes),
        read_usage(cluster, writer)[0].month,
    )
    record = RetiredUsageRecord(
        gateway, month, 2**40, {"gateway-2": {TENANT.tenant_id: (request_count, 0)}}
    )
    value = keyring.encrypt_record(encode(record))
    append_entry(cluster, PutRecord(gateway=writer, key=bytes(32), version=1, value=value))


def test_gateway_can_falsify_only_the_remainder_of_a_retired_one_and_under_its_own_name(network):
    cluster, clients = network
    first_count = read_request_count(cluster)
    put_retired_usage(cluster, "gateway-1", "gateway-0", 7)
    assert call_gateway(clients, cluster.machines["gateway-0"], "id", "text").has_outcome()
    assert read_request_count(cluster) == first_count + 1
    change_policy(cluster, gateways=cluster.keys.genesis.policy.gateways[1:])
    assert read_request_count(cluster) == first_count + 8
    by_gateway = read_usage(cluster, "gateway-1")[0].by_gateway
    assert by_gateway["gateway-0 via gateway-2 via gateway-1"] == (7, 0)


def test_counts_of_witnesses_that_release_0_4_0_stored_are_kept(network):
    """One is in gateway-0's record, and one in its archive's unpublished rows."""
    cluster, clients = network
    first_count, machine = read_request_count(cluster), cluster.machines["gateway-0"]
    keyring, totals = Keyring(cluster.keys.gateway_secret, bytes), {TENANT.tenant_id: (2, 9)}
    key = derive_usage_key(
        SharedRecords(None, keyring), "gateway-0", "2020-01", compute_shard(TENANT.tenant_id)
    )
    value = keyring.encrypt_record(encode(UsageRecord("2020-01", {}, 1, {"gateway-1": totals})))
    append_entry(cluster, PutRecord(gateway="gateway-0", key=key, version=1, value=value))
    row = keyring.encrypt_record(encode(["gateway-0", "2020-01", totals, "gateway-1 via old"]))
    cluster.archives[machine.process].follower.ledger.tables.unpublished_usage[2] = row
    cluster.loop.run_for(1)
    machine.process.crash()
    cluster.loop.run_for(0.1)
    cluster.start_machine(machine)
    assert clients.wait_for_service(timeout_s=15)
    assert read_request_count(cluster) > first_count + 4
    assert read_usage(cluster, "gateway-1")[0].by_gateway == {
        "gateway-0 via gateway-1": (2, 9),
        "gateway-0 via gateway-1 via old": (2, 9),
    }


def restart_with_paused_scan(network, monkeypatch):
    """gateway-0 binds a request, and returns without its disk. Return a function that scans."""

    def scan_unless_paused(usage):
        return not (is_paused and usage._follower.name == "gateway-0") and scan_entries(usage)

    async def run_after_pause(usage):
        await usage._follower.wait_until(lambda: not is_paused)
        await run(usage)

    (cluster, clients), is_paused = network, [True]
    scan_entries, run = UnpublishedUsage.scan_entries, UnpublishedUsage.run
    machine = cluster.machines["gateway-0"]
    assert call_gateway(clients, machine, "id", "text").has_outcome()
    machine.process.crash()
    cluster.loop.run_for(5)
    machine.store = DiskStore()
    monkeypatch.setattr(UnpublishedUsage, "scan_entries", scan_unless_paused)
    monkeypatch.setattr(UnpublishedUsage, "run", run_after_pause)
    cluster.start_machine(machine)
    assert cluster.loop.run_until(lambda: machine.process in cluster.gateways, timeout_s=10)
    follower = cluster.archives[machine.process].follower
    assert cluster.loop.run_until(lambda: follower._has_caught_up, timeout_s=10)
    return is_paused.clear


def start_usage_call(cluster):
    process = cluster.machines["gateway-0"].process
    perform_operation = cluster.archives[process]._perform_operation
    return process.start_task(perform_operation(GetUsage(TENANT.tenant_id), True))


def wait_for_request_count(cluster, call):
    cluster.loop.run_until(call.done, timeout_s=20)
    return sum(row["request_count"] for row in json.loads(call.result())["usage"])


def test_request_that_is_erased_between_a_report_and_the_scan_counts(network, monkeypatch):
    cluster, clients = network
    first_count = read_request_count(cluster)
    resume_scan = restart_with_paused_scan(network, monkeypatch)
    cluster.loop.run_for(0.5)
    call = start_usage_call(cluster)
    assert cluster.loop.run_until(call.done, timeout_s=20) and call.exception()
    erase_request(cluster, "id")
    resume_scan()
    assert call_gateway(clients, cluster.machines["gateway-0"], "other", "text").has_outcome()
    cluster.loop.run_for(11)
    assert read_request_count(cluster) == first_count + 2


@pytest.mark.parametrize("scan_duration_s", [2, 8])
def test_report_after_a_catch_up_has_the_unpublished_counts(network, monkeypatch, scan_duration_s):
    cluster, _ = network
    first_count = read_request_count(cluster)
    resume_scan = restart_with_paused_scan(network, monkeypatch)
    call = start_usage_call(cluster)
    cluster.loop.run_for(scan_duration_s)
    resume_scan()
    if scan_duration_s > 5:
        assert isinstance(call.exception(), UnavailableError)
        call = start_usage_call(cluster)
    assert wait_for_request_count(cluster, call) == first_count + 1
