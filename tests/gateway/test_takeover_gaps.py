from msgspec.structs import replace

from tests.replica.test_catch_up import restart_without_disk
from venire.protocol.messages import Task
from venire.replica.messages import Transfer


def test_request_is_adopted_once_its_missing_payload_arrives(cluster, clients):
    def omit_payloads(source, destination, transfer):
        rounds = [
            replace(stored, entries=[replace(entry, payload=b"") for entry in stored.entries])
            for stored in transfer.rounds
        ]
        return [replace(transfer, rounds=rounds)]

    loop, (first, *others) = cluster.loop, cluster.list_machines("gateway")
    loop.intercept_messages(Task, lambda *link: [])
    clients.start_operation(first, "id", "text", deadline_ms=30_000, wait_ms=0)
    loop.run_for(1)
    loop.frame_filters.clear()
    for machine in others:
        machine.process.crash()
    loop.intercept_messages(Transfer, omit_payloads)
    restart_without_disk(cluster, first.name)
    loop.run_for(8)
    assert list(cluster.read_tables(first.name).payload_gaps.scan())
    loop.frame_filters.clear()
    loop.run_for(8)
    read = clients.start_operation(first, "id", wait_ms=0)
    clients.wait_for_results([read])
    assert read.get_status() == "certified"
