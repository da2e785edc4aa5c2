"""The state from which an interrupted review derives the same request IDs again."""

import secrets
from pathlib import Path
from typing import Literal

import msgspec

from venire.files import InvalidFileError, read_json, write_file_atomically
from venire.protocol.encoding import HASH_SIZE_BYTES, Hash, Uint


class Checkpoint(msgspec.Struct, forbid_unknown_fields=True):
    version: Literal[1]
    nonce: Hash
    # By reply index: the number of runs in which every request for that reply was refused.
    failed_run_counts: dict[int, Uint]
    # The number of replies, by each review ID derived from `nonce`, so that they can be erased.
    clause_counts: dict[Hash, Uint] = msgspec.field(default_factory=dict)

    def save(self, path: Path) -> None:
        write_file_atomically(path, msgspec.json.encode(self))


def load_or_create_checkpoint(path: Path) -> Checkpoint:
    try:
        return read_json(path, Checkpoint)
    except InvalidFileError as error:
        # Another review of a file with the same name can delete the checkpoint at any time.
        if not isinstance(error.__cause__, FileNotFoundError):
            raise InvalidFileError(f"{error}; delete it to start again") from error
    return Checkpoint(1, secrets.token_bytes(HASH_SIZE_BYTES), {})
