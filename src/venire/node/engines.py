"""The checked engines of this process, by model ID. Forked nodes share their parent's."""

import asyncio
from collections.abc import Set
from functools import cache
from pathlib import Path
from typing import Final

from venire.model.engine import Engine
from venire.model.known_answers import check_known_answers
from venire.model.weights import (
    DEFAULT_MODEL_PATH,
    InvalidModelError,
    Model,
    decode_model,
    get_model_path,
)
from venire.node.hashing import compile_hash_kernel

_PRELOADED_ENGINES: Final[dict[bytes, Engine]] = {}


def _create_engine(model: Model) -> Engine:
    engine = Engine(model)
    check_known_answers(engine)
    compile_hash_kernel()
    return engine


@cache
def load_shipped_engine() -> tuple[bytes, Engine]:
    model = decode_model(DEFAULT_MODEL_PATH.read_bytes())
    return model.model_id, _create_engine(model)


def preload_model(path: Path) -> None:
    """Give every later node of this process, or of its forks, this model without a download."""
    model = decode_model(path.read_bytes())
    if model.model_id not in _PRELOADED_ENGINES:
        _PRELOADED_ENGINES[model.model_id] = _create_engine(model)


def _load_engine(path: Path, model_id: bytes) -> Engine | None:
    try:
        model = decode_model(path.read_bytes())
    except (FileNotFoundError, InvalidModelError):
        return None
    return _create_engine(model) if model.model_id == model_id else None


class EngineSet:
    def __init__(self, cache_directory: Path) -> None:
        self._cache_directory = cache_directory
        self.engines = _PRELOADED_ENGINES | dict([load_shipped_engine()])
        self._permanent_ids = set(self.engines)

    def get_partial_path(self, model_id: bytes) -> Path:
        return self._get_path(model_id).with_suffix(".partial")

    async def load_model(self, model_id: bytes, *, is_partial: bool = False) -> bool:
        """Return whether the stored file, or the one being downloaded, is the complete model."""
        path = self.get_partial_path(model_id) if is_partial else self._get_path(model_id)
        # Hashing, packing and checking a large model takes seconds.
        if path.exists() and (engine := await asyncio.to_thread(_load_engine, path, model_id)):
            path.replace(self._get_path(model_id))
            self.engines[model_id] = engine
        return model_id in self.engines

    def remove_models(self, retained_ids: Set[bytes], *, includes_unloaded: bool) -> None:
        """Remove the engine and the file of each other model, except the shipped one."""
        removed_ids = self.engines.keys() - retained_ids - self._permanent_ids
        for model_id in removed_ids:
            del self.engines[model_id]
        paths = set(map(self._get_path, removed_ids))
        if includes_unloaded:
            for pattern in ("*.model", "*.partial"):
                paths.update(self._cache_directory.glob(pattern))
        for model_id in retained_ids:
            paths -= {self._get_path(model_id), self.get_partial_path(model_id)}
        for path in paths:
            path.unlink(missing_ok=True)

    def _get_path(self, model_id: bytes) -> Path:
        return get_model_path(self._cache_directory, model_id)
