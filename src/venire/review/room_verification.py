"""Offline verification of a room: its manifest, and every file that this lists."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from venire.protocol.policy import Genesis, decode_genesis
from venire.review.bundle import read_bundle, verify_bundle, verify_document
from venire.review.discovery import select_files
from venire.review.document import hash_file
from venire.review.errors import BundleError, DocumentError
from venire.review.findings import list_findings, list_warnings
from venire.review.manifest import INDEX_NAME, TABLE_NAME, Contract, verify_manifest
from venire.review.outputs import get_output_paths
from venire.review.pipeline import run_tasks
from venire.review.summaries import hash_outputs
from venire.review.tasks import NoProgress, ProgressSink


@dataclass
class RoomVerification:
    """The room is valid if `failures` is empty. Each key is a path relative to the room."""

    room_id: bytes
    tenant_id: bytes
    models: set[str] = field(default_factory=set)
    contract_count: int = 0
    clause_count: int = 0
    failures: dict[Path, str] = field(default_factory=dict)
    # The contracts that the manifest lists without a review, each with the submitter's cause.
    unreviewed_paths: dict[Path, str] = field(default_factory=dict)
    warnings: dict[Path, list[str]] = field(default_factory=dict)


class _VerifiedContract(NamedTuple):
    clause_count: int
    models: set[str]
    warnings: list[str]


@dataclass(frozen=True)
class _Verification:
    contract: Contract
    directory: Path
    source_directory: Path | None
    genesis: Genesis
    tenant_id: bytes
    model: str | None

    async def run(self, _client: object) -> _VerifiedContract | str:
        path = self.contract.get_path()
        paths = get_output_paths(self.directory / path)
        try:
            bundle = read_bundle(paths.bundle)
            bundle = verify_bundle(bundle, self.genesis, tenant_id=self.tenant_id, model=self.model)
            if bundle.compute_review_id() != self.contract.review_id:
                return "the bundle is of another review than the manifest lists"
            if hash_outputs(paths) != self.contract.output_hashes:
                return "its bundle, report, CSV or rows were edited after the review"
            if self.source_directory:
                document = verify_document(bundle, self.source_directory / path)
                if document.clauses != bundle.list_clauses():
                    return "the bundle includes the file's struck text"
        except (BundleError, DocumentError, OSError) as error:
            return str(error)
        findings = list_findings(bundle)
        if unproven_count := sum(not finding.is_proven for finding in findings):
            return f"{unproven_count} of {len(findings)} clauses are not proven"
        models = {batch.format_model() for batch in bundle.summarize_batches()}
        return _VerifiedContract(len(findings), models, list_warnings(findings))


async def verify_room(
    directory: Path | str,
    genesis_path: Path | str,
    *,
    source_directory: Path | str | None = None,
    tenant_id: bytes | None = None,
    model: str | None = None,
    progress: ProgressSink | None = None,
) -> RoomVerification:
    """Verify the output directory of a review. BundleError means that its manifest is invalid.

    With `source_directory`, also compare the manifest and each bundle with the original files.
    """
    directory, progress = Path(directory), progress or NoProgress()
    source = None if source_directory is None else Path(source_directory)
    genesis = decode_genesis(Path(genesis_path).read_bytes())
    manifest = verify_manifest(directory, genesis, tenant_id=tenant_id)
    assert manifest.reply.certificate is not None
    room = manifest.room
    result = RoomVerification(room.compute_room_id(), manifest.reply.certificate.tenant_id)
    for name, expected in ((TABLE_NAME, room.table_sha256), (INDEX_NAME, room.index_sha256)):
        if not (directory / name).is_file() or hash_file(directory / name) != expected:
            result.failures[Path(name)] = "the file is missing, or was edited after the review"
    if source:
        selection = select_files(source)
        listed_paths = {contract.get_path() for contract in room.contracts}
        for path in (*selection.document_paths, *selection.failures):
            if (path := path.relative_to(selection.root)) not in listed_paths:
                result.failures[path] = "the manifest omits this contract"

    def record_result(task: _Verification, outcome: _VerifiedContract | str) -> None:
        progress.advance(1)
        if isinstance(outcome, str):
            result.failures[task.contract.get_path()] = outcome
            return
        result.contract_count += 1
        result.clause_count += outcome.clause_count
        result.models |= outcome.models
        if outcome.warnings:
            result.warnings[task.contract.get_path()] = outcome.warnings

    tasks = []
    for contract in room.contracts:
        if contract.review_id is None:
            result.unreviewed_paths[contract.get_path()] = contract.failure
        else:
            tasks.append(
                _Verification(contract, directory, source, genesis, result.tenant_id, model)
            )
    progress.start_stage("Verifying contracts", total=len(tasks))
    await run_tasks(tasks, None, record_result)
    return result
