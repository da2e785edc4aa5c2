"""Progress while faults persist. The times are virtual, so they do not depend on the machine."""

from tests.simulation.checks import check_answers, check_unique_outcomes


def test_service_resumes_within_2_s_without_a_minority_of_each_role(cluster, clients):
    for name in ("gateway-0", "signer-0", "signer-3", "node-0", "node-1", "node-2", "node-3"):
        cluster.machines[name].process.has_lost_power = True
        cluster.machines.pop(name).process.crash()
    start_s = cluster.loop.now_s
    assert clients.wait_for_service(timeout_s=2)
    assert cluster.loop.now_s - start_s <= 2


def test_gateway_crash_during_a_request_delays_a_retry_by_at_most_1500_ms(cluster, clients):
    first, second, _ = cluster.list_machines("gateway")
    for operation_count in range(0, 1_000, 15):
        first.process.remaining_operation_count = operation_count
        submission = clients.start_operation(first, str(operation_count), "text")
        assert cluster.loop.run_until(lambda: not first.process.is_alive, timeout_s=10)
        retry = clients.start_operation(second, str(operation_count), "text")
        clients.wait_for_results([retry])
        assert retry.get_status() == "certified"
        assert retry.end_s - retry.start_s <= 1.5
        if submission.reply:
            break
        cluster.start_machine(first)
        assert clients.wait_for_service(timeout_s=20)
    assert submission.reply == retry.reply
    for check in (check_answers, check_unique_outcomes):
        assert list(check(cluster, clients.history)) == []
