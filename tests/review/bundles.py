"""Bundles certified by the in-memory network.

`python -m tests.review.bundles` regenerates the version 5 vectors. Earlier ones are frozen.
"""

import json
from pathlib import Path
from tempfile import TemporaryDirectory

import jsonpatch
import msgspec
from msgspec.structs import replace

from tests.model.checkpoints import write_checkpoint
from tests.support.network import InMemoryNetwork
from venire.model.engine import Engine
from venire.model.importing.importer import import_checkpoint
from venire.protocol.certificate import Reply
from venire.review.bundle import Bundle, build_bundle, format_request_id
from venire.review.document import read_document
from venire.review.redaction import Redaction, Replacement, redact_texts

VECTOR_DIRECTORY = Path(__file__).parents[1] / "vectors" / "bundles"
V2_DIRECTORY = VECTOR_DIRECTORY / "v2"
V3_DIRECTORY = VECTOR_DIRECTORY / "v3"
V4_DIRECTORY = VECTOR_DIRECTORY / "v4"
V5_DIRECTORY = VECTOR_DIRECTORY / "v5"
NONCE = bytes(range(32))
VERSIONS = (1, 2, 3, 4, 5)


def certify_document(network, document, clauses=None, *, version=5):
    clauses = clauses or redact_texts(document.clauses)
    texts = [clause.redacted_text for clause in clauses]
    model_id, load_record = network.engine.model.model_id, network.ledger.tables.epochs.get
    fields = {"version": version, "clauses": tuple(clauses) * (version > 1)}
    fields["model_id"] = model_id if version >= 3 else None
    fields["reading"] = document.reading if version >= 5 else None
    unbound_replies = tuple(Reply(request_id="", status="pending", text=text) for text in texts)
    draft = build_bundle(document, NONCE, model_id, clauses, unbound_replies, load_record)
    review_id = replace(draft, **fields).compute_review_id()
    request_ids = [format_request_id(review_id, index) for index in range(len(clauses))]
    replies = network.infer_many(texts, request_ids)
    bundle = build_bundle(document, NONCE, model_id, clauses, replies, load_record)
    return replace(bundle, **fields)


def build_substituted_bundles():
    """Return a genesis and, by (version, count), a bundle with that many clauses resubmitted."""
    network = InMemoryNetwork(node_count=5)
    document = read_document(V3_DIRECTORY / "contract.txt")
    clauses = [Redaction(text, ()) for text in document.clauses]
    bundles = [certify_document(network, document, clauses, version=item) for item in VERSIONS]
    with TemporaryDirectory() as directory:
        model = import_checkpoint(write_checkpoint(Path(directory, "model"))).model
    assert network.log.change_policy(models=(*network.genesis.policy.models, model.manifest))
    network.log.advance_epoch()
    network.engine, network.keys.model_id = Engine(model), model.model_id
    for node in network.nodes:
        network.connect_node(node)
    results = {}
    for bundle in bundles:
        replies = [network.infer(item.text, f"{item.request_id}retry") for item in bundle.replies]
        for count in (0, 1, len(replies)):
            results[bundle.version, count] = replace(
                bundle,
                replies=(*replies[:count], *bundle.replies[count:]),
                epochs=tuple(network.list_epoch_records()),
            )
    return network.genesis, results


# The review ID of versions 1 and 2 does not cover the model, which verifiers therefore show.
SUBSTITUTION_STEPS = {
    (version, count): "model" if count == 1 or (count and version >= 3) else None
    for version in VERSIONS
    for count in (0, 1, 4)
}


def build_redaction(text, *parts):
    """Replace the first occurrence of each `(part, kind)`."""
    replacements = (
        Replacement(text.index(part), text.index(part) + len(part), kind) for part, kind in parts
    )
    return Redaction(text, tuple(replacements))


def build_operation(name, path, value):
    return {"op": name, "path": path, "value": msgspec.to_builtins(value)}


def set_value(path, value):
    return [build_operation("replace", path, value)]


def add_value(path, value):
    return [build_operation("add", path, value)]


def remove_value(path):
    return [{"op": "remove", "path": path}]


def transfer_value(name, source_path, path):
    return [{"op": name, "from": source_path, "path": path}]


def rewrite_request_ids(bundle, patch):
    """Return the patch that makes every request ID consistent with the patched bundle."""
    patched = jsonpatch.apply_patch(json.loads(msgspec.json.encode(bundle)), patch)
    changed = msgspec.json.decode(json.dumps(patched), type=Bundle)
    review_id = changed.compute_review_id()
    return [
        build_operation(
            "replace", f"/replies/{index}/request_id", format_request_id(review_id, index)
        )
        for index in range(len(changed.replies))
    ]


