"""The tokenizers of the installed models, which a frontend loads on first use."""

import asyncio
from functools import lru_cache
from pathlib import Path
from typing import Final

from msgspec import Struct

from venire.feed.errors import UnavailableError
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.model.transformer.weights import Description
from venire.model.transformer.windows import Windows
from venire.model.weights import InvalidModelError, get_model_path, read_outline
from venire.protocol.inputs import ModelInput

# One takes 10 to 90 MB.
_CACHED_TOKENIZER_COUNT: Final = 4


class Token(Struct, frozen=True, gc=False):
    id: int
    text: str
    special: bool
    # Byte offsets, which a control token does not have.
    start: int | None = None
    stop: int | None = None


class ModelTokenizer:
    def __init__(self, description: Description) -> None:
        self._config, tables = description.config, description.tokenizer
        self._tokenizer = tokenizer = create_tokenizer(tables)
        self._start_token = Token(tokenizer.start_id, tables.start_token, True)
        self._end_token = Token(tokenizer.end_id, tables.end_token, True)

    def is_query_too_long(self, query: str) -> bool:
        return Windows(self._config, self._tokenizer, ModelInput("", query)).count == 0

    def list_tokens(self, text: str, *, has_control_tokens: bool) -> list[Token]:
        data = text.encode()
        tokens = [
            Token(token_id, data[start:end].decode(), False, start, end)
            for token_id, start, end, _ in self._tokenizer.locate_tokens(data)
        ]
        return [self._start_token, *tokens, self._end_token] if has_control_tokens else tokens


class TokenizerCache:
    def __init__(self, model_directory: Path | None) -> None:
        self._model_directory = model_directory
        self._lock = asyncio.Lock()
        self._read_cached_tokenizer = lru_cache(_CACHED_TOKENIZER_COUNT)(self._read_tokenizer)

    async def load_tokenizer(self, model_id: bytes) -> ModelTokenizer:
        """Loading takes up to a second, so it runs in a thread, for one call at a time."""
        async with self._lock:
            return await asyncio.to_thread(self._read_cached_tokenizer, model_id)

    def _read_tokenizer(self, model_id: bytes) -> ModelTokenizer:
        error = UnavailableError(f"this gateway has no valid file of the model {model_id.hex()}")
        if self._model_directory is None:
            raise error
        try:
            with get_model_path(self._model_directory, model_id).open("rb") as file:
                outline = read_outline(file)
        except (OSError, InvalidModelError) as cause:
            raise error from cause
        if outline.description is None or outline.manifest.compute_model_id() != model_id:
            raise error
        return ModelTokenizer(outline.description)
