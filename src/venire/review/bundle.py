"""The evidence bundle and its verification, as docs/bundle.md specifies them."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Annotated, Final, Literal, NamedTuple

import msgspec
from msgspec import Meta
from msgspec.structs import astuple, replace

from venire.protocol.certificate import Certificate, Reply
from venire.protocol.eligibility import EligibleSet
from venire.protocol.encoding import Hash, Record, hash_fields
from venire.protocol.epochs import EpochHistory, EpochRecord, list_required_epochs
from venire.protocol.errors import MissingEpochError, VerificationError
from venire.protocol.manifest import ModelManifest
from venire.protocol.policy import Genesis
from venire.protocol.strict_json import decode_strict_json
from venire.protocol.verifier import Verifier
from venire.review.document import Document, DocumentIdentity, hash_file, read_document
from venire.review.errors import BundleError
from venire.review.limits import MAX_BUNDLE_SIZE_BYTES, MAX_CLAUSE_COUNT
from venire.review.omissions import format_omission_notice
from venire.review.questions import Questions
from venire.review.reading import Guess, Omission, Reading
from venire.review.redaction.legacy_rules import LEGACY_WORD, LegacyReplacementRules
from venire.review.redaction.replacements import Redaction
from venire.review.redaction.rules import WORD, ReplacementRules, check_boundaries
from venire.review.splitting import select_characters

# Release 0.2.0, the last to write version 2 bundles, cannot read certificates of later rules.
# The same holds for release 0.3.0 and version 3. Only these certificates allow their weaker rules.
_MAX_RULES_VERSIONS: Final = {2: 2, 3: 3}
# A bundle with questions has the next version.
BUNDLE_VERSION: Final = 5
_STRUCK_NOTICE: Final = format_omission_notice("struck text")
_REVIEW_ID_TAGS: Final = {2: "redacted-review", 3: "model-review", 4: "review-4"}


class BatchSummary(NamedTuple):
    model_id: bytes
    model_name: str | None
    manifest: ModelManifest
    eligible_count: int
    span: int

    def format_model(self) -> str:
        return (
            f"{self.model_name} ({self.model_id.hex()})" if self.model_name else self.model_id.hex()
        )


class Bundle(Record, frozen=True, kw_only=True, omit_defaults=True):
    format: Literal["venire-review"]
    version: Literal[1, 2, 3, 4, 5, 6]
    document: DocumentIdentity
    nonce: Hash
    # Since version 3.
    model_id: Hash | None = None
    # The origin of each reply's text. In version 1, that text is the clause.
    clauses: Annotated[tuple[Redaction, ...], Meta(max_length=MAX_CLAUSE_COUNT)] = ()
    # Since version 5.
    reading: Reading | None = None
    replies: Annotated[tuple[Reply, ...], Meta(min_length=1, max_length=MAX_CLAUSE_COUNT)]
    # Only in version 6. The answers are in the order of `Questions.list_inputs`.
    questions: Questions | None = None
    answers: Annotated[tuple[Reply, ...], Meta(max_length=MAX_CLAUSE_COUNT)] = ()
    epochs: tuple[EpochRecord, ...]

    def __post_init__(self) -> None:
        if len({record.epoch for record in self.epochs}) != len(self.epochs):
            raise ValueError("two records in `epochs` have the same epoch")
        if (self.model_id is None) != (self.version < 3):
            raise ValueError("`model_id` belongs in versions from 3, and in no earlier version")
        if (self.reading is None) != (self.version < 5):
            raise ValueError("`reading` belongs in versions from 5, and in no earlier version")
        if (self.questions is None) != (self.version < 6):
            raise ValueError("`questions` belongs in version 6, and in no earlier version")
        if self.questions:
            self.questions.list_excerpts(len(self.replies))
        if len(self.answers) != (count := self.questions.answer_count if self.questions else 0):
            raise ValueError(f"`answers` has {len(self.answers)} members, expected {count}")
        entries: tuple[Omission | Guess, ...] = (
            (*self.reading.omissions, *self.reading.guesses) if self.reading else ()
        )
        if any(entry.clause_index >= len(self.replies) for entry in entries):
            raise ValueError("a `clause_index` in `reading` is beyond the last clause")
        if len(self.clauses) != (expected_count := 0 if self.version == 1 else len(self.replies)):
            raise ValueError(
                f"`clauses` has {len(self.clauses)} members, expected {expected_count}"
            )

    def list_redactions(self) -> Sequence[Redaction]:
        return self.clauses or [Redaction(reply.text, ()) for reply in self.replies]

    def list_clauses(self) -> list[str]:
        """Return the original texts."""
        return [clause.text for clause in self.list_redactions()]

    def list_questions(self) -> Sequence[str]:
        return self.questions.texts if self.questions else ()

    def list_all_replies(self) -> list[Reply]:
        """A reply's index here is the one in its request ID."""
        return [*self.replies, *self.answers]

    def describe_reply(self, index: int) -> str:
        if index < len(self.replies):
            return f"clause {index + 1}"
        return f"answer {index - len(self.replies) + 1}"

    def list_certificates(self) -> list[Certificate]:
        proofs = (reply.certificate for reply in self.list_all_replies())
        return [proof for proof in proofs if isinstance(proof, Certificate)]

    def summarize_batches(self) -> list[BatchSummary]:
        """Describe each batch of a verified bundle."""
        history = EpochHistory({record.epoch: record for record in self.epochs}.get)
        headers = {item.evidence: item.draw.header for item in self.list_certificates()}
        summaries = []
        for evidence, header in headers.items():
            epoch, model_id = history.get_epoch(header.epoch), evidence.model_id
            summaries.append(
                BatchSummary(
                    model_id=model_id,
                    model_name=epoch.policy.get_model_name(model_id),
                    manifest=epoch.manifests[model_id],
                    eligible_count=len(EligibleSet(epoch, header, evidence.excluded).keys),
                    span=evidence.get_span(),
                )
            )
        return summaries

    def compute_review_id(self) -> bytes:
        if self.version == 1:
            return hash_fields("review", self.nonce, *astuple(self.document), *self.list_clauses())
        if self.model_id and self.reading:
            document = Document(self.document, [], self.reading)
            return compute_review_id(
                self.nonce, self.model_id, document, self.clauses, self.questions
            )
        fields = (self.nonce, *filter(None, [self.model_id]), *astuple(self.document))
        return hash_fields(_REVIEW_ID_TAGS[self.version], *fields, *self.clauses)