def list_cases(network, other_network, bundle):
    """Yield the name, the first failing step and the patch of each case."""
    last, epoch_path = bundle.replies[3], f"/epochs/{len(bundle.epochs) - 1}"
    yield "unchanged", None, []
    retry = network.infer(last.text, last.request_id + "retry")
    yield "resubmitted clause", None, set_value("/replies/3", retry)
    yield "reordered epoch records", None, transfer_value("move", "/epochs/0", "/epochs/-")

    yield "unknown version", "format", set_value("/version", 6)
    yield "version 4 with reading", "format", set_value("/version", 4)
    yield "missing reading", "format", remove_value("/reading")
    yield "version 4", "binding", set_value("/version", 4) + remove_value("/reading")
    yield "missing guesses", "format", remove_value("/reading/guesses")
    yield "unknown reason", "format", set_value("/reading/guesses/0/reason", "page_number")
    for name in ("omissions", "guesses"):
        patch = set_value(f"/reading/{name}/0/clause_index", 4)
        yield f"{name} beyond the last clause", "format", patch
    version_1 = set_value("/version", 1) + remove_value("/model_id") + remove_value("/reading")
    yield "version 1 with clauses", "format", version_1
    yield "missing model", "format", remove_value("/model_id")
    yield "fewer clauses than replies", "format", remove_value("/clauses/0")
    yield "originals removed", "binding", version_1 + remove_value("/clauses")
    yield "missing format", "format", remove_value("/format")
    yield "embedded genesis", "format", add_value("/genesis", network.genesis)
    yield "no replies", "format", set_value("/replies", [])
    yield "short nonce", "format", set_value("/nonce", bytes(31))
    yield "duplicate epoch record", "format", transfer_value("copy", "/epochs/0", "/epochs/-")

    def edit_both_arrays(build_patch):
        return build_patch("/clauses") + build_patch("/replies")

    edits = {
        "dropped first clause": edit_both_arrays(lambda path: remove_value(f"{path}/0")),
        "dropped last clause": edit_both_arrays(lambda path: remove_value(f"{path}/3")),
        "added clause": edit_both_arrays(
            lambda path: transfer_value("copy", f"{path}/1", f"{path}/-")
        ),
        "reordered clauses": edit_both_arrays(
            lambda path: transfer_value("move", f"{path}/2", f"{path}/1")
        ),
        "edited text": edit_both_arrays(lambda path: set_value(f"{path}/0/text", "LEASE")),
        "edited amount": set_value("/clauses/2/text", bundle.clauses[2].text.replace("5,", "9,")),
        "dropped omission": remove_value("/reading/omissions/0"),
        "edited omission": set_value("/reading/omissions/0/text", ""),
        "dropped guess": remove_value("/reading/guesses/0"),
        "moved guess": set_value("/reading/guesses/0/clause_index", 0),
        "other model": set_value("/model_id", bytes(32)),
        "other nonce": set_value("/nonce", bytes(32)),
    }
    # The substitute has a real certificate under a request ID with the expected prefix.
    substitute = network.infer("3. The laws of Texas apply.", last.request_id + "substitute")
    edits["swapped clause"] = set_value("/replies/3", substitute) + set_value(
        "/clauses/3/text", substitute.text
    )
    yield "swapped reply", "redaction", set_value("/replies/3", substitute)
    yield "edited kind", "binding", set_value("/clauses/1/replacements/0/kind", "address")
    for field, value in (("name", "lease.txt"), ("sha256", bytes(32)), ("encoding", "latin1")):
        edits[f"other document {field}"] = set_value(f"/document/{field}", value)
    for name, patch in edits.items():
        yield name, "binding", patch
        yield f"{name}, IDs rewritten", "reply", patch + rewrite_request_ids(bundle, patch)
    longer_index = network.infer(last.text, last.request_id.removesuffix(":") + "0:")
    yield "index 30 at index 3", "binding", set_value("/replies/3", longer_index)

    refusal = network.refuse(last.text, last.request_id + "refused")
    yield "valid refusal", "status", set_value("/replies/3", refusal)

    other_tenant = network.infer(last.text, last.request_id, tenant_id=bytes(16))
    yield "clause of another tenant", "reply", set_value("/replies/3", other_tenant)
    yield "edited label", "reply", set_value("/replies/3/output/label", "insurance")
    logit = last.output.logits[0] + 1
    yield "edited logit", "reply", set_value("/replies/3/output/logits/0", logit)
    yield "missing certificate", "reply", remove_value("/replies/0/certificate")
    yield "missing epoch record", "reply", remove_value(epoch_path)
    other_key = other_network.nodes[0].public_key
    yield "edited roster", "reply", set_value(f"{epoch_path}/removed_keys/0", other_key)
    yield "edited policy", "reply", set_value("/epochs/0/policy/planned_size", 2)


def write_vectors():
    network, other_network = (
        InMemoryNetwork(rules_version=2),
        InMemoryNetwork(seed=1, rules_version=2),
    )
    network.remove_nodes(network.nodes[:1])
    bundle = certify_document(network, read_document(V5_DIRECTORY / "contract.txt"))
    cases = [
        {"name": name, "genesis": "genesis.json", "failed_step": step, "patch": patch}
        for name, step, patch in list_cases(network, other_network, bundle)
    ]
    cases.append(
        {
            "name": "other network",
            "genesis": "other-genesis.json",
            "failed_step": "reply",
            "patch": [],
        }
    )
    files = {
        "genesis.json": network.genesis,
        "other-genesis.json": other_network.genesis,
        "bundle.json": bundle,
        "cases.json": {"review_id": bundle.compute_review_id().hex(), "cases": cases},
    }
    for name, value in files.items():
        content = msgspec.json.format(msgspec.json.encode(value), indent=1)
        (V5_DIRECTORY / name).write_bytes(content + b"\n")


if __name__ == "__main__":
    write_vectors()
