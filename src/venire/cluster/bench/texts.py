"""The clauses that the benchmark submits."""

from collections.abc import Sequence
from pathlib import Path
from random import Random
from typing import Final
from zlib import crc32

from venire.model.datasets import DatasetError, TextRecord, read_records
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES

# A log-normal fit to the byte lengths of CUAD's clauses: median 270, p90 630, p99 1,300.
_LOG_LENGTH_MEAN: Final = 5.61
_LOG_LENGTH_DEVIATION: Final = 0.66
_GENERATED_TEXT_COUNT: Final = 8192
_VOCABULARY: Final = (
    "the of and to or in any shall this agreement by for such with party be not its other as "
    "under company may all notice written prior consent rights term days products license "
    "distributor licensee supplier assign terminate audit records insurance liability damages "
    "governed laws state exclusive territory minimum purchase royalty net sales period thirty "
    "warranty property intellectual control change obligations expiration renewal fees payment"
)


def generate_texts() -> list[str]:
    random, words = Random(0), _VOCABULARY.split()
    lengths = (
        round(random.lognormvariate(_LOG_LENGTH_MEAN, _LOG_LENGTH_DEVIATION))
        for _ in range(_GENERATED_TEXT_COUNT)
    )
    return [" ".join(random.choices(words, k=length // 3 + 1))[:length] for length in lengths]


def load_texts(path: Path | None) -> list[str]:
    """Return the texts of a JSON Lines or CSV file, or generated ones if `path` is None."""
    if path is None:
        return generate_texts()
    texts = [record.text for record in read_records(path, TextRecord)]
    if not texts:
        raise DatasetError(f"{path} holds no text")
    if (size_bytes := max(len(text.encode()) for text in texts)) > MAX_TEXT_SIZE_BYTES:
        raise DatasetError(f"{path} has a text of {size_bytes=}, above {MAX_TEXT_SIZE_BYTES}")
    return texts


def derive_text(texts: Sequence[str], request_id: str, size_bytes: int | None = None) -> str:
    """Return one of `texts` after the request ID, which makes it distinct from every other."""
    data = f"{request_id} {texts[crc32(request_id.encode()) % len(texts)]}".encode()
    if size_bytes:
        data *= size_bytes // len(data) + 1
    return data[: size_bytes or MAX_TEXT_SIZE_BYTES].decode(errors="ignore")
