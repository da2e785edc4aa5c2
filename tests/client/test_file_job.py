"""Resumption of a file job after kills, refusals, erasure and changes of its input."""

import asyncio
import fcntl
import json
import os
from random import Random
from unittest.mock import Mock

import pytest
import zstandard
from msgspec.structs import replace

from tests.client.fake_gateway import serve_gateways
from tests.support.network import TENANT_ID
from venire.client import AsyncClient, Client
from venire.client.bulk import derive_request_id
from venire.client.compression import StreamDecompressor, compress_frame
from venire.client.errors import AuthenticationError, PrunedError
from venire.client.file_job.job import run_file_job
from venire.client.file_job.output import ForeignOutputError, OutputFile
from venire.files import lock_output
from venire.model.datasets import DatasetError
from venire.protocol import api
from venire.protocol.errors import VerificationError

API_KEY = api.format_api_key(TENANT_ID, b"secret")
OUTPUT_NAMES = ["out.jsonl", "out.jsonl.zst"]


class ScriptedNetwork:
    """Replaces a client's calls. Its replies are well formed, but do not verify."""

    def __init__(self, network):
        self._answer, self._refusal = network.infer("Clause."), network.refuse("Clause.")
        self.request_ids = []
        self.is_refused = lambda text: False
        self.error = None
        self.verified_count = 0

    async def submit_chunk(self, submissions, options, handle_result):
        self.request_ids += [submission.request_id for submission in submissions]
        if self.error:
            raise self.error
        for index, submission in enumerate(submissions):
            submission.check_limits()
            request_id, reply = submission.request_id, self._answer
            if self.is_refused(submission.text):
                request_id, reply = derive_request_id(derive_request_id(request_id)), self._refusal
            handle_result(index, replace(reply, request_id=request_id, text=submission.text))

    async def verify_replies(self, replies, model):
        self.verified_count += len(replies)


@pytest.fixture
def script(network, monkeypatch):
    script = ScriptedNetwork(network)
    monkeypatch.setattr(AsyncClient, "submit_chunk", script.submit_chunk)
    monkeypatch.setattr(AsyncClient, "verify_replies", script.verify_replies)
    return script


@pytest.fixture
def scripted_client(script, genesis_path):
    with Client(["https://gateway.invalid"], API_KEY, genesis_path) as client:
        yield client


@pytest.fixture
async def gateway(network):
    async with serve_gateways(network, 1) as [gateway]:
        yield gateway


@pytest.fixture
def client(gateway, genesis_path):
    with Client([gateway.url], API_KEY, genesis_path) as client:
        yield client


def read_output(path):
    data = path.read_bytes()
    if path.suffix == ".zst":
        data = b"".join((decompressor := StreamDecompressor()).decompress_chunk(data))
        assert not decompressor.is_inside_frame()
    return data


def run_job(directory, client, records, output_name="out.jsonl"):
    input_path, output_path = directory / "in.jsonl", directory / output_name
    input_path.write_text("\n".join(map(json.dumps, records)))
    summary = run_file_job(
        client, input_path, output_path, deadline_ms=600_000, model=None, progress=Mock()
    )
    if summary.first_error:
        raise summary.first_error
    replies = list(map(json.loads, read_output(output_path).splitlines()))
    assert [reply["text"] for reply in replies] == [record["text"] for record in records]
    assert summary.outcome_counts["refused"] == sum("reason" in reply for reply in replies)
    return replies


@pytest.mark.parametrize("request_id", [None, "own", "a" * 199, "a" * 256], ids=list("abcd"))
def test_job_resumes_after_any_number_of_refused_runs(
    script, scripted_client, tmp_path, request_id
):
    script.is_refused = lambda text: True
    for _ in range(40):
        run_job(tmp_path, scripted_client, [{"text": "Clause.", "request_id": request_id}])
    assert len(set(script.request_ids)) == 40
    assert len((tmp_path / "out.jsonl").read_text().splitlines()) == 1


