"""Resumption of a file job after refusals, erasure and a change of the default model."""

import asyncio
import fcntl
import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tests.client.fake_gateway import serve_gateways
from tests.support.network import TENANT_ID
from venire.client import Client
from venire.client.bulk import derive_request_id
from venire.client.errors import PrunedError
from venire.client.file_job import FileJob, ForeignOutputError
from venire.files import write_file_atomically
from venire.protocol import api


class RefusingClient:
    def __init__(self, network):
        self._refusal = network.refuse("Clause.")
        self.request_ids = []

    def verify_replies(self, replies, model):
        pass

    def infer_many(self, texts, *, request_ids, handle_reply, **options):
        for index, (text, request_id) in enumerate(zip(texts, request_ids, strict=True)):
            api.check_request_id(request_id)
            self.request_ids.append(request_id)
            last_id = derive_request_id(derive_request_id(request_id))
            handle_reply(index, replace(self._refusal, request_id=last_id, text=text))


def run_job(directory, client, records):
    (directory / "in.jsonl").write_text("\n".join(map(json.dumps, records)))
    job = FileJob(directory / "in.jsonl", directory / "out.jsonl")
    job.run(client, deadline_ms=600_000, model=None, advance_progress=lambda count: None)
    return [job.replies[index] for index in range(len(records))]


@pytest.fixture
async def gateway(network):
    async with serve_gateways(network, 1) as [gateway]:
        yield gateway


@pytest.fixture
def client(gateway, genesis_path):
    with Client([gateway.url], api.format_api_key(TENANT_ID, b"secret"), genesis_path) as client:
        yield client


@pytest.mark.parametrize("request_id", [None, "own", "a" * 199, "a" * 256], ids=list("abcd"))
def test_job_resumes_after_any_number_of_refused_runs(network, tmp_path, request_id):
    client = RefusingClient(network)
    for _ in range(40):
        run_job(tmp_path, client, [{"text": "Clause.", "request_id": request_id}])
    assert len(set(client.request_ids)) == 40
    assert len((tmp_path / "out.jsonl").read_text().splitlines()) == 1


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
    assert [reply.status for reply in replies] == ["certified"] * 3
    assert await asyncio.to_thread(run_job, tmp_path, client, records) == replies
    records.append({"text": "Own.", "request_id": "erased"})
    with pytest.raises(PrunedError, match="'erased'"):
        await asyncio.to_thread(run_job, tmp_path, client, records)


async def test_resumed_job_pins_the_model_of_its_stored_replies(client, tmp_path, monkeypatch):
    [reply] = await asyncio.to_thread(run_job, tmp_path, client, [{"text": "First."}])
    models, infer_many = [], client.infer_many

    def record_model(texts, **options):
        models.append(options["model"])
        return infer_many(texts, **options)

    monkeypatch.setattr(client, "infer_many", record_model)
    await asyncio.to_thread(run_job, tmp_path, client, [{"text": "First."}, {"text": "Second."}])
    assert models == [reply.certificate.evidence.model_id.hex()]


def test_output_is_written_through_a_symbolic_link(network, tmp_path):
    (tmp_path / "out.jsonl").symlink_to("target.jsonl")
    run_job(tmp_path, RefusingClient(network), [{"text": "Clause."}])
    assert (tmp_path / "out.jsonl").is_symlink()
    assert json.loads((tmp_path / "target.jsonl").read_text())["text"] == "Clause."


def test_only_one_of_two_overlapping_rewrites_succeeds(tmp_path, monkeypatch):
    barrier = threading.Barrier(2)

    def write_with_the_other_job(path, content):
        with suppress(threading.BrokenBarrierError):
            barrier.wait(1)  # It times out if the other job cannot pass its check meanwhile.
        write_file_atomically(path, content)

    monkeypatch.setattr("venire.client.file_job.write_file_atomically", write_with_the_other_job)
    (tmp_path / "in.jsonl").write_text('{"text": "Clause."}')
    jobs = [FileJob(tmp_path / "in.jsonl", tmp_path / "new" / "out.jsonl") for _ in range(2)]
    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(job._write_ordered_replies) for job in jobs]
    assert {type(future.exception()) for future in futures} == {type(None), ForeignOutputError}


def test_lock_on_the_output_directory_does_not_block_a_job(tmp_path):
    (tmp_path / "in.jsonl").write_text('{"text": "Clause."}')
    job = FileJob(tmp_path / "in.jsonl", tmp_path / "out.jsonl")
    with ThreadPoolExecutor(1) as executor:
        descriptor = os.open(tmp_path, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            executor.submit(job._write_ordered_replies).result(timeout=20)
        finally:
            os.close(descriptor)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["in.jsonl", "out.jsonl"]