def compute_review_id(
    nonce: bytes,
    model_id: bytes,
    document: Document,
    clauses: Sequence[Redaction],
    questions: Questions | None,
) -> bytes:
    fields = nonce, model_id, *astuple(document.identity), document.reading
    if questions:
        return hash_fields("review-6", *fields, questions, *clauses)
    return hash_fields("review-5", *fields, *clauses)


def format_request_id(review_id: bytes, reply_index: int) -> str:
    """Return the ID of a reply's first request, which is a prefix of every resubmission's ID."""
    return f"review:{review_id.hex()}:{reply_index}:"


def build_bundle(
    document: Document,
    nonce: bytes,
    model_id: bytes,
    clauses: Sequence[Redaction],
    replies: Sequence[Reply],
    get_epoch_record: Callable[[int], EpochRecord | None],
    questions: Questions | None = None,
) -> Bundle:
    """Return a bundle of `replies`, which end with any answers, and the epoch records they need."""
    bundle = Bundle(
        format="venire-review",
        version=6 if questions else BUNDLE_VERSION,
        document=document.identity,
        nonce=nonce,
        model_id=model_id,
        clauses=tuple(clauses),
        reading=document.reading,
        replies=tuple(replies[: len(clauses)]),
        questions=questions,
        answers=tuple(replies[len(clauses) :]),
        epochs=(),
    )
    epoch_numbers: set[int] = set()
    for epoch in {certificate.draw.header.epoch for certificate in bundle.list_certificates()}:
        epoch_numbers.update(list_required_epochs(epoch))
    records = filter(None, map(get_epoch_record, sorted(epoch_numbers)))
    return replace(bundle, epochs=tuple(records))


