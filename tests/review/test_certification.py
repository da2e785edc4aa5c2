import asyncio
import os
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.review.bundles import V2_DIRECTORY
from tests.support.network import TENANT_ID, InMemoryNetwork
from venire.protocol.api import ModelDescription
from venire.protocol.policy import ModelSettings
from venire.review.bundle import read_bundle, verify_bundle
from venire.review.certification import certify_document
from venire.review.document import Document, DocumentIdentity, read_document
from venire.review.errors import IncompleteReviewError
from venire.review.outputs import get_output_paths
from venire.review.redaction import Redaction, redact_texts


class RefusingClient:
    """An idempotent client of the in-memory network that gets `refused_texts` refused."""

    def __init__(self, refused_texts):
        self.network = InMemoryNetwork()
        self.genesis, self.tenant_id = self.network.genesis, TENANT_ID
        self.refused_texts = refused_texts
        self.replies = {}

    async def infer_many(self, texts, *, request_ids, **options):
        requests = dict(zip(request_ids, texts, strict=True))
        for request_id, text in requests.items():
            if request_id not in self.replies:
                submit = self.network.refuse if text in self.refused_texts else self.network.infer
                self.replies[request_id] = submit(text, request_id)
        return [self.replies[request_id] for request_id in requests]

    async def list_models(self):
        model_id, manifest = self.network.keys.model_id.hex(), self.network.engine.model.manifest
        fields = {"id": "clauses", "model_id": model_id, "manifest": manifest}
        return [ModelDescription(**fields, is_default=True, segments_per_committee=1)]

    async def fetch_epoch_records(self, replies):
        return self.network.list_epoch_records()


async def test_next_run_submits_only_refused_clause(tmp_path):
    document = read_document(V2_DIRECTORY / "contract.txt")
    clauses = redact_texts(document.clauses)
    expected_texts = [clause.redacted_text for clause in clauses]
    client, paths = RefusingClient({expected_texts[2]}), get_output_paths(tmp_path / "contract")
    options = {"deadline_ms": 1_000, "advance_progress": lambda clause_count: None}
    with pytest.raises(IncompleteReviewError, match="refused 1 of 4 clauses"):
        await certify_document(client, document, clauses, paths, **options)
    assert not paths.bundle.exists()

    client.refused_texts.clear()
    verify_bundle(
        await certify_document(client, document, clauses, paths, **options), client.genesis
    )
    submitted_texts = [reply.text for reply in client.replies.values()]
    assert sorted(submitted_texts) == sorted([*expected_texts, expected_texts[2]])


async def test_redacted_clauses_are_submitted_in_random_order(tmp_path):
    texts = [f"Quillon Ltd shall ship lot {number}." for number in range(30)]
    expected_texts = [text.replace("Quillon Ltd", "[NAME]") for text in texts]
    client, document = (
        RefusingClient(set()),
        Document(DocumentIdentity("contract.txt", bytes(32), "utf-8"), []),
    )
    options = {"deadline_ms": 1_000, "advance_progress": lambda clause_count: None}
    paths = get_output_paths(tmp_path / "contract")
    bundle = await certify_document(client, document, redact_texts(texts), paths, **options)
    submitted_texts = [reply.text for reply in client.replies.values()]
    assert sorted(submitted_texts) == sorted(expected_texts)
    assert submitted_texts != expected_texts
    assert verify_bundle(bundle, client.genesis).list_clauses() == texts


async def test_concurrent_reviews_of_equal_names_keep_every_file(tmp_path):
    client, paths = RefusingClient(set()), get_output_paths(tmp_path / "lease.txt")
    texts = [f"The Buyer shall ship lot {number}." for number in range(8)]
    options = {"deadline_ms": 1_000, "advance_progress": lambda clause_count: None}
    document = Document(DocumentIdentity("lease.txt", bytes(32), "utf-8"), [])
    await asyncio.gather(
        *(
            certify_document(client, document, [Redaction(text, ())], paths, **options)
            for text in texts
        )
    )
    stored_texts = []
    for path in tmp_path.glob("*.bundle*.json"):
        (text,) = read_bundle(path).list_clauses()
        stored_texts.append(text)
        for suffix in (".csv", ".html"):
            assert (
                text
                in (tmp_path / path.name.replace(".bundle", "")).with_suffix(suffix).read_text()
            )
    assert sorted(stored_texts) == texts


async def test_model_name_selects_its_current_model(tmp_path):
    client, paths = RefusingClient(set()), get_output_paths(tmp_path / "lease.txt")
    document = Document(DocumentIdentity("lease.txt", bytes(32), "utf-8"), [])
    arguments = (client, document, [Redaction("The Buyer shall pay.", ())], paths)
    options = {"deadline_ms": 1_000, "advance_progress": lambda clause_count: None}
    settings = ModelSettings(model_id=client.network.keys.model_id, name="clauses")
    client.network = InMemoryNetwork(model_settings=(settings,))
    client.genesis = client.network.genesis
    await certify_document(*arguments, **options)
    (description,) = await client.list_models()
    client.infer_many = AsyncMock(side_effect=ConnectionError)
    await certify_document(*arguments, model="clauses", **options)

    client.list_models = AsyncMock(return_value=[replace(description, model_id="ab" * 32)])
    with pytest.raises(ConnectionError):
        await certify_document(*arguments, model="clauses", **options)
    assert client.infer_many.call_args.kwargs["model"] == "ab" * 32

    client.list_models.side_effect = ConnectionError
    await certify_document(*arguments, model=description.model_id, **options)


async def test_model_alias_selects_the_default_unless_a_model_has_that_name(tmp_path):
    client, paths = RefusingClient(set()), get_output_paths(tmp_path / "lease.txt")
    document = Document(DocumentIdentity("lease.txt", bytes(32), "utf-8"), [])
    arguments = (client, document, [Redaction("The Buyer shall pay.", ())], paths)
    options = {"deadline_ms": 1_000, "advance_progress": lambda clause_count: None}
    bundle = await certify_document(*arguments, model="venire", **options)
    assert bundle.model_id == client.network.keys.model_id

    (default,) = await client.list_models()
    named = replace(default, id="venire", model_id="ab" * 32, is_default=False)
    client.list_models = AsyncMock(return_value=[default, named])
    client.infer_many = AsyncMock(side_effect=ConnectionError)
    with pytest.raises(ConnectionError):
        await certify_document(*arguments, model="venire", **options)
    assert client.infer_many.call_args.kwargs["model"] == named.model_id


@pytest.mark.parametrize(
    "stem", ["a" * 221, "a" * 222, "a" * 227, "\u5951" * 83, "\udce9" * 250], ids=len
)
async def test_long_file_names_get_distinct_outputs_that_can_be_archived(tmp_path, stem):
    client = RefusingClient(set())
    document = Document(DocumentIdentity("lease.txt", bytes(32), "utf-8"), [])
    options = {"deadline_ms": 1_000, "advance_progress": lambda clause_count: None}
    for name in (f"{stem}1.txt", f"{stem}2.txt"):
        paths = get_output_paths(tmp_path / name)
        for text in ("The Buyer shall pay.", "The Seller shall ship."):
            await certify_document(client, document, [Redaction(text, ())], paths, **options)
        assert (paths.report.stem == name) == (len(os.fsencode(name)) <= 226)
        assert get_output_paths(tmp_path / paths.report.stem) == paths
    assert len(list(tmp_path.iterdir())) == 12
