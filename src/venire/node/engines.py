"""The checked engines of this process, by model ID. Forked nodes share their parent's."""

from collections.abc import Set
from functools import cache
from pathlib import Path

from venire.files import write_file_atomically
from venire.model.engine import Engine
from venire.model.known_answers import check_known_answers
from venire.model.weights import (
    DEFAULT_MODEL_PATH,
    InvalidModelError,
    Model,
    decode_model,
    get_model_path,
)


def _create_engine(model: Model) -> Engine:
    engine = Engine(model)
    check_known_answers(engine)
    return engine


@cache
def load_shipped_engine() -> tuple[bytes, Engine]:
    model = decode_model(DEFAULT_MODEL_PATH.read_bytes())
    return model.model_id, _create_engine(model)


class EngineSet:
    def __init__(self, cache_directory: Path) -> None:
        self._cache_directory = cache_directory
        self.engines = dict([load_shipped_engine()])

    def load_cached_model(self, model_id: bytes) -> bool:
        """Return whether the model is usable without a download."""
        if model_id not in self.engines:
            try:
                self._add_engine(model_id, self._get_path(model_id).read_bytes())
            except (FileNotFoundError, InvalidModelError):
                return False
        return True

    def add_downloaded_model(self, model_id: bytes, data: bytes) -> None:
        self._add_engine(model_id, data)
        write_file_atomically(self._get_path(model_id), data)

    def remove_models(self, retained_ids: Set[bytes], *, includes_unloaded: bool) -> None:
        """Remove the engine and the file of each other model, except the shipped one."""
        removed_ids = self.engines.keys() - retained_ids - {load_shipped_engine()[0]}
        for model_id in removed_ids:
            del self.engines[model_id]
        paths = set(map(self._get_path, removed_ids))
        if includes_unloaded:
            paths.update(self._cache_directory.glob("*.model"))
        for path in paths.difference(map(self._get_path, retained_ids)):
            path.unlink(missing_ok=True)

    def _get_path(self, model_id: bytes) -> Path:
        return get_model_path(self._cache_directory, model_id)

    def _add_engine(self, model_id: bytes, data: bytes) -> None:
        model = decode_model(data)
        if model.model_id != model_id:
            raise InvalidModelError(f"got model {model.model_id.hex()}, expected {model_id.hex()}")
        self.engines[model_id] = _create_engine(model)
