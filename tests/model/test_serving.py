import msgspec
import pytest
from msgspec.structs import replace

from tests.model.checkpoints import MAX_TOKEN_COUNT, write_checkpoint
from tests.system.helpers import (
    CLAUSE,
    DEADLINE_MS,
    certify_clause,
    export_verifier,
    open_client,
    run_command,
)
from venire.model.reference import ReferenceEngine
from venire.model.weights import load_model
from venire.protocol.errors import VerificationError


@pytest.mark.parametrize("labels", [(), ("no", "yes")], ids=["embedding", "classifier"])
def test_imported_model_gives_answers_that_verify_offline(start_cluster, tmp_path, labels):
    source, model_path = (
        write_checkpoint(tmp_path / "source", labels=labels),
        tmp_path / "Tiny.model",
    )
    model_id = run_command(f"model import {source} --output {model_path}")
    cluster = start_cluster(
        5,
        gateway_count=1,
        signer_count=1,
        model_paths=[model_path],
        dishonest_share=0.2,
        strategy="forge",
    )
    texts = [CLAUSE, "", "law " * MAX_TOKEN_COUNT]
    replies = [certify_clause(cluster.config_path, text) for text in texts]
    options = f"--operator {cluster.layout.operator_directory} --config {cluster.config_path}"
    run_command(f"admin model set-name {model_id} Tiny {options}", expected_error="name")
    run_command(f"admin model set-name {model_id} renamed {options}")
    with open_client(cluster.config_path) as client:
        named_reply = client.infer(CLAUSE, model="renamed", deadline_ms=DEADLINE_MS)
    assert named_reply.output == replies[0].output
    verifier = export_verifier(cluster.config_path, tmp_path / "log")
    cluster.down()

    outputs = [reply.output for reply in replies]
    assert outputs == ReferenceEngine(load_model(model_path)).compute_outputs(texts)
    assert [output.error for output in outputs] == [None, None, "text_too_long"]
    assert verifier.verify_evidence(replies[0].certificate).model_name == "tiny"
    (tmp_path / "answers.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(replies))
    arguments = f"{tmp_path}/answers.jsonl --log {tmp_path}/log --genesis {cluster.genesis_path}"
    assert "Verified 3 of 3" in run_command(f"verify {arguments}")
    changes = {"token_count": 7, "confidence": 1.0, "category": "other", "embedding": (0.0,) * 72}
    for reply in replies:
        for name, value in changes.items():
            with pytest.raises(VerificationError):
                verifier.verify_reply(replace(reply, output=replace(reply.output, **{name: value})))
