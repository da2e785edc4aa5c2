"""The JavaScript verifier, run by Node.js, against the vectors and the Python verifier."""

import copy
import json
import re
import string
from io import StringIO

import jsonpatch
import msgspec
import pytest
from msgspec.structs import replace

from tests.protocol.test_vectors import (
    STEP_PATTERNS,
    apply_merge_patch,
    read_cases,
    read_vectors,
    verify_document,
)
from tests.vectors.issuer import GENESIS, POLICY, issue_answer
from tests.web.inputs import (
    BASE,
    BUNDLE,
    BUNDLE_DIRECTORY,
    build_answer_inputs,
    build_bundle_inputs,
    create_reports,
)
from venire.client.reply_files import iterate_documents
from venire.protocol.errors import VerificationError
from venire.protocol.policy import ModelSettings
from web.build import run_node_command

for_each_version = pytest.mark.parametrize("prefix", ["", "v2/", "v4/"], ids=["v1", "v2", "v4"])


def get_failed_step(report):
    first_result = report if "failure" in report else report.get("rows", [report])[0]
    return first_result.get("failure", {}).get("step")


def find_python_failed_step(document):
    try:
        verify_document(document)
    except VerificationError as error:
        steps = (step for step, pattern in STEP_PATTERNS.items() if re.search(pattern, str(error)))
        return next(steps, str(error))
    return None


def iterate_mutations(value, path=""):
    """Yield `(description, copy of value)` for changes of one member's type, size or spelling."""
    replacements = [None, True, [], {}]
    if isinstance(value, int):
        replacements += [-1, float(value), str(value), value + 2**32, 2**53]
    elif isinstance(value, str):
        replacements += [
            "",
            value + "\n",
            value + "====",
            value.rstrip("="),
            value.replace("/", "_"),
        ]
        if match := re.fullmatch("(.*)([^=])(=+)", value):
            # The next base64 digit differs only in a bit that the padding discards.
            digits = string.ascii_uppercase + string.ascii_lowercase + string.digits + "+/"
            replacements.append(match[1] + digits[digits.index(match[2]) + 1] + match[3])
    elif isinstance(value, list):
        replacements += [value[1:], value[:1] * 32, value[:1] * 33]
    elif isinstance(value, dict):
        replacements.append({**value, "__proto__": {}})
        replacements += [{key: value[key] for key in value if key != name} for name in value]
    for index, replacement in enumerate(replacements):
        if repr(replacement) != repr(value):
            yield f"{path} #{index} {replacement!r:.60}", replacement
    if isinstance(value, dict | list):
        for key in value if isinstance(value, dict) else range(min(len(value), 1)):
            for description, member in iterate_mutations(value[key], f"{path}/{key}"):
                mutated = copy.copy(value)
                mutated[key] = member
                yield description, mutated


@for_each_version
def test_reply_vectors_fail_at_the_expected_step(prefix, tmp_path):
    (base,), cases = read_vectors(prefix + "base.json"), read_cases(prefix)
    inputs = {
        case["name"]: build_answer_inputs(apply_merge_patch(base, case["patch"])) for case in cases
    }
    reports = create_reports(inputs, tmp_path)
    assert {name: get_failed_step(report) for name, report in reports.items()} == {
        case["name"]: case["failed_step"] for case in cases
    }


@pytest.mark.parametrize(
    "prefix", ["", "v2/", "v3/", "v4/", "v5/"], ids=["v1", "v2", "v3", "v4", "v5"]
)
def test_bundle_vectors_fail_at_the_expected_step(prefix, tmp_path):
    bundle, vectors = (
        json.loads((BUNDLE_DIRECTORY / prefix / name).read_bytes())
        for name in ("bundle.json", "cases.json")
    )
    cases = vectors["cases"]
    inputs = {
        case["name"]: build_bundle_inputs(
            jsonpatch.apply_patch(bundle, case["patch"]), prefix + case["genesis"]
        )
        for case in cases
    }
    reports = create_reports(inputs, tmp_path)
    assert {name: get_failed_step(report) for name, report in reports.items()} == {
        case["name"]: case["failed_step"] for case in cases
    }
    assert reports["unchanged"]["reviewId"] == vectors["review_id"]


def convert_all_fields(value):
    """Unlike `msgspec.to_builtins`, keep the fields that have their defaults."""
    if isinstance(value, msgspec.Struct):
        return {name: convert_all_fields(getattr(value, name)) for name in value.__struct_fields__}
    return list(map(convert_all_fields, value)) if isinstance(value, tuple) else value


def test_every_policy_field_is_parsed_and_hashed_as_in_python(tmp_path):
    light_gateway = replace(POLICY.gateways[0], name="gateway-1", has_ledger=False)
    extensions = {
        "rules_version": 2,
        "gateways": (*POLICY.gateways, light_gateway),
        "model_settings": (ModelSettings(bytes(32), "clauses", 3),),
        "caches": ("http://cache.example",),
        "operator_key": bytes(32),
        "sealed_secrets": b"sealed",
        "secret_generation": 1,
    }
    policy = replace(POLICY, rules_version=2)
    files = {
        name: replace(GENESIS, policy=replace(policy, **{name: value}))
        for name, value in extensions.items()
    }
    inputs = {
        name: build_answer_inputs(BASE)
        | {"genesis": msgspec.json.encode(convert_all_fields(genesis))}
        for name, genesis in files.items()
    }
    reports = create_reports(inputs, tmp_path)
    assert {name: report.get("networkId") for name, report in reports.items()} == {
        name: genesis.compute_network_id().hex() for name, genesis in files.items()
    }


