"""The certified list of a room's contracts, as docs/rooms.md specifies it."""

import os
from pathlib import Path, PurePosixPath
from typing import Final, Literal
from urllib.parse import quote, unquote_to_bytes

from venire.files import InvalidFileError, read_json
from venire.protocol.certificate import Reply
from venire.protocol.encoding import Hash, Record, hash_fields
from venire.protocol.epochs import EpochRecord
from venire.protocol.errors import VerificationError
from venire.protocol.policy import Genesis
from venire.protocol.verifier import Verifier
from venire.review.errors import BundleError

# No contract's output has one of these names, which lack a document's suffix.
MANIFEST_NAME: Final = "room.manifest.json"
TABLE_NAME: Final = "room.jsonl"
INDEX_NAME: Final = "room.html"


def encode_path(path: Path) -> str:
    """Return a relative path as in a URL, which can hold any file name's bytes."""
    return quote(os.fsencode(path.as_posix()))


class Contract(Record, frozen=True):
    path: str
    # None if it was not reviewed, for the cause in `failure`.
    review_id: Hash | None
    failure: str
    # The SHA-256 of its bundle, report, CSV and rows.
    output_hashes: tuple[Hash, ...]

    def __post_init__(self) -> None:
        path = self.get_path()
        is_inside = path.name or self.review_id is None
        if not is_inside or path.anchor or ".." in path.parts or "\0" in str(path):
            raise ValueError(f"path={self.path!r:.200} is not inside the room")

    def get_path(self) -> Path:
        return Path(PurePosixPath(os.fsdecode(unquote_to_bytes(self.path))))


class Room(Record, frozen=True):
    contracts: tuple[Contract, ...]
    table_sha256: Hash
    index_sha256: Hash

    def compute_room_id(self) -> bytes:
        return hash_fields("room-1", self)

    def format_request_prefix(self) -> str:
        return f"room:{self.compute_room_id().hex()}:"


class Manifest(Record, frozen=True):
    format: Literal["venire-room"]
    version: Literal[1]
    room: Room
    reply: Reply
    epochs: tuple[EpochRecord, ...]


def verify_manifest(directory: Path, genesis: Genesis, *, tenant_id: bytes | None) -> Manifest:
    """Raise BundleError unless the network of `genesis` certified the directory's manifest."""
    try:
        manifest = read_json(directory / MANIFEST_NAME, Manifest)
    except InvalidFileError as error:
        # The cause can quote a member name, which must not control a terminal.
        raise BundleError("format", f"no valid manifest: {str(error)!r:.400}") from error
    if not manifest.reply.request_id.startswith(manifest.room.format_request_prefix()):
        raise BundleError(
            "binding", "the manifest was edited: a contract was dropped, added or changed"
        )
    if manifest.reply.status != "certified":
        raise BundleError("status", "the manifest has no certified answer")
    verifier = Verifier(genesis, {record.epoch: record for record in manifest.epochs}.get)
    try:
        verifier.verify_reply(manifest.reply, tenant_id=tenant_id)
    except VerificationError as error:
        raise BundleError("reply", f"the manifest's certificate: {error}") from error
    return manifest
