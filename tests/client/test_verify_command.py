import asyncio
import json
import re
import shutil
from contextlib import suppress

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.client.fake_gateway import serve_gateways
from tests.client.mutations import mutate_bytes
from tests.support.commands import invoke_command
from tests.support.network import TENANT_ID
from venire.client.compression import compress_frame
from venire.client.export import export_public_log
from venire.client.public_log import PublicLogError, iterate_rounds
from venire.protocol.certificate import decode_reply


@pytest.fixture(scope="module")
def documents(network):
    replies = [network.infer("Short."), network.infer('[é\u2028"],\n' * 900), network.refuse("No.")]
    return json.loads(msgspec.json.encode(replies))


@pytest.fixture(scope="module")
def log_directory(network, documents, tmp_path_factory):
    async def export_log():
        async with serve_gateways(network, 1) as [gateway]:
            await export_public_log(gateway.url, directory)

    directory = tmp_path_factory.mktemp("log")
    asyncio.run(export_log())
    return directory


@pytest.fixture(scope="module")
def run_verify(log_directory, genesis_path, tmp_path_factory):
    path = tmp_path_factory.mktemp("answers") / "answers.json"

    def run(content, *options, directory=log_directory):
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        arguments = ["verify", path, "--log", directory, "--genesis", genesis_path, *options]
        return invoke_command(*arguments)

    return run


FORMATS = {
    "lines": lambda documents: "\n".join(map(json.dumps, documents)),
    "windows": lambda documents: "\ufeff" + "\r\n\r\n".join(map(json.dumps, documents)) + "\r\n",
    "array": lambda documents: json.dumps(documents, ensure_ascii=False),
    "indented": lambda documents: json.dumps(documents, indent=4, sort_keys=True),
    "concatenated": lambda documents: "".join(json.dumps(item, indent=2) for item in documents),
}


@pytest.mark.parametrize("format_name", FORMATS)
def test_every_saved_format_verifies_across_buffer_boundaries(run_verify, documents, format_name):
    result = run_verify(FORMATS[format_name](documents * 200), "--tenant", TENANT_ID.hex())
    assert result.exit_code == 0, result.output
    assert f"tenant {TENANT_ID.hex()}: 400 certified, 200 refused" in result.stdout


def test_altered_reply_is_reported_with_its_line(run_verify, documents):
    result = run_verify(FORMATS["windows"]([*documents, documents[0] | {"text": "Altered."}]))
    assert result.exit_code == 1
    assert "FAILED reply 4 (line 7)" in result.stderr
    assert "1 of 4 replies do not verify" in result.stderr


def test_other_tenant_is_rejected(run_verify, documents):
    result = run_verify(json.dumps(documents), "--tenant", "00" * 16)
    assert result.exit_code == 1
    assert f"is for tenant {TENANT_ID.hex()}" in result.stderr


def test_bundle_with_a_log_is_a_usage_error(run_verify, documents):
    result = run_verify(json.dumps({"format": "venire-review", "replies": documents}))
    assert result.exit_code == 2
    assert "is a bundle: omit --log" in result.stderr


def test_duplicate_member_cannot_hide_a_forged_value(run_verify, documents):
    result = run_verify('{"text": "Forged.", ' + json.dumps(documents[0])[1:])
    assert result.exit_code == 1
    assert "same name" in result.stderr


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("", "holds no reply"),
        ("[]\n", "holds no reply"),
        ("null", "Expected `object`"),
        ('\n{"request_id": ', "line 2: malformed JSON"),
        pytest.param('{"a":' * 100_000, "malformed JSON", id="nested"),
        ('{"request_id": "a", "status": "pending", "text": "a"}', "status='pending'"),
        ('{"request_id": "a", "status": "pending", "text": "\\ud800"}', "surrogate"),
        ("{}".encode("utf-16"), "not UTF-8"),
    ],
)
def test_file_without_a_valid_reply_fails_with_its_cause(run_verify, content, cause):
    result = run_verify(content)
    assert result.exit_code == 1
    assert cause in result.stderr


@settings(derandomize=True, deadline=None, max_examples=150)
@given(data=st.data())
def test_mutated_reply_verifies_only_if_its_value_is_unchanged(run_verify, documents, data):
    original = json.dumps(documents[0]).encode()
    content = data.draw(mutate_bytes(original))
    if run_verify(content).exit_code == 0:
        document = content[content.index(b"{") : content.rindex(b"}") + 1]
        assert decode_reply(document) == decode_reply(original)


