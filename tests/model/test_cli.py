import json
import subprocess
import sys
from pathlib import Path

import pytest
from click.testing import CliRunner

from tests.model.samples import CLAUSES
from venire.cli.main import main
from venire.model.training.trainer import train_model
from venire.model.weights import load_model

TRAINING_CSV = """text,label
Invoices are payable within thirty days,payment
Late invoices accrue interest,payment
Keep all information confidential,secrecy
Confidential data must not be disclosed,secrecy
"""
VALIDATION_CSV = "text,label\nInvoices are sent monthly,payment\nThis is confidential,secrecy\n"


@pytest.fixture(autouse=True)
def create_input_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    lines = [json.dumps({"text": text.decode()}) + "\n" for text in CLAUSES.values()]
    (tmp_path / "texts.jsonl").write_text("".join(lines * 14))
    (tmp_path / "train.csv").write_text(TRAINING_CSV)
    (tmp_path / "validation.csv").write_text(VALIDATION_CSV)
    (tmp_path / "single.csv").write_text("text,label\na,other\n")
    (tmp_path / "empty.jsonl").touch()


def invoke_command(arguments):
    return CliRunner().invoke(main, f"model {arguments}", catch_exceptions=False)


def parse_labels(result):
    return [json.loads(line)["label"] for line in result.stdout.splitlines()]


def test_run_prints_same_lines_with_both_engines():
    result = invoke_command("run texts.jsonl")
    assert parse_labels(result) == list(CLAUSES) * 14
    assert len(json.loads(result.stdout.splitlines()[0])["logits"]) == 21
    assert invoke_command("run --reference texts.jsonl").stdout == result.stdout


def test_trained_model_classifies_unseen_texts(tmp_path):
    result = invoke_command("train train.csv --validation validation.csv --output new/my.model")
    assert result.stdout.strip() == load_model(tmp_path / "new/my.model").model_id.hex()
    assert "validation accuracy: 100.00% of 2 examples" in result.stderr
    result = invoke_command("run --model new/my.model validation.csv")
    assert parse_labels(result) == ["payment", "secrecy"]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ("run --model train.csv texts.jsonl", "train.csv: not a model file"),
        ("train train.csv --output train.csv", "already exists"),
        ("train texts.jsonl --output m", "missing required field `label`"),
        ("train single.csv --output m", "1 distinct labels"),
        ("train train.csv --validation single.csv --output m", "label 'other'"),
        ("train train.csv --validation empty.jsonl --output m", "no examples"),
        ("train train.csv --output train.csv/m", "File exists"),
    ],
)
def test_user_error_is_reported_before_training(tmp_path, arguments, expected_message):
    result = invoke_command(arguments)
    assert result.exit_code == 1
    assert expected_message in result.stderr
    assert "epoch" not in result.stderr
    assert (tmp_path / "train.csv").read_text() == TRAINING_CSV


def test_engine_benchmark_runs():
    script = Path(__file__).parents[2] / "benchmarks" / "engine.py"
    output = subprocess.check_output([sys.executable, script, "texts.jsonl", "--repeat-count=1"])
    assert b"cold segment 5" in output


def test_file_that_appears_during_training_is_kept(tmp_path, monkeypatch):
    def create_file_and_train(*arguments, **options):
        (tmp_path / "my.model").write_text("another model")
        return train_model(*arguments, **options)

    monkeypatch.setattr("venire.model.training.trainer.train_model", create_file_and_train)
    result = invoke_command("train train.csv --epochs 1 --output my.model")
    assert (result.exit_code, "already exists" in result.stderr) == (1, True)
    assert (tmp_path / "my.model").read_text() == "another model"
