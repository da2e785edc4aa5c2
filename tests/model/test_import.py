import json

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy

from tests.model.checkpoints import MAX_TOKEN_COUNT, TOKEN_LABELS, write_checkpoint
from tests.system.helpers import run_command
from venire.model.importing.importer import import_checkpoint
from venire.model.reference import ReferenceEngine
from venire.model.weights import load_model
from venire.protocol.inputs import ModelInput

TEXT = "The Agreement, Zürich law."


def edit_tensors(directory, edit):
    path = directory / "model.safetensors"
    safetensors.numpy.save_file(edit(safetensors.numpy.load(path.read_bytes())), path)


# `transformers` computed the expected values from the same checkpoints.
@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"model_type": "bert"}, [0.127, -0.027, -0.103]),
        ({"model_type": "bert", "labels": "abc"}, [-0.529, 0.39, -0.144]),
        ({"model_type": "distilbert", "pooling": "pooling_mode_cls_token"}, [0.18, 0.097, -0.161]),
        ({"model_type": "distilbert", "labels": "abc"}, [0.213, -0.102, 0.642]),
        ({"model_type": "roberta", "labels": "abc"}, [1.108, -0.103, 0.969]),
        ({"model_type": "xlm-roberta"}, [0.022, -0.249, -0.033]),
        ({"model_type": "mpnet"}, [-0.083, 0.145, 0.093]),
    ],
)
def test_imported_model_approximates_transformers(tmp_path, options, expected):
    model, _ = import_checkpoint(write_checkpoint(tmp_path, **options))
    (output,) = ReferenceEngine(model).compute_outputs([TEXT])
    if "labels" in options:
        assert np.array(output.logits) / 2**16 == pytest.approx(expected, abs=0.04)
    else:
        assert output.embedding[:3] == pytest.approx(expected, abs=0.006)
        assert np.linalg.norm(output.embedding) == pytest.approx(1, abs=1e-4)


# `transformers` computed the expected values from the same checkpoints.
@pytest.mark.parametrize(
    ("model_type", "expected"), [("bert", -1.147), ("roberta", 1.308), ("distilbert", -0.114)]
)
def test_score_of_a_pair_approximates_transformers(tmp_path, model_type, expected):
    model, _ = import_checkpoint(write_checkpoint(tmp_path, model_type, labels="a"))
    (output,) = ReferenceEngine(model).compute_outputs([ModelInput(TEXT, "the law?")])
    assert output.score == pytest.approx(expected, abs=0.04)


def test_spans_equal_those_of_transformers(tmp_path):
    spans = []
    for task, query in (("ForQuestionAnswering", "the law?"), ("ForTokenClassification", None)):
        directory = write_checkpoint(tmp_path / task, labels=TOKEN_LABELS, task=task)
        engine = ReferenceEngine(import_checkpoint(directory).model)
        (output,) = engine.compute_outputs([ModelInput(TEXT, query)])
        spans.append([(span.text, span.label) for span in output.spans])
    assert spans == [
        [("ü", None)],
        [
            ("The", "ORG"),
            ("Agreement", "ORG"),
            (",", "ORG"),
            ("Zürich", "ORG"),
            ("law", "ORG"),
            (".", "DATE"),
        ],
    ]


@pytest.mark.parametrize("hidden_width", [500, 600], ids=["padded group", "group and remainder"])
def test_rotation_of_hidden_values_keeps_the_embedding(tmp_path, hidden_width):
    directory = write_checkpoint(tmp_path, hidden_width=hidden_width)
    model, (agreement,) = import_checkpoint(directory, [TEXT], has_windows=True)
    assert model.manifest.arithmetic_version == 2 and agreement > 0.999


def test_token_labels_of_another_scheme_are_refused(tmp_path):
    write_checkpoint(tmp_path, labels=("O", "S-ORG"), task="ForTokenClassification")
    run_command(f"model import {tmp_path} --output {tmp_path}/m", expected_error="S-ORG")


def test_command_imports_bfloat16_and_never_truncates(tmp_path):
    directory = write_checkpoint(tmp_path / "source")
    edit_tensors(
        directory,
        lambda tensors: {
            name: tensor.astype(ml_dtypes.bfloat16) for name, tensor in tensors.items()
        },
    )
    texts_path, model_path = tmp_path / "texts.csv", tmp_path / "tiny.model"
    longest_text = "law " * (MAX_TOKEN_COUNT - 2)
    texts_path.write_text(f"text\n{longest_text}\n{longest_text}law\n")
    model_id = run_command(f"model import {directory} --samples {texts_path} --output {model_path}")
    assert model_id == load_model(model_path).model_id.hex()
    lines = run_command(f"model run --model {model_path} {texts_path}").splitlines()
    longest, too_long = map(json.loads, lines)
    assert (len(longest["embedding"]), longest["token_count"]) == (72, MAX_TOKEN_COUNT)
    assert too_long == {"token_count": MAX_TOKEN_COUNT + 1, "error": "text_too_long"}


@pytest.mark.parametrize(
    ("changes", "expected_error"),
    [
        ({"model_type": "gpt2"}, "model_type='gpt2': supported are sequence classifiers"),
        ({"architectures": ["BertForMultipleChoice"]}, "BertForMultipleChoice"),
        ({"hidden_act": "relu"}, "hidden_act='relu'"),
        ({"layer_norm_eps": 0.1}, "layer_norm_eps=0.1"),
        ({"problem_type": "regression"}, "regression"),
        ({"num_hidden_layers": 4}, "lacks the tensor 3.query"),
        ({"num_attention_heads": 5}, "head_count=5"),
        ({"num_attention_heads": 36}, "exceeds a size limit"),
    ],
)
def test_unsupported_configuration_is_named(tmp_path, changes, expected_error):
    path = write_checkpoint(tmp_path, labels="ab") / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes), encoding="utf-8-sig")
    run_command(f"model import {tmp_path} --output {tmp_path}/m", expected_error=expected_error)
    assert not (tmp_path / "m").exists()


@pytest.mark.parametrize(
    ("file_name", "content", "expected_error"),
    [
        ("config.json", None, "no config.json"),
        ("model.safetensors", None, "no model.safetensors"),
        ("model.safetensors", "oid sha256:0123\nsize 9", "not a complete safetensors file"),
        ("vocab.txt", None, "no valid tokenizer.json or vocab.txt"),
        ("modules.json", '[{"type": "models.Dense", "path": "2"}]', "models.Dense"),
    ],
)
def test_incomplete_checkpoint_is_named(tmp_path, file_name, content, expected_error):
    path = write_checkpoint(tmp_path) / file_name
    path.write_text(content) if content else path.unlink()
    run_command(f"model import {tmp_path} --output {tmp_path}/m", expected_error=expected_error)
    assert not (tmp_path / "m").exists()