def read_bundle(path: Path) -> Bundle:
    """Decode the file at `path`. The result is unverified."""
    with path.open("rb") as file:
        content = file.read(MAX_BUNDLE_SIZE_BYTES + 1)
    if len(content) > MAX_BUNDLE_SIZE_BYTES:
        raise BundleError("format", f"{path} is larger than {MAX_BUNDLE_SIZE_BYTES=}")
    try:
        return decode_strict_json(content.decode("utf-8-sig"), type=Bundle)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        # The cause can quote a member name, which must not control a terminal.
        message = f"{path} is not a version 1 to 6 review bundle: {str(error)!r:.300}"
        raise BundleError("format", message) from error


def verify_bundle(
    bundle: Bundle, genesis: Genesis, *, tenant_id: bytes | None = None, model: str | None = None
) -> Bundle:
    """Raise BundleError unless the network of `genesis` certified exactly these clauses.

    `model` is a name or a hexadecimal ID. In the result, every classification has its confidence.
    """
    review_id, clause_count = bundle.compute_review_id(), len(bundle.replies)
    all_replies = bundle.list_all_replies()
    answer_inputs = bundle.questions.list_inputs(bundle.clauses) if bundle.questions else []
    for index, reply in enumerate(all_replies):
        name = bundle.describe_reply(index)
        if not reply.request_id.startswith(format_request_id(review_id, index)):
            raise BundleError(
                "binding",
                f"the request ID of {name} does not match the bundle's content: a "
                "clause was dropped, added, moved or changed, or another member differs",
            )
        if index < clause_count and not reply.get_input().is_plain:
            raise BundleError("binding", f"{name} has a query, or may be truncated")
    _verify_derivations(bundle)
    for index, expected in enumerate(answer_inputs):
        if bundle.answers[index].get_input() != expected:
            message = f"answer {index + 1} is not for its question and its whole excerpt"
            raise BundleError("question", message)
    for index, reply in enumerate(all_replies):
        if reply.status != "certified":
            name = bundle.describe_reply(index)
            raise BundleError("status", f"{name} has status={reply.status!r}, expected 'certified'")
    verifier = Verifier(genesis, {record.epoch: record for record in bundle.epochs}.get)
    if tenant_id is None and (first_proof := bundle.replies[0].certificate):
        tenant_id = first_proof.tenant_id
    replies = []
    for index, reply in enumerate(all_replies):
        name, expected_model = bundle.describe_reply(index), model if index < clause_count else None
        try:
            replies.append(verifier.verify_reply(reply, tenant_id=tenant_id, model=expected_model))
        except MissingEpochError as error:
            message = f"{name}: the bundle has no record of epoch {error.epoch}"
            raise BundleError("reply", message) from error
        except VerificationError as error:
            raise BundleError("reply", f"{name}: {error}") from error
    _verify_models(bundle)
    for number, reply in enumerate(replies[clause_count:], start=1):
        if reply.output is None or reply.output.spans is None:
            raise BundleError("model", f"the model did not read the excerpt of answer {number}")
    return replace(
        bundle, replies=tuple(replies[:clause_count]), answers=tuple(replies[clause_count:])
    )


def _verify_models(bundle: Bundle) -> None:
    model_ids = [certificate.evidence.model_id for certificate in bundle.list_certificates()]
    for index, model_id in enumerate(model_ids):
        expected_id = bundle.model_id or model_ids[0]
        if bundle.questions and index >= len(bundle.replies):
            expected_id = bundle.questions.model_id
        if model_id != expected_id:
            name = bundle.describe_reply(index)
            raise BundleError(
                "model", f"{name} is from model {model_id.hex()}, expected {expected_id.hex()}"
            )


def _has_earlier_rules(bundle: Bundle, version: int) -> bool:
    """Return whether the last release that wrote `version` can have written `bundle`."""
    return bundle.version <= version and all(
        certificate.outcome.header.rules_version <= _MAX_RULES_VERSIONS[version]
        for certificate in bundle.list_certificates()
    )


