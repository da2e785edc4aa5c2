import msgspec
import pytest
from msgspec.structs import replace

from tests.model.checkpoints import MAX_TOKEN_COUNT, TOKEN_LABELS, write_checkpoint
from tests.system.helpers import (
    CLAUSE,
    DEADLINE_MS,
    certify_clause,
    export_verifier,
    open_client,
    run_command,
)
from venire.client.errors import ConflictError, GatewayError
from venire.errors import VenireError
from venire.model.committee_span import describe_imported_spans
from venire.model.engine import Engine
from venire.model.reference import ReferenceEngine
from venire.model.weights import load_model
from venire.protocol.certificate import decode_reply
from venire.protocol.errors import VerificationError
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.protocol.policy import decode_genesis


@pytest.mark.parametrize(
    ("labels", "span"), [((), 1), (("no", "yes"), None)], ids=["embedding", "classifier"]
)
def test_imported_model_gives_answers_that_verify_offline(start_cluster, tmp_path, labels, span):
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
        segments_per_committee=span,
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
    assert replies[0].certificate.evidence.get_span() == (span or 6)
    policy = decode_genesis(cluster.genesis_path.read_bytes()).policy
    assert policy.get_span(load_model().model_id) == 1
    (line,) = describe_imported_spans(policy)
    assert line.startswith(f"tiny: At span {span or 6}, a gateway sends")
    assert "12 kB to 34 nodes" in line and "1,224 kB to 204 nodes" in line
    (tmp_path / "answers.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(replies))
    arguments = f"{tmp_path}/answers.jsonl --log {tmp_path}/log --genesis {cluster.genesis_path}"
    assert "Verified 3 of 3" in run_command(f"verify {arguments}")
    changes = {"token_count": 7, "confidence": 1.0, "category": "other", "embedding": (0.0,) * 72}
    for reply in replies:
        for name, value in changes.items():
            with pytest.raises(VerificationError):
                verifier.verify_reply(replace(reply, output=replace(reply.output, **{name: value})))


def test_pairs_spans_and_long_texts_verify_after_an_upgrade(start_cluster, tmp_path):
    paths = {}
    for name, options in {
        "answer": {"task": "ForQuestionAnswering"},
        "entities": {"task": "ForTokenClassification", "labels": TOKEN_LABELS},
    }.items():
        source = write_checkpoint(tmp_path / name, layer_count=1, **options)
        paths[name] = tmp_path / f"{name}.model"
        run_command(f"model import {source} --output {paths[name]}")
    with pytest.raises(VenireError, match="answer needs --rules-version 4"):
        start_cluster(5, model_paths=[paths["answer"]], rules_version=3)
    cluster = start_cluster(
        5, gateway_count=1, signer_count=1, dishonest_share=0.2, strategy="forge", rules_version=3
    )
    options = f"--operator {cluster.layout.operator_directory} --config {cluster.config_path}"
    run_command(f"admin model add {paths['answer']} {options}", expected_error="rules version 4")
    run_command(f"admin policy upgrade {options}")
    model_ids = {}
    for name, path in paths.items():
        directory = cluster.layout.model_directory
        model_ids[name] = run_command(f"admin model install {path} --model-directory {directory}")
        run_command(f"admin model add {path} {'--span 2' * (name == 'answer')} {options}")
    # Repeating the command keeps the span that the operator chose.
    run_command(f"admin model add {paths['answer']} {options}")

    longest_text = ("Zürich law. " * 6000).encode()[:MAX_TEXT_SIZE_BYTES].decode()
    inputs = [
        ("answer", ModelInput(CLAUSE, "Which law?")),
        ("answer", ModelInput(longest_text, "Which law?", truncate=True)),
        ("answer", ModelInput(CLAUSE, "law " * MAX_TOKEN_COUNT)),
        ("entities", ModelInput(longest_text)),
    ]
    with open_client(cluster.config_path) as client:
        replies = [
            client.infer(**item._asdict(), model=model_ids[name], deadline_ms=DEADLINE_MS)
            for name, item in inputs
        ]
        assert client.get_reply(replies[1].request_id) == replies[1]
        with pytest.raises(ConflictError):
            client.infer(
                CLAUSE, query="?", request_id=replies[0].request_id, model=model_ids["answer"]
            )
        with pytest.raises(GatewayError, match="needs a query"):
            client.infer(CLAUSE, model=model_ids["answer"])
        with pytest.raises(GatewayError, match="neither query nor truncate"):
            client.infer(CLAUSE, truncate=True)
    options = f"--config {cluster.config_path} --deadline-ms {DEADLINE_MS} --query law --truncate"
    printed = decode_reply(run_command(f"infer agreement --model {model_ids['answer']} {options}"))
    assert printed.get_input() == ("agreement", "law", True)
    export_verifier(cluster.config_path, tmp_path / "log")
    cluster.down()

    for (name, item), reply in zip(inputs, replies, strict=True):
        assert [reply.output] == Engine(load_model(paths[name])).compute_outputs([item])
    assert [reply.output.error for reply in replies] == [None, None, "query_too_long", None]
    assert [reply.certificate.evidence.get_span() for reply in replies] == [2, 2, 2, 6]
    assert replies[1].output.truncated_at and replies[3].output.spans[-1].end > 65_000
    (tmp_path / "answers.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(replies))
    arguments = f"{tmp_path}/answers.jsonl --log {tmp_path}/log --genesis {cluster.genesis_path}"
    assert "Verified 4 of 4" in run_command(f"verify {arguments}")
