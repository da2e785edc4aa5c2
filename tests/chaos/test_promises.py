"""Valid histories pass, and each planted violation is reported by exactly its checker."""

import pytest
from msgspec.structs import replace

from tests.chaos.histories import PENDING, REQUEST_ID, TEXT, HistoryBuilder
from tests.support.network import InMemoryNetwork
from venire.cluster.chaos.history import NO_RESPONSE
from venire.cluster.chaos.promises import REQUEST_CHECKERS


def list_violated_promises(history):
    request = history.build_request()
    return [name for name, check in REQUEST_CHECKERS.items() if list(check(request))]


def test_valid_history_passes(history, answer):
    history.add_get(404).add_post(429).add_post(503).add_post(202, PENDING)
    history.add_post(409, text="other").add_get(202, PENDING).add_post(200, answer)
    assert list_violated_promises(history.add_final_reads(answer)) == []


def test_call_without_response_may_take_effect_later_or_never(history, refusal):
    assert list_violated_promises(history.add_post(NO_RESPONSE).add_get(404)) == []
    assert list_violated_promises(history.add_final_reads(refusal)) == []


@pytest.mark.parametrize(("status", "reply"), [(404, None), (202, PENDING)])
@pytest.mark.parametrize(("start_s", "expected"), [(0.4, []), (0.6, ["linearizability"])])
def test_stale_read_is_valid_only_if_concurrent(history, answer, status, reply, start_s, expected):
    history.add_post(200, answer).add_get(status, reply, start_s=start_s)
    assert list_violated_promises(history.add_final_reads(answer)) == expected


def test_invalid_certificate_is_detected(history, answer):
    forged = replace(answer, certificate=replace(answer.certificate, salt=bytes(32)))
    history.add_post(200, forged).add_final_reads(forged)
    assert list_violated_promises(history) == ["P1 certificates"]


def test_wrong_output_with_a_valid_certificate_is_detected():
    network = InMemoryNetwork(node_count=10)
    network.set_behavior(network.nodes, network.forge_final_output)
    forged = network.infer(TEXT, REQUEST_ID)
    history = HistoryBuilder(network).add_post(200, forged).add_final_reads(forged)
    assert list_violated_promises(history) == ["P1 certificates"]


def test_reply_for_another_id_is_detected(history, answer):
    history.add_post(202, replace(PENDING, request_id="other")).add_final_reads(answer)
    assert list_violated_promises(history) == ["P1 certificates"]


def test_answer_after_refusal_is_detected(history, answer, refusal):
    history.add_post(200, refusal).add_final_reads(answer)
    assert list_violated_promises(history) == ["P2 unique outcome"]


def test_request_that_stays_pending_is_detected(history):
    history.add_post(202, PENDING).add_get(202, PENDING, is_final=True)
    assert list_violated_promises(history) == ["P3 completion"]


def test_outcome_missing_at_one_live_gateway_is_detected(history, answer):
    history.add_post(200, answer).add_get(200, answer, is_final=True)
    history.add_get(503, gateway_url="b", is_final=True)
    assert list_violated_promises(history) == ["P3 completion"]


def test_history_without_a_live_gateway_fails(history, answer):
    history.session.live_gateway_urls = []
    assert list_violated_promises(history.add_post(200, answer)) == ["P3 completion"]


@pytest.mark.parametrize("status", [200, 202])
def test_output_without_certificate_is_detected(history, answer, status):
    uncertified = replace(answer, certificate=None)
    history.add_post(status, uncertified).add_final_reads(uncertified if status == 200 else answer)
    assert list_violated_promises(history) == ["P4 proof presence"]


def test_conflict_without_409_is_detected(history, answer):
    history.add_post(200, answer).add_post(200, answer, text="other").add_final_reads(answer)
    assert list_violated_promises(history) == ["binding"]


def test_409_for_the_bound_text_is_detected(history, answer):
    history.add_post(200, answer).add_post(409).add_final_reads(answer)
    assert list_violated_promises(history) == ["binding"]


def test_rebinding_is_detected(history, answer):
    history.add_post(202, replace(PENDING, text="other"), text="other").add_post(200, answer)
    assert list_violated_promises(history.add_final_reads(answer)) == ["binding"]


def test_binding_by_a_shed_call_is_detected(history, answer):
    assert list_violated_promises(history.add_post(429).add_final_reads(answer)) == ["origin"]


def test_read_of_an_id_that_the_tenant_never_submitted_is_detected(history, answer):
    assert list_violated_promises(history.add_final_reads(answer)) == ["origin"]


def test_certificate_of_another_tenant_is_detected(history, answer):
    history.add_post(200, answer, tenant_id=bytes(16)).add_final_reads(answer)
    assert list_violated_promises(history) == ["origin"]


def test_early_refusal_is_detected(history, refusal):
    history.add_post(200, refusal, deadline_ms=1_100).add_final_reads(refusal)
    assert list_violated_promises(history) == ["deadline"]


def test_log_time_ahead_of_the_client_is_detected(history, answer):
    history.session.start_time_s -= 60
    history.add_post(200, answer).add_final_reads(answer)
    assert list_violated_promises(history) == ["log time"]


@pytest.mark.parametrize(
    ("status", "fields"),
    [(500, {}), (404, {}), (429, {"has_retry_after": False}), (503, {"content_type": "text/html"})],
)
def test_undocumented_error_is_detected(history, status, fields):
    assert list_violated_promises(history.add_post(status, **fields)) == ["errors"]
