"""The checked engines of this process, by model ID. Forked nodes share their parent's."""

import asyncio
import logging
import shutil
from collections.abc import Set
from functools import cache
from pathlib import Path
from typing import Final

from venire.errors import VenireError
from venire.model.engine import Engine, estimate_footprint
from venire.model.interface import BaseEngine
from venire.model.known_answers import check_known_answers
from venire.model.segments import Footprint, SegmentCache
from venire.model.weights import (
    InvalidModelError,
    Model,
    Outline,
    get_model_path,
    load_model,
    read_outline,
)
from venire.node.calibration import measure_speed
from venire.node.decompression import compile_rice_kernel
from venire.node.hashing import compile_hash_kernel

logger = logging.getLogger(__name__)

_PRELOADED_ENGINES: Final[dict[bytes, Engine]] = {}
_SEGMENT_CACHE: Final = SegmentCache()


class InsufficientSpaceError(VenireError):
    """A model does not fit the node's memory limit or its free disk space."""


def _create_engine(model: Model, directory: Path | None = None) -> Engine:
    # Packing and the reference need memory for a few tensors, which the segments give up.
    _SEGMENT_CACHE.release_segments()
    engine = Engine(model, cache=_SEGMENT_CACHE, temporary_directory=directory)
    check_known_answers(engine)
    compile_hash_kernel()
    compile_rice_kernel()
    for variant in engine.list_variants():
        measure_speed(variant)
    _SEGMENT_CACHE.release_segments()
    return engine


@cache
def load_shipped_engine() -> tuple[bytes, Engine]:
    model = load_model()
    return model.model_id, _create_engine(model)


def preload_model(path: Path) -> None:
    """Give every later node of this process, or of its forks, this model without a download."""
    model = load_model(path)
    if model.model_id not in _PRELOADED_ENGINES:
        _PRELOADED_ENGINES[model.model_id] = _create_engine(model, path.parent)


def load_preloaded_segments() -> None:
    """Make the segments of every preloaded model resident, so that later forks share them."""
    for engine in _PRELOADED_ENGINES.values():
        engine.run_model([b"sample"])


class EngineSet:
    def __init__(self, cache_directory: Path, *, memory_limit_bytes: int) -> None:
        self._cache_directory = cache_directory
        self._memory_limit_bytes = memory_limit_bytes
        variants = load_shipped_engine()[1].list_variants()
        self.engines = dict[bytes, BaseEngine](_PRELOADED_ENGINES)
        self.engines |= {item.model.model_id: item for item in variants}
        self._permanent_ids = set(self.engines)
        _SEGMENT_CACHE.capacity_bytes = self._compute_capacity(Footprint())

    def get_partial_path(self, model_id: bytes) -> Path:
        return self._get_path(model_id).with_suffix(".partial")

    def check_model_file(self, path: Path, model_id: bytes) -> Outline:
        """Check that `path` starts the model `model_id`, and that the whole model would fit."""
        with path.open("rb") as file:
            outline = read_outline(file)
        if outline.manifest.compute_model_id() != model_id:
            raise InvalidModelError(f"{path} holds another model")
        footprint = estimate_footprint(outline)
        self._compute_capacity(footprint)
        required_bytes = outline.file_size_bytes - path.stat().st_size + footprint.disk_bytes
        if required_bytes > (free_bytes := shutil.disk_usage(path).free):
            raise InsufficientSpaceError(
                f"the model needs {required_bytes / 1e6:,.1f} MB more disk space, "
                f"but {path.parent} has {free_bytes / 1e6:,.1f} MB free"
            )
        return outline

    async def load_model(self, model_id: bytes) -> bool:
        """Return whether the stored file is the model. A download resumes from a damaged one."""
        if (path := self._get_path(model_id)).exists():
            try:
                await self._add_engine(path, model_id)
            except InvalidModelError as error:
                logger.warning("a stored model is damaged", extra={"error": error})
                path.replace(self.get_partial_path(model_id))
        return model_id in self.engines

    async def load_download(self, model_id: bytes) -> None:
        """Raise InvalidModelError unless the file at `get_partial_path` is the model."""
        await self._add_engine(path := self.get_partial_path(model_id), model_id)
        path.replace(self._get_path(model_id))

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

    async def _add_engine(self, path: Path, model_id: bytes) -> None:
        def load_engine() -> Engine:
            footprint = estimate_footprint(self.check_model_file(path, model_id))
            _SEGMENT_CACHE.capacity_bytes = self._compute_capacity(footprint)
            return _create_engine(load_model(path), path.parent)

        # Hashing, packing and checking a large model takes seconds.
        self.engines[model_id] = await asyncio.to_thread(load_engine)

    def _compute_capacity(self, added_footprint: Footprint) -> int:
        """Return the memory left for segments. It must hold the largest one of every model."""
        footprints = [added_footprint, *(item.footprint for item in list(self.engines.values()))]
        fixed_bytes = sum(footprint.fixed_bytes for footprint in footprints)
        required_bytes = fixed_bytes + max(footprint.task_bytes for footprint in footprints)
        if required_bytes > self._memory_limit_bytes:
            raise InsufficientSpaceError(
                f"the node's models need {required_bytes / 1e6:,.1f} MB of memory, "
                f"but --memory-limit is {self._memory_limit_bytes / 1e6:,.1f} MB"
            )
        return self._memory_limit_bytes - fixed_bytes

    def _get_path(self, model_id: bytes) -> Path:
        return get_model_path(self._cache_directory, model_id)
