"""Both verifiers against the vectors that edit JSON text."""

import json

import pytest

from tests.protocol.test_vectors import STEP_PATTERNS, read_vectors
from tests.review.test_bundle import find_failed_step
from tests.web.inputs import BASE, BUNDLE, build_answer_inputs, build_bundle_inputs, create_reports
from tests.web.test_agreement import get_failed_step
from venire.client.public_log import EPOCHS
from venire.errors import VenireError
from venire.protocol.certificate import decode_reply
from venire.protocol.policy import decode_genesis
from venire.protocol.verifier import Verifier

CASES = read_vectors("repeated_members.jsonl")


def build_inputs(case):
    target = case["target"]
    inputs = build_bundle_inputs(BUNDLE) if target == "bundle" else build_answer_inputs(BASE)
    name = target if target in inputs else "evidence"
    assert case["old"] in inputs[name]
    return inputs | {name: inputs[name].replace(case["old"], case["new"], 1)}


def verify_answer(inputs):
    lines = {json.loads(line)["epoch"]: line.encode() for line in inputs["epochs"].splitlines()}
    records = {epoch: EPOCHS.decode_record(line, epoch, "epochs") for epoch, line in lines.items()}
    verifier = Verifier(decode_genesis(inputs["genesis"].encode()), records.get)
    verifier.verify_reply(decode_reply(inputs["evidence"]))


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_python_fails_at_the_expected_step(case, tmp_path):
    inputs, step = build_inputs(case), case["failed_step"]
    if case["target"] == "bundle":
        (tmp_path / "bundle.json").write_text(inputs["evidence"])
        assert find_failed_step(tmp_path / "bundle.json") == step
    elif step is None:
        verify_answer(inputs)
    else:
        pattern = "same name" if step == "format" else STEP_PATTERNS[step]
        with pytest.raises(VenireError, match=pattern):
            verify_answer(inputs)


def test_javascript_fails_at_the_expected_step(tmp_path):
    reports = create_reports({case["name"]: build_inputs(case) for case in CASES}, tmp_path)
    assert {name: get_failed_step(report) for name, report in reports.items()} == {
        case["name"]: case["failed_step"] for case in CASES
    }
    types = {
        reports[case["name"]]["type"] for case in CASES if case["target"] in ("reply", "bundle")
    }
    assert "unreadable" not in types


def test_fields_of_an_input_record_are_ignored(tmp_path):
    fields = {"price": 1.5, "status": "refused", "parts": [{"text": "}{", "size": 1e30}]}
    line = json.dumps(BASE["reply"] | {"fields": fields})
    contents = {"one": line, "lines": f"{line}\n{line}", "after": line[:-1] + ', "text": "a"}'}
    inputs = {
        name: build_answer_inputs(BASE) | {"evidence": item} for name, item in contents.items()
    }
    reports = create_reports(inputs, tmp_path)
    statuses = [row["status"] for report in reports.values() for row in report["rows"]]
    assert statuses == ["certified"] * 3 + ["invalid"]
    assert "price" not in json.dumps(reports["lines"])