@pytest.mark.parametrize("output_name", OUTPUT_NAMES)
def test_job_that_is_killed_at_any_byte_uses_no_new_id(
    script, scripted_client, tmp_path, monkeypatch, output_name
):
    monkeypatch.setattr("venire.client.window.MIN_CALL_SIZE", 2)
    records, path = (
        [{"text": f"Clause {i % 5}.", "page": i} for i in range(6)],
        tmp_path / output_name,
    )
    script.error = AuthenticationError("injected")
    with pytest.raises(AuthenticationError):
        run_job(tmp_path, scripted_client, records, output_name)
    first_ids, script.error = set(script.request_ids), None
    [prefix_path] = tmp_path.glob(".venire-*")
    prefix = prefix_path.read_bytes()
    expected_replies = run_job(tmp_path, scripted_client, records, output_name)
    content = path.read_bytes()
    # Every byte around the ends of the frames and lines, and a sample of the others.
    separator = zstandard.FRAME_HEADER if path.suffix == ".zst" else b'{"request_id"'
    ends = [0, content.index(separator, 1), len(content)]
    sizes = {end + offset for end in ends for offset in range(-6, 24)}
    sizes |= set(Random(0).sample(range(len(content)), 30))
    for size in sorted(sizes.intersection(range(len(content)))):
        path.write_bytes(content[:size])
        prefix_path.write_bytes(prefix)
        assert run_job(tmp_path, scripted_client, records, output_name) == expected_replies, size
    assert set(script.request_ids) == {item["request_id"] for item in expected_replies}
    assert first_ids
    assert sorted(item.name for item in tmp_path.iterdir()) == ["in.jsonl", output_name]


@pytest.mark.parametrize("output_name", OUTPUT_NAMES)
def test_changed_input_and_shuffled_output_submit_only_what_is_missing(
    script, scripted_client, tmp_path, output_name
):
    random, records, certified_texts = Random(1), [], set()
    path = tmp_path / output_name
    for _ in range(25):
        for number in random.sample(range(200), 8):
            request_id = (
                random.choice([f"id/{number}", f"id/{number}~retry"]) if number % 2 else None
            )
            records.append({"text": f"Clause {number}.", "request_id": request_id})
        random.shuffle(records)
        for record in random.sample(records, 3):
            record["page"] = random.randrange(100)
        refused_texts = {record["text"] for record in random.sample(records, 3)}
        script.is_refused, script.request_ids = refused_texts.__contains__, []
        replies = run_job(tmp_path, scripted_client, records, output_name)
        assert len(script.request_ids) <= len(records) - len(certified_texts)
        for record, reply in zip(records, replies, strict=True):
            assert reply.get("fields", {}).get("page") == record.get("page")
            assert reply["request_id"].startswith(record["request_id"] or "file-")
            assert reply["status"] == "certified" or record["text"] in refused_texts
        certified_texts = {reply["text"] for reply in replies if reply["status"] == "certified"}
        lines = read_output(path).splitlines(keepends=True)
        data = b"".join(random.sample(lines, len(lines)))
        path.write_bytes(compress_frame(data) if path.suffix == ".zst" else data)


def interrupt_job(directory, client, records, output_name, *, block_count):
    """End the job after `block_count` blocks of two records, and return the output's sizes."""
    append_block, sizes = OutputFile.append_block, []

    def append_and_count(output, block, **options):
        append_block(output, block, **options)
        sizes.append(output.get_size_bytes())
        if len(sizes) == block_count:
            raise InterruptedError

    with pytest.MonkeyPatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr("venire.client.window.MIN_CALL_SIZE", 2)
        patch.setattr("venire.client.window.MAX_CALL_SIZE", 2)
        patch.setattr(OutputFile, "append_block", append_and_count)
        run_job(directory, client, records, output_name)
    return sizes


