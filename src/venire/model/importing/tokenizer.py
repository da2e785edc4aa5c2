"""Extraction of a tokenizer's character tables, by running `tokenizers` on every code point."""

import itertools
import sys
import unicodedata
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Final

import msgspec
import tokenizers

from venire.model.importing.checkpoint import CheckpointError, UnsupportedModelError, read_json
from venire.model.transformer.tokenizer import CONTINUATION_PREFIX, MAX_WORD_LENGTH, TokenizerTables

# A word character that normalization neither changes nor produces from another character.
SEPARATOR: Final = "0"
SURROGATES: Final = range(0xD800, 0xE000)
REQUIRED_SETTINGS: Final = {
    ("normalizer", "type"): "BertNormalizer",
    ("normalizer", "clean_text"): True,
    ("pre_tokenizer", "type"): "BertPreTokenizer",
    ("model", "type"): "WordPiece",
    ("model", "continuing_subword_prefix"): CONTINUATION_PREFIX,
    ("model", "max_input_chars_per_word"): MAX_WORD_LENGTH,
}
# `transformers` lets these members of tokenizer_config.json override those of the normalizer.
NORMALIZER_OPTIONS: Final = {
    "do_lower_case": "lowercase",
    "strip_accents": "strip_accents",
    "tokenize_chinese_chars": "handle_chinese_chars",
}


def load_source_tokenizer(directory: Path) -> Any:
    """Return the checkpoint's tokenizer as `transformers` configures it, without truncation."""
    json_path, options_path = directory / "tokenizer.json", directory / "tokenizer_config.json"
    if not json_path.exists() and (directory / "added_tokens.json").exists():
        raise UnsupportedModelError("added_tokens.json but no tokenizer.json")
    options = read_json(options_path, dict[str, Any]) if options_path.exists() else {}
    tokenizer: Any
    try:
        if json_path.exists():
            tokenizer = tokenizers.Tokenizer.from_str(json_path.read_text(encoding="utf-8-sig"))
        else:
            tokenizer = tokenizers.BertWordPieceTokenizer.from_file(str(directory / "vocab.txt"))
        for option, attribute in NORMALIZER_OPTIONS.items():
            if option in options and hasattr(tokenizer.normalizer, attribute):
                setattr(tokenizer.normalizer, attribute, options[option])
    # The library raises the base class.
    except Exception as error:
        raise CheckpointError(
            f"{directory} has no valid tokenizer.json or vocab.txt: {error}"
        ) from error
    tokenizer.no_truncation()
    tokenizer.no_padding()
    return tokenizer


def extract_tables(tokenizer: Any) -> TokenizerTables:
    document = msgspec.json.decode(tokenizer.to_str())
    for (component, name), expected in REQUIRED_SETTINGS.items():
        if (value := (document[component] or {}).get(name)) != expected:
            raise UnsupportedModelError(f"the tokenizer setting {component}.{name}={value!r}")
    for token in document["added_tokens"]:
        is_in_vocabulary = token["content"] in document["model"]["vocab"]
        if token["normalized"] or token["single_word"] or not is_in_vocabulary:
            raise UnsupportedModelError(f"the added token {token['content']!r}")
    if len(control_tokens := tokenizer.encode("").tokens) != 2:
        raise UnsupportedModelError(f"the control tokens {control_tokens}")
    tokens = {index: token for token, index in document["model"]["vocab"].items()}
    _check_combining_marks(tokenizer, set("".join(tokens.values())))

    characters = [
        chr(code_point)
        for code_point in range(sys.maxunicode + 1)
        if code_point not in SURROGATES and code_point != ord(SEPARATOR)
    ]
    normalized = tokenizer.normalizer.normalize_str(SEPARATOR.join(["", *characters, ""]))
    words = (word for word, _ in tokenizer.pre_tokenizer.pre_tokenize_str(normalized))
    results = " ".join(words).split(SEPARATOR)[1:-1]
    deleted, isolated, replacements = [], [], {}
    for character, result in zip(characters, results, strict=True):
        if not result:
            deleted.append(ord(character))
        elif result == f" {character} ":
            isolated.append(ord(character))
        elif result != character:
            replacements[ord(character)] = result
    return TokenizerTables(
        # A duplicate line of vocab.txt leaves an ID without a token.
        vocabulary=tuple(tokens.get(index, "") for index in range(max(tokens) + 1)),
        start_token=control_tokens[0],
        end_token=control_tokens[1],
        unknown_token=document["model"]["unk_token"],
        literal_tokens=tuple(token["content"] for token in document["added_tokens"]),
        deleted_ranges=_collect_ranges(deleted),
        replacements=replacements,
        isolated_ranges=_collect_ranges(isolated),
    )


def _check_combining_marks(tokenizer: Any, characters: Iterable[str]) -> None:
    """Refuse a vocabulary that depends on the reordering of marks, which the tables omit."""
    normalize_text = tokenizer.normalizer.normalize_str
    marks = [mark for mark in characters if unicodedata.combining(mark)]
    retained_marks = [mark for mark in marks if normalize_text(mark) == mark]
    for pair in map("".join, itertools.permutations(sorted(retained_marks), 2)):
        if normalize_text(pair) != pair:
            raise UnsupportedModelError(f"a tokenizer that reorders the marks {pair!a}")


def _collect_ranges(code_points: Iterable[int]) -> tuple[tuple[int, int], ...]:
    ranges: list[tuple[int, int]] = []
    for code_point in code_points:
        first = ranges.pop()[0] if ranges and ranges[-1][1] == code_point - 1 else code_point
        ranges.append((first, code_point))
    return tuple(ranges)