def test_quorum_and_signature_vectors_pass():
    output = run_node_command("node", "--test", "--test-reporter=tap", "tests/primitives.test.js")
    assert re.search(r"^# pass [1-9]", output, re.MULTILINE)


@for_each_version
def test_mutated_replies_fail_at_the_same_step_as_in_python(prefix, tmp_path):
    (base,) = read_vectors(prefix + "base.json")
    replies = dict(iterate_mutations(base["reply"]))
    inputs = build_answer_inputs(base) | {"evidence": "\n".join(map(json.dumps, replies.values()))}
    rows = create_reports({"mutated": inputs}, tmp_path)["mutated"]["rows"]
    assert dict(zip(replies, map(get_failed_step, rows), strict=True)) == {
        name: find_python_failed_step(base | {"reply": reply}) for name, reply in replies.items()
    }


@for_each_version
def test_mutated_genesis_files_fail_at_the_same_step_as_in_python(prefix, tmp_path):
    (base,) = read_vectors(prefix + "base.json")
    documents = {
        name: base | {"genesis": genesis} for name, genesis in iterate_mutations(base["genesis"])
    }
    inputs = {name: build_answer_inputs(document) for name, document in documents.items()}
    reports = create_reports(inputs, tmp_path)
    assert {name: get_failed_step(report) for name, report in reports.items()} == {
        name: find_python_failed_step(document) for name, document in documents.items()
    }


def test_dishonest_count_above_roster_size_has_no_quorum(tmp_path):
    ranks_by_segment = dict.fromkeys(range(6), range(100))
    reply = issue_answer(draw_fields={"dishonest_count": 601}, ranks_by_segment=ranks_by_segment)
    document = BASE | {"reply": msgspec.to_builtins(reply)}
    report = create_reports({"answer": build_answer_inputs(document)}, tmp_path)["answer"]
    assert get_failed_step(report) == find_python_failed_step(document) == "quorum"


def test_repeated_epoch_records_are_reported_for_their_input(tmp_path):
    inputs = build_answer_inputs(BASE)
    inputs["epochs"] += "\n" + inputs["epochs"]
    assert create_reports({"repeated": inputs}, tmp_path)["repeated"]["inputName"] == "epochs"


def test_replies_on_one_line_are_verified(tmp_path):
    inputs = build_answer_inputs(BASE) | {"evidence": json.dumps(BASE["reply"]) * 2}
    report = create_reports({"joined": inputs}, tmp_path)["joined"]
    assert [row.get("status") for row in report.get("rows", ())] == ["certified"] * 2


def test_only_braces_between_replies_split_a_line(tmp_path):
    line, other_line = json.dumps(BASE["reply"]), json.dumps(BASE["reply"] | {"text": '\\"}{'})
    content = f"{line}{other_line}, {line}\n{line} {line[:100]}\n{line}"
    inputs = build_answer_inputs(BASE) | {"evidence": content}
    rows = create_reports({"joined": inputs}, tmp_path)["joined"]["rows"]
    failed_steps = list(map(get_failed_step, rows))
    assert failed_steps[1] not in (None, "format")
    assert failed_steps[:1] + failed_steps[2:] == [None, None, None, "format", None]


def test_layout_of_an_answer_file_does_not_change_its_rows(tmp_path):
    line = json.dumps(BASE["reply"])
    contents = {
        "lines": f"{line}\n{line}",
        "windows": f"\ufeff\r\n{line}\r\n \r\n{line}\r\n\r\n",
        "array": json.dumps([BASE["reply"]] * 2, indent=2, sort_keys=True, ensure_ascii=False),
        "indented": (json.dumps(BASE["reply"], indent=2) + "\n") * 2,
        "truncated": f"{line}\n{line[:100]}",
    }
    inputs = {
        name: build_answer_inputs(BASE) | {"evidence": text} for name, text in contents.items()
    }
    reports = create_reports(inputs, tmp_path)
    assert [row["status"] for row in reports["lines"]["rows"]] == ["certified"] * 2
    assert reports["lines"] == reports["windows"] == reports["array"] == reports["indented"]
    assert list(map(get_failed_step, reports["truncated"]["rows"])) == [None, "format"]


@pytest.mark.parametrize(
    "content",
    ["", "[]", "null", b"{\xff}", "[" * 100_000 + "]" * 100_000, "{}\n" * 20_001],
    ids=["empty", "no replies", "null", "not UTF-8", "deeply nested", "too many replies"],
)
def test_malformed_evidence_fails_the_format_step_once(content, tmp_path):
    inputs = build_answer_inputs(BASE) | {"evidence": content}
    report = create_reports({"malformed": inputs}, tmp_path)["malformed"]
    assert get_failed_step(report) == "format"
    assert len(report.get("rows", [])) <= 1


