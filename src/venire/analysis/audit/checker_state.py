"""Keeps the attributes of a checker between two parts of an audit. Its tables are on disk."""

import pickle
from pathlib import Path

from venire.files import write_file_atomically
from venire.ledger.store import Table


def save_attributes(checker: object, path: Path) -> None:
    attributes = vars(checker).items()
    state = {name: value for name, value in attributes if not isinstance(value, Table)}
    write_file_atomically(path, pickle.dumps(state))


def load_attributes(checker: object, path: Path) -> None:
    """`path` must be the auditor's own, and from this release. The first part has none."""
    if path.exists():
        vars(checker).update(pickle.loads(path.read_bytes()))
