from tests.simulation.checks import list_reachable_objects
from tests.support.network import TENANT_ID
from venire.gateway.scheduling.queue import Request, RequestQueue


def test_removed_requests_behind_the_head_free_capacity(create_network):
    network = create_network()
    scheduler, now_ms = network.scheduler, network.now_ms
    requests = [network.create_request("text", str(index)) for index in range(2048)]
    for request in requests:
        scheduler.add_request(request, now_ms=now_ms)
    assert not scheduler.has_capacity(TENANT_ID, is_bulk=False, now_ms=now_ms)
    scheduler.remove_requests(request.key for request in requests[1:])
    assert scheduler.has_capacity(TENANT_ID, is_bulk=False, now_ms=now_ms)


def test_discarded_requests_are_released_and_the_others_keep_their_order(create_network):
    network, queue = create_network(), RequestQueue()
    requests = [network.create_request("text", str(index)) for index in range(100)]
    for request in requests:
        queue.push(request)
    for request in 2 * requests[1:-2]:
        queue.discard(request)
    assert (len(queue), queue.size_bytes) == (3, 12)
    assert sum(isinstance(item, Request) for item in list_reachable_objects(queue)) <= 6
    assert queue.take_batch(100) == [requests[0], *requests[-2:]]
    assert (len(queue), queue.size_bytes) == (0, 0)