@settings(derandomize=True, deadline=None, max_examples=120)
@given(data=st.data())
def test_mutated_log_never_crashes_or_accepts_a_forgery(
    run_verify, documents, log_directory, tmp_path_factory, data
):
    directory = tmp_path_factory.getbasetemp() / "mutated-log"
    shutil.copytree(log_directory, directory, dirs_exist_ok=True)
    path = data.draw(st.sampled_from(sorted(directory.rglob("*.json*"))))
    path.write_bytes(data.draw(mutate_bytes(path.read_bytes())))
    forgery = json.dumps(documents[0] | {"text": "Forged."})
    assert run_verify(forgery, directory=directory).exit_code == 1
    with suppress(PublicLogError):
        numbers = [signed.header.round for signed in iterate_rounds(directory)]
        assert numbers == list(range(1, len(numbers) + 1))


@pytest.mark.parametrize(
    "line",
    [b'{"request_id": "a', b'{"text":', b'{"text": "\xc3', b"notes", b"x" * 3_000_000],
    ids=len,
)
def test_lines_after_a_malformed_one_are_verified(run_verify, documents, line):
    genuine, altered = (json.dumps(documents[0] | edit).encode() for edit in ({}, {"text": "A."}))
    result = run_verify(b"\n".join([genuine, line, genuine, altered, genuine]))
    assert "FAILED reply 2, line 2: malformed JSON" in result.stderr
    assert "FAILED reply 4 (line 4)" in result.stderr
    assert "2 of 5 replies do not verify" in result.stderr


@pytest.mark.parametrize(
    ("text", "has_category"),
    [("The sky is blue.", False), ("This Agreement is governed by the laws of Oregon.", True)],
)
def test_category_may_be_omitted_only_if_it_is_null(run_verify, network, text, has_category):
    document = json.loads(msgspec.json.encode(network.infer(text)))
    assert (document["output"].pop("category") is not None) == has_category
    assert run_verify(json.dumps(document)).exit_code == int(has_category)


@pytest.mark.parametrize(
    ("layout", "cause"),
    [
        ("[@,\n@", "reply 3, line 2: malformed JSON: the file ends inside an array"),
        ("@,\n@,\n", "reply 2, line 1: malformed JSON: unexpected ','"),
        ("[@\n@]", "reply 2, line 2: malformed JSON: unexpected '{'"),
    ],
)
def test_array_syntax_error_fails_once_and_the_replies_verify(run_verify, documents, layout, cause):
    result = run_verify(layout.replace("@", json.dumps(documents[0])))
    assert result.exit_code == 1
    assert cause in result.stderr
    assert "1 of 3 replies do not verify" in result.stderr


def test_compressed_file_verifies_unless_it_is_truncated_or_damaged(run_verify, documents):
    content = compress_frame(FORMATS["lines"](documents).encode() + b"\n") * 2
    assert "Verified 6 of 6" in run_verify(content).stdout
    assert "Verified 3 of 3" in run_verify(compress_frame(json.dumps(documents).encode())).stdout
    for altered, cause in ((content[:-1], "truncated"), (content[:-1] + b"?", "damaged")):
        result = run_verify(altered)
        assert (result.exit_code, cause in result.stderr) == (1, True)


def test_workers_report_each_failure_with_its_number(run_verify, documents, monkeypatch):
    monkeypatch.setattr("venire.client.file_verification._BLOCK_REPLY_COUNT", 4)
    monkeypatch.setattr("venire.client.file_verification.count_usable_cores", lambda: 2)
    forgery = documents[0] | {"text": "Forged."}
    lines = FORMATS["lines"]([*documents * 5, forgery, *documents * 2])
    result = run_verify(lines + "\n" + FORMATS["indented"]([*documents, forgery]))
    assert re.findall(r"FAILED reply (\d+)", result.stderr) == ["16", "26"]
    assert "16 certified, 8 refused" in result.stdout
    assert "2 of 26 replies do not verify" in result.stderr


def test_fields_cannot_hide_a_second_member(run_verify, documents):
    line = msgspec.json.encode(documents[0] | {"fields": {}})
    assert run_verify(line).exit_code == 0
    assert "same name" in run_verify(b'{"text":"Forged.",' + line[1:] + b"\n").stderr
