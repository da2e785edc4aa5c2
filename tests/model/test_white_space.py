import json
import sys
import unicodedata
from hashlib import sha256

import pytest
from click.testing import CliRunner

from venire.cli.main import main
from venire.model.engine import Engine
from venire.model.features import extract_buckets
from venire.model.reference import ReferenceEngine
from venire.model.weights import load_model, save_model
from venire.node.engines import EngineSet

# The model that releases up to 0.3.0 shipped.
EARLIER_SHIPPED_MODEL_ID = bytes.fromhex(
    "bcd9bdff900d02098f4afb6964c1b1774a7fb8754eaa7589676b82b60ff12284"
)
LAW = "This Agreement is governed by the laws of Oregon."
SPACES = [
    character
    for character in map(chr, range(0x80, sys.maxunicode + 1))
    if character.isspace() or unicodedata.category(character) == "Zs"
]
TEXTS = [LAW.replace(" ", space).encode() for space in SPACES]


@pytest.fixture(scope="module")
def engine_set(tmp_path_factory):
    # One mixer's fixed memory fits this limit, and that of two does not.
    return EngineSet(tmp_path_factory.mktemp("models"), memory_limit_bytes=30_000_000)


def test_en_space_separates_words():
    assert extract_buckets("Ohio\u2002law".encode()) == extract_buckets(b"Ohio law")


@pytest.mark.parametrize("engine_type", [ReferenceEngine, Engine])
def test_style_of_white_space_does_not_change_the_output(model, engine_type):
    assert len(set(engine_type(model).run_model([LAW.encode(), *TEXTS]))) == 1


def test_node_keeps_the_outputs_of_the_earlier_shipped_model(model, engine_set):
    engine = engine_set.engines[EARLIER_SHIPPED_MODEL_ID]
    assert engine_set.engines.keys() >= {model.model_id, engine.model.model_id}
    outputs = engine.run_model(TEXTS)
    assert outputs == ReferenceEngine(engine.model).run_model(TEXTS)
    # Release 0.3.0 gives this digest.
    assert sha256(repr(outputs).encode()).hexdigest()[:16] == "2f21031e4af09782"


def test_file_of_arithmetic_version_1_keeps_its_id(engine_set, tmp_path):
    save_model(engine_set.engines[EARLIER_SHIPPED_MODEL_ID].model, tmp_path / "a.model")
    assert load_model(tmp_path / "a.model").model_id == EARLIER_SHIPPED_MODEL_ID


def test_commands_take_the_id_of_the_earlier_shipped_model(tmp_path):
    def run_command(arguments):
        return CliRunner().invoke(main, arguments, catch_exceptions=False)

    (path := tmp_path / "a.jsonl").write_text(json.dumps({"text": LAW.replace(" ", "\u2002")}))
    model_id = EARLIER_SHIPPED_MODEL_ID.hex()
    results = [run_command(f"model run {path} {option}") for option in ("", f"--model {model_id}")]
    assert [json.loads(result.stdout)["category"] for result in results] == ["governing_law", None]
    result = run_command(f"admin model install {model_id} --model-directory {tmp_path}")
    assert result.stdout.split() == [model_id]
    assert "no shipped model" in run_command(f"model run {path} --model {'0' * 64}").stderr
