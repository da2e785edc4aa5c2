"""`venire plan --model`."""

import re

import pytest

from tests.support.commands import invoke_command
from venire.analysis.sizing import ModelCosts, Workload, estimate_sizing
from venire.analysis.sizing_report import format_sizing
from venire.model.weights import DEFAULT_MODEL_PATH

BASE_MODEL_COSTS = ModelCosts(
    single_cpu_s=0.032,
    batched_cpu_s=0.028,
    segment_macs=1e9,
    text_size_bytes=340,
    activation_size_bytes=45_000,
    output_size_bytes=1540,
    json_size_bytes=15_000,
    signature_cpu_s=0.0002,
)
PEAK = Workload(node_count=4000, checker_count=33, requests_per_s=500, retention_s=90 * 86_400)


def list_verdicts(costs, workload):
    return re.findall("network is (.*) than", "\n".join(format_sizing(costs, workload)))


def test_network_is_cheaper_only_for_a_costly_model_at_a_high_rate_and_a_large_span():
    verdicts = list_verdicts(BASE_MODEL_COSTS, PEAK)
    assert (verdicts[0], verdicts[-1]) == ("cheaper", "not cheaper")
    assert "cheaper" not in list_verdicts(BASE_MODEL_COSTS, PEAK._replace(requests_per_s=5))
    assert "cheaper" not in list_verdicts(BASE_MODEL_COSTS._replace(batched_cpu_s=0.001), PEAK)


def test_sizes_cover_the_bytes_and_the_executions_that_cannot_be_avoided():
    sizing = estimate_sizing(BASE_MODEL_COSTS, PEAK, 1)
    gateway = sizing.roles[0]
    assert 1 < gateway.machine_count * gateway.uplink_bytes_per_s / (500 * 34 * 5 * 45_000) < 1.5
    assert 1 < gateway.disk_bytes / (500 * PEAK.retention_s * 1540) < 1.5
    assert 1 < sizing.volunteer_core_count / (500 * 34 * 0.028) < 3


def test_rate_beyond_the_draw_budget_gets_no_sizes():
    lines = format_sizing(BASE_MODEL_COSTS, PEAK._replace(requests_per_s=10**7))
    assert sum("exceeds the draw budget" in line for line in lines) == 4


def test_command_measures_the_given_texts_and_sizes_every_span(tmp_path):
    (path := tmp_path / "texts.jsonl").write_text('{"text": "Fees are due."}\n')
    result = invoke_command("plan", "--model", DEFAULT_MODEL_PATH, "--texts", path, "--rate", 600)
    assert "A request of 13 bytes" in result.output
    assert re.findall(r"Span (\d)", result.output) == ["6", "3", "2", "1"]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--retention", "90d"], "--retention has no effect without --model"),
        (["--model", DEFAULT_MODEL_PATH, "--span", "6"], "--span has no effect with --model"),
        (["--model", DEFAULT_MODEL_PATH, "--retention", "90"], "an integer and a unit"),
    ],
)
def test_unusable_option_is_an_error(arguments, expected):
    result = invoke_command("plan", *arguments)
    assert (result.exit_code, expected in result.stderr) == (2, True)
