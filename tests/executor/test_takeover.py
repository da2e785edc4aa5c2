import pytest

from tests.simulation.storage import LOG_NAME
from venire.protocol.messages import Task


@pytest.mark.parametrize("fault", ["crash", "pause", "no_log", "stall"])
def test_another_gateway_certifies_an_acknowledged_request(cluster, clients, fault):
    loop, (first, second, _) = cluster.loop, cluster.list_machines("gateway")
    loop.intercept_messages(Task, lambda source, _, task: [task] * (source.name != first.name))
    submission = clients.start_operation(first, "id", "text", wait_ms=0)
    clients.wait_for_results([submission])
    assert submission.get_status() == "pending"
    first.process.is_paused = fault == "pause"
    if fault == "crash":
        first.process.crash()
    elif fault == "no_log":
        loop.block_links([(first.name, LOG_NAME), (LOG_NAME, first.name)])
    read = clients.start_operation(second, "id", wait_ms=15_000)
    clients.wait_for_calls(timeout_s=20)
    assert read.get_status() == "certified"


def test_concurrent_retries_of_one_id_cost_one_execution(cluster, clients):
    commit_count = cluster.read_tables("gateway-0").counters[0].commit_count
    gateway = cluster.machines["gateway-0"]
    retries = [clients.start_operation(gateway, "id", "text") for _ in range(100)]
    clients.wait_for_results(retries)
    assert {retry.get_status() for retry in retries} == {"certified"}
    assert retries[0].reply.certificate.input_path == ()
    assert cluster.read_tables("gateway-0").counters[0].commit_count == commit_count + 1


def test_retries_that_precede_the_binding_are_checked_by_one_gateway(cluster, clients):
    def record_task(source, _, task):
        if task.draw:
            checking_gateways.add(source.name)
        return [task]

    checking_gateways, gateways = set(), cluster.list_machines("gateway")
    cluster.loop.run_for(1)
    cluster.loop.intercept_messages(Task, record_task)
    retries = [clients.start_operation(gateway, "id", "text") for gateway in gateways]
    clients.wait_for_results(retries)
    cluster.loop.run_for(1)
    assert {retry.get_status() for retry in retries} == {"certified"}
    assert len(checking_gateways) == 1
