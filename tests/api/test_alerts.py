"""Evaluates the alert rules with promtool, on a real gateway's metrics with series replaced."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.waiting import wait_until

RULES_PATH = Path(__file__).parents[2] / "prometheus" / "venire-alerts.yml"
SIGNERS = 'venire_role_healthy_members{role="signers"}'
NODES = 'venire_role_healthy_members{role="nodes"}'
FAULTY_SIGNER = {'venire_member_healthy{member="signer-1",role="signers"}': "0+0"}
REQUESTS = {"venire_gateway_requests_total": "0+1000", "venire_certified_total": "0+1000"}
REJECTIONS = 'venire_gateway_rejections_total{status="503"}'
BUCKET = 'venire_gateway_stage_duration_seconds_bucket{{le="{}",stage="total"}}'
# promtool's clock starts at 0.
EXPIRY = 'venire_certificate_expiry_timestamp_seconds{{member="{}"}}'
DISK = 'venire_disk_full_in_seconds{{member="{}"}}'
# Each case has the replaced series, as "start+increase per scrape", and the expected alerts.
CASES = {
    "idle": ({}, []),
    "rare failures": (REQUESTS | {"venire_refused_total": "0+5", REJECTIONS: "0+20"}, []),
    "one signer down": (FAULTY_SIGNER | {SIGNERS: "4+0"}, ["MemberFaulty"]),
    "two signers down": (FAULTY_SIGNER | {SIGNERS: "3+0"}, ["MemberFaulty", "NoMargin"]),
    "few nodes": ({'venire_role_margin_low{role="nodes"}': "1+0"}, ["FewNodes"]),
    "no nodes": (
        {NODES: "0+0", "venire_answers_available": "0+0"},
        ["NoAnswers", "RoleBelowMinimum"],
    ),
    "certificate with 61 days": ({EXPIRY.format("log-0"): f"{61 * 86_400}+0"}, []),
    "certificate with 59 days": (
        {EXPIRY.format("CA"): f"{59 * 86_400}+0"},
        ["CertificateExpiring"],
    ),
    "certificate with 13 days": (
        {EXPIRY.format("signer-1"): f"{13 * 86_400}+0"},
        ["CertificateExpiring", "CertificateExpiryImminent"],
    ),
    "disk with 15 days": ({DISK.format("signer-4"): f"{15 * 86_400}+0"}, []),
    "disk with 13 days": ({DISK.format("gateway-1"): f"{13 * 86_400}+0"}, ["DiskFilling"]),
    "disk with 2 days": (
        {DISK.format("signer-4"): f"{2 * 86_400}+0"},
        ["DiskFilling", "DiskAlmostFull"],
    ),
    "whole history": ({"venire_signed_round": "900000+0"}, []),
    "long backfill": (
        {"venire_signed_round": "900000+0", "venire_first_round": "4097+0"},
        ["RoundsNotArchived"],
    ),
    "pruned history": (
        {
            "venire_signed_round": "900000+0",
            "venire_first_round": "4097+0",
            "venire_pruned_round": "5000+0",
        },
        [],
    ),
    "no gateways": ({"up": "0+0"}, ["NoAnswers", "ScrapeFailing"]),
    "refusals": (REQUESTS | {"venire_refused_total": "0+20"}, ["RequestsRefused"]),
    "catch-up": ({"venire_refused_total": "0+20", "venire_gateway_ready": "0+0"}, []),
    "rejections": (REQUESTS | {REJECTIONS: "0+100"}, ["RequestsRejected"]),
    "fast answers": ({BUCKET.format(bound): "0+9" for bound in (1.0, 2.0, 10.0, "+Inf")}, []),
    "slow answers": (
        {BUCKET.format(bound): "0+9" for bound in (2.0, 10.0, "+Inf")},
        ["SlowAnswers"],
    ),
}


@pytest.fixture(scope="module")
def healthy_series(caller):
    def read_healthy_metrics():
        text = caller.send_request("GET", "/metrics").body.decode()
        return not re.search(r"venire_member_healthy\S+ 0", text) and text

    samples = re.findall(r"^(venire\S+) (\S+)$", wait_until(read_healthy_metrics), re.MULTILINE)
    return {"up": "1+0"} | {series: f"{float(value):f}+0" for series, value in samples}


def add_target_labels(series):
    name, _, labels = series.rstrip("}").partition("{")
    return f'{name}{{job="venire",instance="gateway-0",{labels}}}'


def test_every_alert_has_a_case():
    tested_names = {name for _, names in CASES.values() for name in names}
    assert set(re.findall(r"alert: Venire(\w+)", RULES_PATH.read_text())) == tested_names


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
@pytest.mark.parametrize("case", CASES)
def test_exactly_the_expected_alerts_fire(case, healthy_series, tmp_path):
    replaced_series, expected_names = CASES[case]
    assert replaced_series.keys() <= healthy_series.keys()
    test = {
        "interval": "30s",
        "input_series": [
            {"series": add_target_labels(series), "values": f"{values}x30"}
            for series, values in (healthy_series | replaced_series).items()
        ],
        "promql_expr_test": [
            {
                "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                "eval_time": "15m",
                "exp_samples": [
                    {"labels": f'{{alertname="Venire{name}"}}', "value": 1}
                    for name in expected_names
                ],
            }
        ],
    }
    path = tmp_path / "test.yml"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