def test_original_document_must_have_the_bundle_hash(tmp_path):
    original = (BUNDLE_DIRECTORY / "contract.txt").read_bytes()
    contents = {"original": original, "edited": original + b"\n", "empty": b""}
    inputs = {
        name: build_bundle_inputs(BUNDLE) | {"document": data} for name, data in contents.items()
    }
    reports = create_reports(inputs, tmp_path)
    assert list(map(get_failed_step, reports.values())) == [None, "document", "document"]


def test_concatenated_files_of_any_layout_are_verified(tmp_path):
    reply = BASE["reply"]
    layouts = [
        json.dumps(value, indent=indent) for value in (reply, [reply]) for indent in (None, 2)
    ]
    inputs = {
        f"{first}-{second}-{index}": build_answer_inputs(BASE)
        | {"evidence": f"{layouts[first]}{separator}{layouts[second]}\n{layouts[0]}"}
        for first in range(len(layouts))
        for second in range(len(layouts))
        for index, separator in enumerate(["", "\n", "\ufeff", "\r\n\ufeff"])
    }
    statuses = {
        name: [row.get("status") for row in report.get("rows", ())]
        for name, report in create_reports(inputs, tmp_path).items()
    }
    assert statuses == {name: ["certified"] * 3 for name in inputs}


def test_empty_and_nested_arrays_give_the_replies_of_the_python_reader(tmp_path):
    layouts = ["[]\n@", "@\n[ ]\n@\n", "@[]", "[@][][@]", "[@,[]]", "[[@],[],[@,@]]", "[]\n[[@]]"]
    layouts.append("[" * 20_000 + "@" + "]" * 20_000)
    contents = [layout.replace("@", json.dumps(BASE["reply"])) for layout in layouts]
    inputs = {
        str(index): build_answer_inputs(BASE) | {"evidence": content}
        for index, content in enumerate(contents)
    }
    reports = create_reports(inputs, tmp_path)
    for index, layout in enumerate(layouts):
        documents = [document for _, document in iterate_documents(StringIO(contents[index]))]
        assert documents == [BASE["reply"]] * layout.count("@")
        statuses = [row.get("status") for row in reports[str(index)].get("rows", ())]
        assert statuses == ["certified"] * len(documents), f"{index=}"


def test_file_boundaries_inside_a_string_do_not_split_a_reply(tmp_path):
    altered = json.dumps(BASE["reply"] | {"text": '\\"][}\ufeff{'}, ensure_ascii=False)
    content = f"[{altered}][{json.dumps(BASE['reply'])}][{altered[:100]}"
    inputs = build_answer_inputs(BASE) | {"evidence": content}
    rows = create_reports({"joined": inputs}, tmp_path)["joined"].get("rows", ())
    failed_steps = list(map(get_failed_step, rows))
    assert failed_steps[1:] == [None, "format"]
    assert failed_steps[0] not in (None, "format")


@pytest.mark.parametrize("layout", ["[@],[]", "[@]\n["])
def test_stray_separators_have_the_same_verdict_in_both_verifiers(layout, tmp_path):
    content = layout.replace("@", json.dumps(BASE["reply"]))
    inputs = {"stray": build_answer_inputs(BASE) | {"evidence": content}}
    report = create_reports(inputs, tmp_path)["stray"]
    statuses = [row.get("status") for row in report.get("rows", ())]
    documents = [document for _, document in iterate_documents(StringIO(content))]
    assert (statuses == ["certified"]) == (documents == [BASE["reply"]])


def test_both_readers_accept_the_same_separators(tmp_path):
    record = {"status": "pending", "request_id": "a", "text": "],{"}
    accepted = ["@,@", "@\r@", "@\n\ufeff", "\n\ufeff@", "@,#\n@", "%\n%", "[@ , [ ],%]\n"]
    rejected = ["[@", "[@,@", "@]", "[@,]", "[,@]", "[@,,@]", "[@@]", "[@[]]", "@,", ",@", "@,\n@"]
    rejected += ["[@],@", "@,[@]", "[@,\ufeff@]", "@\f", "@\u00a0@", "[@}"]
    forms = {
        "@": json.dumps(record),
        "#": json.dumps(record, indent=2),
        "%": json.dumps(record, separators=(",\n", ":")),
    }
    contents = {layout: layout.translate(str.maketrans(forms)) for layout in accepted + rejected}
    inputs = {
        layout: build_answer_inputs(BASE) | {"evidence": content}
        for layout, content in contents.items()
    }
    for layout, report in create_reports(inputs, tmp_path).items():
        count = sum(map(layout.count, forms))
        statuses = [row["status"] for row in report.get("rows", ())]
        documents = [document for _, document in iterate_documents(StringIO(contents[layout]))]
        assert (statuses == ["pending"] * count) == (layout in accepted), f"{layout=}"
        assert (documents == [record] * count) == (layout in accepted), f"{layout=}"
