"""`venire infer` with files, against a running cluster."""

import codecs
import json

import pytest
import zstandard

from tests.support.commands import invoke_command
from venire.client import AsyncClient
from venire.client.workers import WorkerPool
from venire.files import write_file_atomically

TEXTS = [
    "This Agreement shall be governed by the laws of the State of Oregon.",
    'Vendor shall maintain "general" liability insurance,\nof $2,000,000 per occurrence.',
    "This Agreement shall be governed by the laws of the State of Oregon.",
    "Buyer may inspect and audit the books and records during business hours.",
]
JSON_LINES = "".join(json.dumps({"text": text}) + "\n" for text in TEXTS)
CSV = "\ufeffText;Note\r\n" + "".join('"{}";\r\n'.format(t.replace('"', '""')) for t in TEXTS)


@pytest.fixture
def run_infer(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return lambda *arguments: invoke_command(
        "infer", *arguments, "--config", shared_cluster.config_path
    )


def read_replies(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


@pytest.mark.parametrize(("name", "content"), [("in.jsonl", JSON_LINES), ("in.csv", CSV)], ids=len)
def test_replies_follow_the_order_of_the_records(run_infer, tmp_path, name, content):
    (tmp_path / name).write_bytes(content.encode())
    assert run_infer("--file", name, "--output", "out.jsonl").exit_code == 0
    replies = read_replies(tmp_path / "out.jsonl")
    assert [reply["text"] for reply in replies] == TEXTS
    assert replies[0]["output"]["category"] == "governing_law"


def test_interrupted_job_resumes_with_the_same_answers(run_infer, tmp_path):
    (tmp_path / "in.jsonl").write_text(JSON_LINES)
    run_infer("--file", "in.jsonl", "--output", "out.jsonl")
    expected_content = (tmp_path / "out.jsonl").read_text()
    lines = expected_content.splitlines(keepends=True)
    (tmp_path / "out.jsonl").write_text(lines[3] + lines[1][:100])
    assert run_infer("--file", "in.jsonl", "--output", "out.jsonl").exit_code == 0
    assert (tmp_path / "out.jsonl").read_text() == expected_content


def test_conflict_keeps_the_other_replies(run_infer, tmp_path):
    run_infer("An earlier text.", "--request-id", "file-conflict/1")
    (tmp_path / "in.csv").write_text(
        "request_id,text\n" + "".join(f"file-conflict/{index},Clause.\n" for index in range(3))
    )
    result = run_infer("--file", "in.csv", "--output", "out.jsonl")
    assert (result.exit_code, "file-conflict/1" in result.stderr) == (1, True)
    request_ids = [reply["request_id"] for reply in read_replies(tmp_path / "out.jsonl")]
    assert request_ids == ["file-conflict/0", "file-conflict/2"]


def test_output_of_another_job_is_not_overwritten(run_infer, tmp_path):
    (tmp_path / "in.jsonl").write_text(JSON_LINES)
    for content in (JSON_LINES, "notes", run_infer("Another clause.").stdout):
        (tmp_path / "out.jsonl").write_text(content)
        result = run_infer("--file", "in.jsonl", "--output", "out.jsonl")
        assert (result.exit_code, "choose another output file" in result.stderr) == (1, True)
        assert (tmp_path / "out.jsonl").read_text() == content


@pytest.mark.parametrize("name", ["clauses.jsonl", "Clauses.XLSX", "my clauses"])
def test_file_name_is_not_submitted_as_a_text(run_infer, tmp_path, name):
    (tmp_path / "my clauses").touch()
    result = run_infer(name)
    assert (result.exit_code, "is a file name" in result.stderr) == (2, True)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("in.csv", "request_id,text\n1,Pay.\n2,\n"),
        ("in.tsv", "text\tnote\nPay.\t\n\u00a0\tlater\n"),
        ("in.jsonl", '{"text": "Pay."}\n\n{"text": " "}\n'),
    ],
)
def test_empty_record_is_reported_before_any_submission(run_infer, tmp_path, name, content):
    (tmp_path / name).write_text(content)
    result = run_infer("--file", name, "--output", "out.jsonl")
    assert (result.exit_code, f"{name}, line 3: `text` is empty" in result.stderr) == (1, True)
    assert not (tmp_path / "out.jsonl").exists()


@pytest.mark.parametrize("text", ["", " \n"])
def test_empty_text_is_not_submitted(run_infer, text):
    result = run_infer(text)
    assert (result.exit_code, result.stdout, "TEXT is empty" in result.stderr) == (2, "", True)


def test_text_outside_every_category_has_none(run_infer):
    result = run_infer("The sky is blue.")
    assert json.loads(result.stdout)["output"]["category"] is None
    assert "No category" in result.stderr


def test_last_line_without_a_newline_is_dropped_only_if_this_job_wrote_it(run_infer, tmp_path):
    (tmp_path / "in.csv").write_text("request_id,text\nlast-line/1,Clause.\n")
    own_reply = run_infer("Clause.", "--request-id", "last-line/1").stdout.strip()
    other_reply = run_infer("Another clause.").stdout.strip()
    for content in (
        other_reply * 2,
        own_reply + other_reply,
        other_reply[:-1],
        '{"request_id":7,"note":"unfinished',
    ):
        (tmp_path / "out.jsonl").write_text(content)
        result = run_infer("--file", "in.csv", "--output", "out.jsonl")
        assert (result.exit_code, "choose another output file" in result.stderr) == (1, True)
        assert (tmp_path / "out.jsonl").read_text() == content