def _verify_derivations(bundle: Bundle) -> None:
    is_legacy = _has_earlier_rules(bundle, 2)
    clauses = bundle.list_redactions()
    for number, clause in enumerate(clauses, start=1):
        try:
            check_boundaries(clause, LEGACY_WORD if is_legacy else WORD)
        except ValueError as error:
            raise BundleError("redaction", f"clause {number}: {error}") from error
    rules = (
        LegacyReplacementRules(clauses)
        if is_legacy
        else ReplacementRules(clauses, is_version_3=_has_earlier_rules(bundle, 3))
    )
    for number, (clause, reply) in enumerate(zip(clauses, bundle.replies, strict=True), start=1):
        if violation := next(rules.find_violations(clause), None):
            raise BundleError("redaction", f"clause {number}: {violation}")
        if clause.redacted_text != reply.text:
            raise BundleError(
                "redaction",
                f"the certified text of clause {number} is {reply.text!r:.200}, "
                f"but its replacements give {clause.redacted_text!r:.200}",
            )


def verify_document(bundle: Bundle, document_path: Path) -> Document:
    """Return the file. Raise BundleError unless it has the bundle's hash, clauses and reading.

    The result has other clauses only if the bundle's release read struck text.
    """
    file_hash = hash_file(document_path)
    if file_hash != bundle.document.sha256:
        raise BundleError(
            "document",
            f"{document_path} is not the reviewed file: its SHA-256 is {file_hash.hex()}, "
            f"expected {bundle.document.sha256.hex()}",
        )
    document = read_document(document_path, encoding=bundle.document.encoding)
    clauses, expected = bundle.list_clauses(), document.clauses
    if clauses == expected and bundle.reading not in (None, document.reading):
        message = f"the bundle lists other omissions or guesses than those of {document_path}"
        raise BundleError("document", message)
    if clauses == expected or (
        _has_earlier_rules(bundle, 2) and _adds_struck_text(clauses, document)
    ):
        return document
    # Anyone with an API key can claim an earlier version, so a difference fails in every version.
    cause = (
        f"the bundle names {document_path} but holds other clauses"
        if bundle.version >= 4
        else f"the clauses are not confirmed. The bundle has the earlier version {bundle.version}, "
        f"whose release read some files differently, so it may or may not be a faithful review of "
        f"{document_path}. Review the file again. The differences are"
    )
    differences = "\n".join(_list_differences(clauses, expected))
    raise BundleError("document", f"{cause}: {differences}")


def _adds_struck_text(clauses: list[str], document: Document) -> bool:
    """Return whether `clauses` are those of `document` with its struck text in place."""
    text, parts, start = select_characters(" ".join(document.clauses)), [], 0
    for offset, struck_text in sorted(document.struck_texts, key=lambda item: item[0]):
        parts += [text[start:offset], select_characters(struck_text)]
        start = offset
    expected = "".join([*parts, text[start:]]).replace(select_characters(_STRUCK_NOTICE), "")
    changed = {item.clause_index for item in document.reading.guesses if item.reason == "struck"}
    unchanged = {clause for index, clause in enumerate(document.clauses) if index not in changed}
    return select_characters(" ".join(clauses)) == expected and (
        bool(changed) and unchanged <= {*clauses, _STRUCK_NOTICE}
    )


def _list_differences(bundle_clauses: list[str], file_clauses: list[str]) -> Iterator[str]:
    """Describe the clauses that only one side has, or else those that have another number."""
    sides = [("bundle", bundle_clauses, file_clauses), ("file", file_clauses, bundle_clauses)]
    if Counter(bundle_clauses) == Counter(file_clauses):
        for number, pair in enumerate(zip(bundle_clauses, file_clauses, strict=True), start=1):
            if pair[0] != pair[1]:
                yield f"clause {number} of the bundle is elsewhere in the file: {pair[0]!r}"
    for side, clauses, other_clauses in sides:
        counts = Counter(other_clauses)
        for number, clause in enumerate(clauses, start=1):
            counts[clause] -= 1
            if counts[clause] < 0:
                yield f"clause {number} of the {side} is only there: {clause!r}"
