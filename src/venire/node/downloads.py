"""Downloads the models that gateways list and this node lacks, one at a time."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass, field

from venire.model.weights import MAX_MODEL_SIZE_BYTES, InvalidModelError
from venire.node.engines import EngineSet
from venire.node.session import Session
from venire.protocol.messages import MODEL_CHUNK_SIZE_BYTES, Directory, FetchModel
from venire.transport.messaging import PeerError

logger = logging.getLogger(__name__)


@dataclass
class _Download:
    session: Session
    model_id: bytes
    data: bytearray = field(default_factory=bytearray)


class ModelDownloader:
    def __init__(self, engine_set: EngineSet, directories: Mapping[Session, Directory]) -> None:
        """The caller keeps `directories` up to date with the open sessions."""
        self._engine_set = engine_set
        self._directories = directories
        self._download: _Download | None = None

    def start_download(self) -> None:
        for session, directory in self._directories.items():
            for model_id in directory.model_ids:
                if self._download or model_id in session.unavailable_model_ids:
                    continue
                if not self._engine_set.load_cached_model(model_id):
                    self._download = _Download(session, model_id)
                    session.send_message(FetchModel(model_id, 0))

    def handle_close(self, session: Session) -> None:
        if self._download and self._download.session is session:
            self._download = None
            self.start_download()

    def handle_chunk(self, session: Session, data: bytes) -> bool:
        """Return whether `data` ended a download. A new model may raise KnownAnswerError."""
        download = self._download
        if download is None or download.session is not session:
            raise PeerError("the gateway sent a model chunk that was not requested")
        download.data += data
        if len(download.data) > MAX_MODEL_SIZE_BYTES:
            raise PeerError(f"the model exceeds {MAX_MODEL_SIZE_BYTES} bytes")
        if len(data) == MODEL_CHUNK_SIZE_BYTES:
            session.send_message(FetchModel(download.model_id, len(download.data)))
            return False
        try:
            self._engine_set.add_downloaded_model(download.model_id, bytes(download.data))
        except InvalidModelError as error:
            logger.warning(
                "no valid model", extra={"gateway": session.gateway_name, "error": error}
            )
            session.unavailable_model_ids.add(download.model_id)
        self._download = None
        return True
