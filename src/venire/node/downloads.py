"""Loads the models that gateways list, one at a time, and downloads those that the disk lacks."""

import asyncio
import logging
import random
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Final

from venire.errors import VenireError
from venire.model.weights import MAX_OUTLINE_SIZE_BYTES, InvalidModelError
from venire.node.engines import EngineSet, InsufficientSpaceError
from venire.node.fetching import BlobFetch
from venire.node.limits import UsageMeter
from venire.node.session import Session
from venire.protocol.encoding import format_key
from venire.protocol.messages import MODEL_CHUNK_SIZE_BYTES, Directory, FetchModel, ModelChunk
from venire.transport.blob_client import BlobClient
from venire.transport.messaging import PeerError

logger = logging.getLogger(__name__)

_PAUSE_POLL_INTERVAL_S: Final = 0.5
# Thousands of downloads may share one uplink. After this, the node tries another gateway.
_CHUNK_TIMEOUT_S: Final = 600.0
# After a lack of space or an I/O error, either of which can end without an event.
_RETRY_INTERVAL_S: Final = 30.0


class ModelDownloader:
    def __init__(
        self,
        engine_set: EngineSet,
        directories: Mapping[Session, Directory],
        client: BlobClient,
        meter: UsageMeter,
    ) -> None:
        """The caller keeps `directories` up to date with the open sessions."""
        self._engine_set = engine_set
        self._directories = directories
        self._client = client
        self._meter = meter
        self.directory_event = asyncio.Event()  # The caller sets it after each change.
        self._errors: dict[bytes, str] = {}
        self._retry_model_ids: set[bytes] = set()
        # The result is None if the caches fail or the session closes.
        self._pending_chunks: dict[Session, asyncio.Future[bytes | None]] = {}

    async def run(self, handle_new_model: Callable[[], None]) -> None:
        """One gateway can list any model, so no failure to load one may end the node."""
        while True:
            await self.directory_event.wait()
            self.directory_event.clear()
            while missing := self._find_missing_model():
                session, model_id = missing
                try:
                    if not await self._engine_set.load_model(model_id):
                        await self._download_model(session, model_id)
                except (OSError, MemoryError, VenireError) as error:
                    logger.error(
                        "cannot serve a model", extra={"id": model_id.hex(), "error": error}
                    )
                    self._errors[model_id] = f"{format_key(model_id)}: {error}"
                    session.unavailable_model_ids.add(model_id)
                    if isinstance(error, OSError | InsufficientSpaceError):
                        self._schedule_retry(model_id)
                if model_id in self._engine_set.engines:
                    self._errors.pop(model_id, None)
                    handle_new_model()

    def list_errors(self) -> list[str]:
        """Return why this node cannot serve the models that gateways list."""
        listed_ids = {
            model_id for item in self._directories.values() for model_id in item.model_ids
        }
        return [error for model_id, error in self._errors.items() if model_id in listed_ids]

    def handle_chunk(self, session: Session, chunk: ModelChunk) -> None:
        future = self._pending_chunks.get(session)
        if future is None:
            raise PeerError("the gateway sent a model chunk that was not requested")

        def set_data(data: bytes | None) -> None:
            if not future.done():
                future.set_result(data)

        if chunk.reference:
            BlobFetch(self._client, session, chunk.reference, set_data)
        else:
            set_data(chunk.data)

    def handle_close(self, session: Session) -> None:
        if (future := self._pending_chunks.get(session)) and not future.done():
            future.set_result(None)

    def _schedule_retry(self, model_id: bytes) -> None:
        def retry_model() -> None:
            self._retry_model_ids.remove(model_id)
            for session in self._directories:
                session.unavailable_model_ids.discard(model_id)
            self.directory_event.set()

        if model_id not in self._retry_model_ids:
            self._retry_model_ids.add(model_id)
            asyncio.get_running_loop().call_later(_RETRY_INTERVAL_S, retry_model)

    def _find_missing_model(self) -> tuple[Session, bytes] | None:
        missing = [
            (session, model_id)
            for session, directory in self._directories.items()
            for model_id in directory.model_ids
            if model_id not in self._engine_set.engines
            and model_id not in session.unavailable_model_ids
            and session.is_open
        ]
        # The default model is listed first. A random gateway spreads a rollout over all of them.
        choices = [item for item in missing if item[1] == missing[0][1]]
        return random.choice(choices) if choices else None

    async def _download_model(self, session: Session, model_id: bytes) -> None:
        """Continue from what an earlier session or process has stored."""
        path = self._engine_set.get_partial_path(model_id)
        path.parent.mkdir(parents=True, exist_ok=True)
        is_resumed = path.exists() and path.stat().st_size >= MODEL_CHUNK_SIZE_BYTES
        try:
            if await self._fetch_file(session, model_id, path):
                await self._engine_set.load_download(model_id)
        except InvalidModelError as error:
            logger.warning(
                "no valid model", extra={"gateway": session.gateway_name, "error": error}
            )
            path.unlink(missing_ok=True)
            # A stored part may have been corrupt, so a resumed download is repeated from its start.
            if not is_resumed:
                session.unavailable_model_ids.add(model_id)

    async def _fetch_file(self, session: Session, model_id: bytes, path: Path) -> bool:
        """Return whether `path` has its full size. A model that cannot fit is refused early."""
        with path.open("ab") as file:
            offset = file.tell() - file.tell() % MODEL_CHUNK_SIZE_BYTES
            file.truncate(offset)
            size_bytes, is_last = None, False
            while True:
                if size_bytes is None and (
                    offset >= MAX_OUTLINE_SIZE_BYTES or (is_last and offset)
                ):
                    outline = await asyncio.to_thread(
                        self._engine_set.check_model_file, path, model_id
                    )
                    size_bytes = outline.file_size_bytes
                if size_bytes is not None and offset >= size_bytes:
                    return True
                if is_last:
                    # The gateway lacks the file, which says nothing about the stored part.
                    logger.warning("no complete model", extra={"gateway": session.gateway_name})
                    session.unavailable_model_ids.add(model_id)
                    return False
                data = await self._fetch_chunk(session, FetchModel(model_id, offset, True))
                if data is None:
                    data = await self._fetch_chunk(session, FetchModel(model_id, offset))
                if data is None:
                    return False
                offset += file.write(data)
                file.flush()
                is_last = len(data) != MODEL_CHUNK_SIZE_BYTES

    async def _fetch_chunk(self, session: Session, query: FetchModel) -> bytes | None:
        while self._meter.find_pause_reason():
            await asyncio.sleep(_PAUSE_POLL_INTERVAL_S)
        if not session.send_message(query):
            session.abort()
            return None
        self._pending_chunks[session] = asyncio.get_running_loop().create_future()
        try:
            return await asyncio.wait_for(self._pending_chunks[session], _CHUNK_TIMEOUT_S)
        except TimeoutError:
            session.abort()
            return None
        finally:
            del self._pending_chunks[session]
