"""File contents for the browser verifier's inputs, keyed by input name."""

import json
from concurrent.futures import ThreadPoolExecutor

from tests.protocol.test_vectors import read_vectors
from tests.review.bundles import VECTOR_DIRECTORY as BUNDLE_DIRECTORY
from web.build import run_node_command

BASE = read_vectors("base.json")[0]
BUNDLE = json.loads((BUNDLE_DIRECTORY / "bundle.json").read_bytes())


def build_answer_inputs(document):
    return {
        "genesis": json.dumps(document["genesis"]),
        "evidence": json.dumps(document["reply"]),
        "epochs": "\n".join(map(json.dumps, document["epochs"].values())),
    }


def build_bundle_inputs(bundle, genesis_name="genesis.json"):
    return {
        "genesis": (BUNDLE_DIRECTORY / genesis_name).read_bytes(),
        "evidence": json.dumps(bundle),
    }


def write_inputs(inputs, directory):
    directory.mkdir()
    for name, content in inputs.items():
        (directory / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return {name: [str(directory / name)] for name in inputs}


def verify_files(paths):
    output = run_node_command("node", "tests/verify-files.js", input_text=json.dumps(paths))
    return json.loads(output)


def create_reports(inputs_by_case, directory):
    """Return each case's report. Two Node.js processes share the cases."""
    paths = [
        write_inputs(inputs, directory / str(index))
        for index, inputs in enumerate(inputs_by_case.values())
    ]
    reports = [None] * len(paths)
    with ThreadPoolExecutor(2) as executor:
        reports[::2], reports[1::2] = executor.map(verify_files, [paths[::2], paths[1::2]])
    return dict(zip(inputs_by_case, reports, strict=True))
