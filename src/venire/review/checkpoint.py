"""The state from which an interrupted review derives the same request IDs again."""

import secrets
from pathlib import Path
from typing import Literal

import msgspec

from venire.errors import VenireError
from venire.files import write_file_atomically
from venire.protocol.encoding import HASH_SIZE_BYTES, Hash, Uint


class Checkpoint(msgspec.Struct, forbid_unknown_fields=True):
    version: Literal[1]
    nonce: Hash
    # By clause index: the number of runs in which every request for the clause was refused.
    failed_run_counts: dict[int, Uint]

    def save(self, path: Path) -> None:
        write_file_atomically(path, msgspec.json.encode(self))


def load_or_create_checkpoint(path: Path) -> Checkpoint:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Checkpoint)
    except FileNotFoundError:
        checkpoint = Checkpoint(1, secrets.token_bytes(HASH_SIZE_BYTES), {})
        checkpoint.save(path)
        return checkpoint
    except (msgspec.DecodeError, UnicodeError) as error:
        raise VenireError(f"{path} is malformed ({error}): delete it to start again") from error