@pytest.mark.parametrize("output_name", OUTPUT_NAMES)
@pytest.mark.parametrize("written_share", [0, 0.5, 1])
def test_interrupted_job_continues_from_its_checkpoint(
    script, scripted_client, tmp_path, monkeypatch, output_name, written_share
):
    monkeypatch.setattr("venire.client.file_job.reading._BLOCK_SIZE_BYTES", 100)
    records = [{"text": f"Clause {i}.", "request_id": i if i % 2 else None} for i in range(16)]
    for _ in range(2):
        start, end = interrupt_job(tmp_path, scripted_client, records, output_name, block_count=2)
        os.truncate(tmp_path / output_name, start + int(written_share * (end - start)))
    first_ids, script.request_ids = set(script.request_ids), []
    replies = run_job(tmp_path, scripted_client, records, output_name)
    saved_count = 8 if written_share == 1 else 4
    assert script.request_ids == [reply["request_id"] for reply in replies[saved_count:]]
    assert first_ids <= {reply["request_id"] for reply in replies}
    assert script.verified_count == 0
    assert sorted(item.name for item in tmp_path.iterdir()) == ["in.jsonl", output_name]


@pytest.mark.parametrize("change", ["output", "appended", "checkpoint", "input", "key", "refusal"])
def test_checkpoint_is_not_used_after_a_change(
    script, scripted_client, genesis_path, tmp_path, change
):
    records, path = [{"text": f"Clause {index}."} for index in range(8)], tmp_path / "out.jsonl"
    script.is_refused = lambda text: (change, text) == ("refusal", "Clause 0.")
    interrupt_job(tmp_path, scripted_client, records, path.name, block_count=2)
    script.is_refused, content = lambda text: False, path.read_bytes()
    if change == "output":
        path.write_bytes(content.replace(b'"leaf_index":0', b'"leaf_index":1', 1))
    elif change == "appended":
        path.write_bytes(content + content.splitlines(keepends=True)[0])
    elif change == "checkpoint":
        [checkpoint_path] = tmp_path.glob("*.checkpoint")
        checkpoint_path.write_text(checkpoint_path.read_text().replace(",4,0,", ",5,0,"))
    elif change == "input":
        records[0]["page"] = 1
    api_key = API_KEY + "00" * (change == "key")
    with Client(["https://gateway.invalid"], api_key, genesis_path) as client:
        replies = run_job(tmp_path, client, records)
    assert script.verified_count == 4 + (change == "appended")
    assert [reply["status"] for reply in replies] == ["certified"] * 8
    assert ("fields" in replies[0]) == (change == "input")


def test_job_writes_checkpoints_again_after_a_full_verification(script, scripted_client, tmp_path):
    records = [{"text": f"Clause {index}."} for index in range(8)]
    run_job(tmp_path, scripted_client, records[:2])
    interrupt_job(tmp_path, scripted_client, records, "out.jsonl", block_count=1)
    run_job(tmp_path, scripted_client, records)
    assert script.verified_count == 2


def test_finished_job_submits_and_rewrites_nothing(script, scripted_client, tmp_path):
    records = [{"text": "Same.", "page": 1}, {"text": "Same.", "page": 2}, {"text": "Other."}]
    run_job(tmp_path, scripted_client, records)
    inode, script.request_ids = (tmp_path / "out.jsonl").stat().st_ino, []
    run_job(tmp_path, scripted_client, records)
    assert (script.request_ids, (tmp_path / "out.jsonl").stat().st_ino) == ([], inode)


def test_repeated_id_with_another_text_is_reported_first(script, scripted_client, tmp_path):
    records = [{"text": text, "request_id": key} for key, text in ("aA", "bB", "aA", "bC", "aD")]
    with pytest.raises(DatasetError, match="record 4: an earlier record has request_id='b'"):
        run_job(tmp_path, scripted_client, records)
    assert script.request_ids == []


