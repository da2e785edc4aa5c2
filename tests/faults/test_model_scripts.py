"""The training scripts and the model's benchmarks and experiments, on a tiny synthetic corpus."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.model.checkpoints import write_checkpoint
from venire.model.datasets import Example, read_records

ROOT_DIRECTORY = Path(__file__).parents[2]
PARTY_NAME = "Quillon Freight Inc."
# By label, one clause for each contract. Near-duplicates would be dropped from the examples.
CLAUSES = {
    "governing_law": [
        "This Agreement shall be governed by the laws of the State of Ohio.",
        "The laws of Texas govern this Agreement, without regard to conflict of laws rules.",
        "This contract is construed in accordance with the laws of England.",
        "Any dispute is decided under the substantive law of Japan.",
        "The parties choose Swiss law for all claims between them.",
        "Nevada statutes control how these terms are interpreted.",
    ],
    "insurance": [
        "Supplier shall maintain general liability insurance at its own expense.",
        "Carrier shall name Buyer as an additional insured on each policy.",
        "Tenant must keep fire insurance with a reputable insurer.",
        "Each party shall deliver certificates of insurance on request.",
        "Coverage for product liability must stay in force for two years.",
        "The contractor insures all cargo for its replacement value.",
    ],
}


def run_python(arguments):
    command = [sys.executable, *arguments.split()]
    return subprocess.check_output(command, cwd=ROOT_DIRECTORY, text=True)


def import_model(directory, package_names):
    """Skip the test without `package_names`, which take gigabytes and are not in the lock file."""
    for name in package_names.split():
        pytest.importorskip(name)
    source = write_checkpoint(directory / "source")
    run_python(f"-m venire model import {source} --output {directory}/imported.model")


def build_contract(index):
    spans = {"Parties": PARTY_NAME} | {label: texts[index] for label, texts in CLAUSES.items()}
    context = "\n\n".join(
        [
            f"This Agreement is made by {PARTY_NAME} and the Buyer.",
            *(spans[label] for label in CLAUSES),
            "The headings in this document are for convenience only.",
        ]
    )
    questions = [
        {"id": f"__{label}", "answers": [{"text": text, "answer_start": context.index(text)}]}
        for label, text in spans.items()
    ]
    return {"title": f"Filer{index}", "paragraphs": [{"context": context, "qas": questions}]}


@pytest.fixture
def data_directory(tmp_path):
    """Contract 0 is for validation, 1 for tuning and the others for training."""
    (tmp_path / "cuad.json").write_text(json.dumps({"data": list(map(build_contract, range(6)))}))
    for name, indices in (("validation", [0]), ("train", range(2, 6))):
        rows = [
            {"text": texts[index], "label": label, "contract_id": f"Filer{index}"}
            for index in indices
            for label, texts in CLAUSES.items()
        ]
        (tmp_path / f"{name}.jsonl").write_text("\n".join(map(json.dumps, rows)))
    run_python(f"training/prepare_cuad.py {tmp_path}/cuad.json {tmp_path} {tmp_path}")
    return tmp_path


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ("training/evaluate_contracts.py {0}/evaluation.jsonl", "| governing_law | 1 | 100.0%"),
        ("training/evaluate_redaction.py {0}/cuad.json {0}/evaluation.jsonl", "100.0% (1 of 1)"),
        ("training/build_vocabulary.py {0}/cuad.json {0}/examples.jsonl", "convenience"),
        ("benchmarks/engine.py {0}/train.jsonl --repeat-count 1", "cold segment 5"),
        ("experiments/cross_validate.py {0}/train.jsonl", "of 8 clauses"),
        ("experiments/scale_out/activation_entropy.py {0}/train.jsonl", "segment 5:"),
        (
            "experiments/review_no_category.py {0}/train.jsonl {0}/validation.jsonl "
            "tests/vectors/bundles/contract.txt",
            "| 0.999 |",
        ),
    ],
)
def test_script_prints_its_result(data_directory, arguments, expected_text):
    assert expected_text in run_python(arguments.format(data_directory))


def test_training_on_other_data_does_not_reproduce_the_shipped_model(data_directory):
    script_path = ROOT_DIRECTORY / "training/train_clause_model.sh"
    command = [script_path, data_directory / "cuad.json", data_directory, data_directory / "output"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert "| insurance |" in result.stdout, result.stderr
    assert result.returncode == 1 and "differ" in result.stdout


def test_student_is_compared_with_its_teacher(data_directory):
    texts = {item.text for item in read_records(data_directory / "examples.jsonl", Example)}
    clause_count = len((data_directory / "evaluation.jsonl").read_text().splitlines())
    for name, row_count in (("examples", len(texts)), ("evaluation", clause_count)):
        logits = np.zeros((row_count, len(CLAUSES)), np.float32)
        np.save(data_directory / f"{name}-teacher.npy", logits)
    arguments = f"{data_directory} {data_directory}/student.model"
    run_python(f"-m experiments.distillation.student {arguments}")
    assert "student + teacher" in run_python(f"-m experiments.distillation.compare {arguments}")


@pytest.mark.parametrize(
    ("arguments", "package_names", "expected_texts"),
    [
        (
            "-m benchmarks.agreement {0}/source {0}/imported.model {0}/train.jsonl",
            "torch transformers",
            ["source: 8 texts", "cosine: mean 0.99"],
        ),
        (
            "-m benchmarks.tokenization {0}/source {0}/imported.model {0}/train.jsonl",
            "transformers",
            ["8 clauses: 8 with equal tokens", "30000 with equal tokens"],
        ),
        (
            "-m benchmarks.runtimes {0}/source {0}/imported.model {0}/train.jsonl {0}/export",
            "torch transformers onnx onnxruntime openvino nncf",
            ["OpenVINO int8"],
        ),
    ],
)
def test_imported_model_is_compared_with_other_runtimes(
    data_directory, arguments, package_names, expected_texts
):
    import_model(data_directory, package_names)
    output = run_python(arguments.format(data_directory))
    assert [text for text in expected_texts if text not in output] == []


def test_teacher_stores_one_logit_per_label(data_directory):
    import_model(data_directory, "torch")
    arguments = f"{data_directory} {data_directory}/imported.model"
    run_python(f"-m experiments.distillation.teacher {arguments}")
    assert np.load(data_directory / "examples-teacher.npy").shape[1] == len(CLAUSES)
