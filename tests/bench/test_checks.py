"""Each check accepts a correct run and detects one planted fault."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.network import TENANT_ID, InMemoryNetwork
from venire.cluster.bench.answers import AnswerChecker
from venire.cluster.bench.public_log import (
    LogSummary,
    check_log_agreement,
    check_sanctions,
    summarize_log,
)
from venire.cluster.bench.results import BenchError, NodeSummary

TEXT = "Neither party may assign this Agreement."


@pytest.fixture(scope="module")
def network():
    network = InMemoryNetwork(node_count=10)
    network.infer(TEXT, "answered")
    network.refuse(TEXT, "refused")
    return network


def check_reply(network, reply, *, request_id="answered", text=TEXT):
    checker = AnswerChecker(
        network.create_verifier(), {network.keys.model_id: network.engine}, [TENANT_ID]
    )
    return checker.check_replies([(request_id, text, msgspec.json.encode(reply))])


@pytest.mark.parametrize(
    ("request_id", "counter_name"),
    [("answered", "verified_answers"), ("refused", "verified_refusals")],
)
def test_valid_outcome_passes(network, request_id, counter_name):
    findings = check_reply(network, network.get_reply(request_id), request_id=request_id)
    assert (findings.violations, findings.counts[counter_name]) == ([], 1)


@pytest.mark.parametrize("submitted", [{"request_id": "other"}, {"text": "other"}])
def test_reply_to_another_request_is_detected(network, submitted):
    (violation,) = check_reply(network, network.get_reply("answered"), **submitted).violations
    assert "another request ID or text" in violation


def test_invalid_certificate_is_detected(network):
    reply = network.get_reply("answered")
    reply = replace(reply, certificate=replace(reply.certificate, salt=bytes(32)))
    (violation,) = check_reply(network, reply).violations
    assert "not the certified input" in violation


def test_wrong_output_with_a_valid_certificate_is_detected():
    network = InMemoryNetwork(node_count=10)
    network.set_behavior(network.nodes, network.forge_final_output)
    (violation,) = check_reply(network, network.infer(TEXT, "answered")).violations
    assert "differs from the locally computed" in violation


def test_unknown_model_is_an_error_and_not_a_wrong_answer(network):
    checker = AnswerChecker(network.create_verifier(), {bytes(32): network.engine}, [TENANT_ID])
    body = msgspec.json.encode(network.get_reply("answered"))
    with pytest.raises(BenchError, match=network.keys.model_id.hex()):
        checker.check_replies([("answered", TEXT, body)])


def test_log_differences_are_detected(network):
    rounds, epochs = network.list_rounds(), network.list_epoch_records()

    def compare_logs(other_rounds, other_epochs):
        logs = {"a": summarize_log(rounds, epochs), "b": summarize_log(other_rounds, other_epochs)}
        return check_log_agreement(logs, last_round=2)

    assert compare_logs(rounds, epochs) == compare_logs(rounds[:2], epochs[:1]) == []
    altered_round = replace(rounds[1], entries=())
    assert compare_logs([rounds[0], altered_round], epochs) == ["b and a differ at round 2"]
    altered_epoch = replace(epochs[1], added_keys=(), added_indices=())
    assert compare_logs(rounds, [epochs[0], altered_epoch]) == ["b and a differ at epoch 1"]
    assert compare_logs(rounds[:1], epochs) == ["the log of b ends at round 1, before last_round=2"]


def build_node(name, strategy=None, forgeries=()):
    return NodeSummary(
        name=name,
        public_key=name.encode(),
        strategy=strategy,
        vote_count=None,
        forgeries=set(forgeries),
    )


def test_eviction_of_an_honest_node_is_detected():
    nodes = [build_node("a"), build_node("b"), build_node("c", "forge")]
    log = LogSummary(evicted_keys={b"b", b"c"})
    assert check_sanctions(nodes, log).violations == ["honest node b was evicted"]


def test_unevicted_offender_is_reported():
    nodes = [
        build_node("evicted", "forge", [(1, b"root")]),
        build_node("unevicted", "forge", [(1, b"root")]),
        build_node("unsettled", "forge", [(2, b"root")]),
    ]
    log = LogSummary(settled_inputs={(1, b"root")}, evicted_keys={b"evicted"})
    result = check_sanctions(nodes, log)
    assert result.unevicted_names == ["unevicted"]
    assert (result.counts["offenders"], result.counts["offenders_evicted"]) == (2, 1)