@pytest.mark.parametrize(
    "content",
    [b"notes\n", compress_frame(b"notes\n"), compress_frame(b'{"request_id":"a')],
    ids=["plain", "other_lines", "unfinished_line"],
)
def test_foreign_compressed_output_is_kept(scripted_client, tmp_path, content):
    (tmp_path / "out.jsonl.zst").write_bytes(content)
    with pytest.raises(ForeignOutputError):
        run_job(tmp_path, scripted_client, [{"text": "Clause."}], "out.jsonl.zst")
    assert (tmp_path / "out.jsonl.zst").read_bytes() == content


async def test_only_a_generated_id_is_replaced_after_its_erasure(
    network, gateway, client, tmp_path
):
    erased_ids = {}

    def erase_first_id(text, request_id):
        if text != "Kept." and erased_ids.setdefault(text, request_id) == request_id:
            return api.Problem(type="", title="", status=410, detail="", request_id=request_id)
        return network.infer(text, request_id)

    gateway.compute_result = erase_first_id
    records = [{"text": "Kept."}, {"text": "Erased."}, {"text": "Erased."}]
    replies = await asyncio.to_thread(run_job, tmp_path, client, records)
    assert [reply["status"] for reply in replies] == ["certified"] * 3
    assert await asyncio.to_thread(run_job, tmp_path, client, records) == replies
    records.append({"text": "Own.", "request_id": "erased"})
    with pytest.raises(PrunedError, match="'erased'"):
        await asyncio.to_thread(run_job, tmp_path, client, records)


@pytest.mark.parametrize("has_checkpoint", [False, True])
async def test_resumed_job_pins_the_model_of_its_stored_replies(
    network, client, tmp_path, monkeypatch, has_checkpoint
):
    records = [{"text": text} for text in ("First.", "Second.", "Third.")]
    if has_checkpoint:
        arguments = tmp_path, client, records, "out.jsonl"
        await asyncio.to_thread(interrupt_job, *arguments, block_count=1)
    else:
        await asyncio.to_thread(run_job, tmp_path, client, records[:2])
    models, submit_chunk = [], AsyncClient.submit_chunk

    def record_model(self, submissions, *arguments):
        models.extend(submission.model for submission in submissions)
        return submit_chunk(self, submissions, *arguments)

    monkeypatch.setattr(AsyncClient, "submit_chunk", record_model)
    await asyncio.to_thread(run_job, tmp_path, client, records)
    assert models == [network.genesis.policy.models[0].compute_model_id().hex()]


async def test_altered_saved_reply_is_rejected(client, tmp_path):
    await asyncio.to_thread(run_job, tmp_path, client, [{"text": "First."}])
    path = tmp_path / "out.jsonl"
    path.write_text(path.read_text().replace('"logits":[', '"logits":[0,'))
    with pytest.raises(VerificationError):
        await asyncio.to_thread(run_job, tmp_path, client, [{"text": "First."}])


def test_output_is_written_through_a_symbolic_link(scripted_client, tmp_path):
    (tmp_path / "out.jsonl").symlink_to("target.jsonl")
    run_job(tmp_path, scripted_client, [{"text": "Clause."}])
    run_job(tmp_path, scripted_client, [{"text": "First."}, {"text": "Clause."}])
    assert (tmp_path / "out.jsonl").is_symlink()
    assert len((tmp_path / "target.jsonl").read_text().splitlines()) == 2


def test_second_job_with_one_output_fails_at_once(script, scripted_client, tmp_path):
    with lock_output(tmp_path / "out.jsonl"), pytest.raises(ForeignOutputError, match="another"):
        run_job(tmp_path, scripted_client, [{"text": "Clause."}])
    assert script.request_ids == []


def test_lock_on_the_output_directory_does_not_block_a_job(scripted_client, tmp_path):
    descriptor = os.open(tmp_path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        run_job(tmp_path, scripted_client, [{"text": "Clause."}])
    finally:
        os.close(descriptor)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["in.jsonl", "out.jsonl"]
