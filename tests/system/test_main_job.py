import os

import msgspec
import pytest

from tests.support.waiting import wait_until
from tests.system.helpers import (
    fetch_status,
    finish_command,
    open_client,
    run_command,
    start_command,
)
from venire.cluster.demo import SAMPLE_CLAUSES
from venire.model.reference import ReferenceEngine
from venire.model.weights import load_model


@pytest.mark.parametrize("log_backend", ["embedded", "etcd"])
def test_answers_among_forgers_equal_the_reference_and_verify_offline(
    start_cluster, tmp_path, log_backend
):
    cluster = start_cluster(15, log_backend=log_backend, dishonest_share=0.2, strategy="forge")
    texts = [f"{index}. {text}" for index in range(5) for text in SAMPLE_CLAUSES]
    with open_client(cluster.config_path) as client:
        replies = client.infer_many(texts)
    wait_until(lambda: fetch_status(cluster.config_path).eviction_count)
    exited = wait_until(lambda: [item for item in cluster.list_processes() if item.pid is None])
    assert {status.strategy for status in exited} == {"forge"}
    run_command(f"export --url {cluster.gateway_urls[1]} --output {tmp_path}/log")
    cluster.down()

    expected_logits = ReferenceEngine(load_model()).run_model([text.encode() for text in texts])
    assert [reply.output.logits for reply in replies] == list(map(tuple, expected_logits))
    (tmp_path / "answers.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(replies))
    output = run_command(
        f"verify {tmp_path}/answers.jsonl --log {tmp_path}/log --genesis {cluster.genesis_path}"
    )
    assert "Verified 30 of 30" in output


def test_demo_verifies_rejects_tampering_and_cleans_up(tmp_path):
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    output = finish_command(start_command("demo --nodes 10", env=environment))
    assert "All 6 certificates verify" in output
    assert "the logits are not the certified output" in output
    assert list(tmp_path.iterdir()) == []
