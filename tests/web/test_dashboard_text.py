"""The dashboard's wording, from its scripts in Node.js without a DOM."""

import json
import subprocess
from importlib.resources import files

import pytest

ASSETS = files("venire.gateway.frontend") / "assets"
HELPERS = """
const createRow = (cells) => cells, createElement = () => "", formatKey = () => "";
"""


@pytest.mark.parametrize(
    ("execution", "expected_suffix"),
    [
        ({"segment_index": 3}, "(segment 3)."),
        ({"segment_index": 3, "inner_roots": ["a", "b"]}, "(in segments 3 to 5)."),
    ],
)
def test_eviction_names_the_segments_of_its_execution(execution, expected_suffix):
    record = json.dumps({"index": 0, "eviction": {"entry": {"execution": execution}}})
    source = (ASSETS / "evictions.js").read_text("utf-8")
    script = f"{HELPERS}{source}console.log(createEvictionRow({record})[3]);"
    output = subprocess.check_output(["node", "--eval", script], text=True)
    assert output.strip().endswith(expected_suffix)
