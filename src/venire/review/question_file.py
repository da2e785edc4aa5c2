"""The file of `venire review --questions`."""

from pathlib import Path

import webencodings

from venire.files import InvalidFileError


def read_questions(path: Path) -> list[str]:
    """Return the distinct lines that are not blank. A byte order mark can select UTF-16."""
    try:
        text, _ = webencodings.decode(path.read_bytes(), "utf-8", errors="strict")
    except UnicodeDecodeError as error:
        raise InvalidFileError(
            f"byte {error.start} of {path} is not valid {error.encoding}: save it as UTF-8 text"
        ) from error
    questions = list(dict.fromkeys(filter(None, map(str.strip, text.splitlines()))))
    if not questions or "\0" in text or path.suffix.lower() in (".csv", ".json", ".jsonl"):
        raise InvalidFileError(f"{path} must be a plain text file with one question per line")
    return questions
