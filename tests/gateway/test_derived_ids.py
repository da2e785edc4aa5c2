"""Tensor and embeddings calls without request IDs are billed once, however they fail."""

import pytest

from tests.gateway.erasures import delete_requests
from tests.gateway.test_admission import block_tasks
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import start_network, store_tenant
from tests.gateway.test_usage import erase_request, network, read_request_count  # noqa: F401
from tests.simulation.clients import TENANT
from venire.feed.errors import PrunedError, UnavailableError, UnknownRequestError
from venire.gateway.frontend.batches import BatchSubmitter, TextBatch
from venire.gateway.frontend.derived_ids import IdDeriver
from venire.gateway.frontend.problems import HttpError

DAY_S = 24 * 3600
NOON_S = 100.5 * DAY_S
TEXTS = [f"Clause {index}." for index in range(20)]


@pytest.fixture
def cluster(network):  # noqa: F811
    return network[0]


def start_batch(cluster, texts=TEXTS, *, gateway="gateway-0", time_s=NOON_S, **fields):
    process = cluster.machines[gateway].process
    model_id = cluster.keys.genesis.policy.models[0].compute_model_id()
    deriver = IdDeriver("Bearer key", model_id, time_s=time_s)
    batch = TextBatch(texts, "venire", **fields)
    return process.start_task(
        BatchSubmitter(cluster.frontends[process], TENANT, batch, model_id, deriver).run()
    )


def wait_for_ids(cluster, call):
    assert cluster.loop.run_until(call.done, timeout_s=30)
    assert {reply.status for reply in call.result()} == {"certified"}
    return [reply.request_id for reply in call.result()]


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
def test_late_call_is_answered_instead_of_refused(cluster, gateway):
    first_count, unblock_tasks = read_request_count(cluster), block_tasks(cluster)
    call = start_batch(cluster, gateway=gateway)
    cluster.loop.run_for(15)
    unblock_tasks()
    assert len(wait_for_ids(cluster, call)) == len(TEXTS)
    assert read_request_count(cluster) == first_count + len(TEXTS)


@pytest.mark.parametrize("texts", [TEXTS[:1], TEXTS])
def test_call_that_misses_its_deadline_costs_nothing(cluster, texts):
    first_count, unblock_tasks = read_request_count(cluster), block_tasks(cluster)
    call = start_batch(cluster, texts, deadline_ms=400)
    cluster.loop.run_for(1)
    assert isinstance(call.exception(), UnavailableError)
    unblock_tasks()
    assert read_request_count(cluster) == first_count


def test_retry_at_another_gateway_pays_only_for_its_new_texts(cluster):
    first_count = read_request_count(cluster)
    first_ids = wait_for_ids(cluster, start_batch(cluster, TEXTS[5:15]))
    cluster.machines["gateway-0"].process.crash()
    cluster.loop.run_for(5)
    assert wait_for_ids(cluster, start_batch(cluster, gateway="gateway-1"))[5:15] == first_ids
    cluster.start_machine(cluster.machines["gateway-0"])
    assert read_request_count(cluster) == first_count + len(TEXTS)


def test_calls_that_share_a_text_bind_nothing_if_both_disconnect(cluster):
    first_count, unblock_tasks = read_request_count(cluster), block_tasks(cluster)
    calls = [start_batch(cluster, TEXTS[:10]), start_batch(cluster, TEXTS[9:])]
    cluster.loop.run_for(0.2)
    for call in calls:
        call.cancel()
    cluster.loop.run_for(0.2)
    unblock_tasks()
    assert read_request_count(cluster) == first_count


def test_retry_reuses_the_previous_day_only_just_after_midnight(cluster):
    first_ids = wait_for_ids(cluster, start_batch(cluster, TEXTS[:10], time_s=101 * DAY_S - 1))
    assert wait_for_ids(cluster, start_batch(cluster, time_s=101 * DAY_S + 600))[:10] == first_ids
    later_ids = wait_for_ids(cluster, start_batch(cluster, time_s=NOON_S + DAY_S))
    assert set(first_ids).isdisjoint(later_ids)


def test_erased_text_can_be_submitted_again_any_number_of_times(cluster):
    erased_ids = set()
    for _ in range(4):
        request_id, kept_id = wait_for_ids(cluster, start_batch(cluster, TEXTS[:2]))
        assert request_id not in erased_ids
        assert wait_for_ids(cluster, start_batch(cluster, TEXTS[1:2])) == [kept_id]
        erase_request(cluster, request_id)
        erased_ids.add(request_id)


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
@pytest.mark.parametrize("is_named", [False, True], ids=["derived", "named"])
def test_text_that_is_erased_while_its_call_waits_is_not_stored_again(cluster, gateway, is_named):
    model_id = cluster.keys.genesis.policy.models[0].compute_model_id()
    deriver = IdDeriver("Bearer key", model_id, time_s=NOON_S)
    request_id = "own" if is_named else deriver.derive_id(b"Text.", period=100, generation=0)
    fields = {"request_ids": [request_id], "are_ids_replaceable": True} if is_named else {}
    first_count, unblock_tasks = read_request_count(cluster), block_tasks(cluster)
    call = start_batch(cluster, ["Text."], gateway=gateway, **fields)
    cluster.loop.run_for(0.3)
    assert delete_requests(cluster, [request_id]) == {UnknownRequestError: 1}
    unblock_tasks()
    assert cluster.loop.run_until(call.done, timeout_s=30)
    assert isinstance(call.exception(), PrunedError)
    assert read_request_count(cluster) == first_count + 1  # The voided request.
    assert wait_for_ids(cluster, start_batch(cluster, ["Text."], **fields)) != [request_id]


def test_text_that_was_refused_under_its_own_id_gets_no_second_one(network):  # noqa: F811
    cluster, clients = network
    unblock_tasks, machine = block_tasks(cluster), cluster.machines["gateway-0"]
    call_gateway(clients, machine, "own", "Text.", wait_ms=0, deadline_ms=500)
    cluster.loop.run_for(2)
    unblock_tasks()
    call = start_batch(cluster, ["Text."], request_ids=["own"], are_ids_replaceable=True)
    assert cluster.loop.run_until(call.done, timeout_s=30)
    assert isinstance(call.exception(), HttpError)
    assert call.exception().status == 504


def test_call_beyond_the_rate_limit_takes_no_read_tokens():
    with start_network() as (cluster, _):
        store_tenant(cluster, requests_per_minute=60)
        call = start_batch(cluster, list(map(str, range(700))))
        assert cluster.loop.run_until(call.done, timeout_s=30)
        assert "split it" in str(call.exception())
        assert len(wait_for_ids(cluster, start_batch(cluster))) == len(TEXTS)


def test_id_depends_on_the_credential_and_the_model():
    request_ids = {
        IdDeriver(credential, model_id, time_s=0).derive_id(b"text", period=0, generation=0)
        for credential in ("Bearer a", "Bearer b")
        for model_id in (bytes(32), b"\x01" * 32)
    }
    assert len(request_ids) == 4