@pytest.mark.parametrize("length", [5, 20, 100, -2])
def test_job_resumes_after_a_crash_within_its_first_reply(run_infer, tmp_path, length):
    (tmp_path / "in.jsonl").write_text(JSON_LINES)
    run_infer("--file", "in.jsonl", "--output", "out.jsonl")
    first_line = (tmp_path / "out.jsonl").read_text().splitlines()[0]
    (tmp_path / "out.jsonl").write_text(first_line[:length])
    assert run_infer("--file", "in.jsonl", "--output", "out.jsonl").exit_code == 0
    assert [reply["text"] for reply in read_replies(tmp_path / "out.jsonl")] == TEXTS


@pytest.mark.parametrize("saved_record_count", [0, 1])
def test_output_that_another_program_writes_meanwhile_is_kept(
    run_infer, tmp_path, monkeypatch, saved_record_count
):
    async def replace_output(client, *arguments, **options):
        write_file_atomically(tmp_path / "out.jsonl", b"other replies\n")
        return await method(client, *arguments, **options)

    (tmp_path / "in.jsonl").write_text(JSON_LINES)
    if saved_record_count:
        run_infer("--file", "in.jsonl", "--output", "out.jsonl")
    name = "verify_replies" if saved_record_count else "submit_chunk"
    method = getattr(AsyncClient, name)
    monkeypatch.setattr(AsyncClient, name, replace_output)
    result = run_infer("--file", "in.jsonl", "--output", "out.jsonl")
    assert (result.exit_code, "another process" in result.stderr) == (1, True)
    assert (tmp_path / "out.jsonl").read_text() == "other replies\n"


@pytest.mark.parametrize(
    ("name", "content", "expected_fields"),
    [
        (
            "in.jsonl",
            r'{"text": "Pay.", "page": NaN, "status": [1.10, 1e999], "fields": {"a": "\ud83d"}}',
            '{"page":null,"status":[1.10,1E+999],"fields":{"a":"\ufffd"}}',
        ),
        (
            "in.csv",
            f"Note,Text,Note,File Name,\n007,Pay.,=1+1,{'x' * 2_000_000},\n",
            f'{{"Note":"007","Note.1":"=1+1","File Name":"{"x" * 2_000_000}"}}',
        ),
    ],
    ids=["jsonl", "csv"],
)
@pytest.mark.parametrize("output_name", ["out.jsonl", "out.jsonl.zst"])
def test_other_fields_reach_an_output_that_verifies(
    run_infer, shared_cluster, tmp_path, name, content, expected_fields, output_name
):
    (tmp_path / name).write_text(content)
    assert run_infer("--file", name, "--output", output_name).exit_code == 0
    with (zstandard.open if output_name.endswith(".zst") else open)(output_name, "rb") as file:
        assert file.read().decode().endswith(f',"fields":{expected_fields}}}\n')
    invoke_command("export", "--config", shared_cluster.config_path, "--output", "log")
    result = invoke_command(
        "verify", output_name, "--log", "log", "--genesis", shared_cluster.genesis_path
    )
    assert (result.exit_code, "are not certified" in result.stdout) == (0, True)


def test_workers_give_the_same_output(run_infer, shared_cluster, tmp_path, monkeypatch):
    def record_task(pool, task):
        task_types.add(type(task).__name__)
        return run_task(pool, task)

    records = [{"text": f"Clause {index}.", "number": index} for index in range(600)]
    (tmp_path / "in.jsonl").write_text("\n".join(map(json.dumps, records)))
    task_types, run_task = set(), WorkerPool.run_task
    monkeypatch.setattr(WorkerPool, "run_task", record_task)
    monkeypatch.setattr("venire.client.tasks._MAX_LOCAL_ITEM_COUNT", 256)
    monkeypatch.setattr("venire.client.file_job.reading._BLOCK_SIZE_BYTES", 4096)
    monkeypatch.setattr("venire.client.asynchronous.count_usable_cores", lambda: 2)
    for _ in range(2):
        assert run_infer("--file", "in.jsonl", "--output", "out.jsonl").exit_code == 0
        replies = read_replies(tmp_path / "out.jsonl")
        assert [{"text": reply["text"], **reply["fields"]} for reply in replies] == records
    assert task_types == {"CheckRecords", "IndexRecords", "SubmitRecords", "CheckSavedReplies"}


@pytest.mark.parametrize(
    ("bad_line", "expected_message"),
    [
        (b"{", "line 1001: JSON is malformed"),
        (b'{"text": "\xff"}', "line 1001 is not UTF-8"),
        (b'{"text": "a", "request_id": "%b"}' % (b"a" * 300), "record 501: request_id"),
        (b'{"text": "a", "request_id": "7"}', "record 501: an earlier record has request_id='7'"),
    ],
    ids=["syntax", "encoding", "limit", "conflict"],
)
@pytest.mark.parametrize("newline", [b"\n", b"\r\n", b"\r"], ids=["lf", "crlf", "cr"])
def test_error_in_a_later_block_names_its_position_in_the_file(
    run_infer, tmp_path, monkeypatch, bad_line, expected_message, newline
):
    monkeypatch.setattr("venire.client.file_job.reading._BLOCK_SIZE_BYTES", 997)
    lines = [b'{"text": "Clause.", "request_id": "%d"}\n\n' % index for index in range(500)]
    content = b"".join([codecs.BOM_UTF8, *lines, bad_line + b"\n", *lines])
    (tmp_path / "in.jsonl").write_bytes(content.replace(b"\n", newline))
    result = run_infer("--file", "in.jsonl", "--output", "out.jsonl")
    assert result.exit_code != 0
    assert f"in.jsonl, {expected_message}" in result.output
    assert not (tmp_path / "out.jsonl").exists()
