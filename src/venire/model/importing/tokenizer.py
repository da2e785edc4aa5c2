"""Extraction of a tokenizer's character tables, by running `tokenizers` on every code point."""

import itertools
import re
import sys
import unicodedata
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Final

import msgspec
import tokenizers

from venire.model.importing.options import (
    CheckpointError,
    UnsupportedModelError,
    check_options,
    read_json,
    read_model_settings,
    read_sentence_settings,
)
from venire.model.transformer.architecture import MAX_TOKEN_COUNT
from venire.model.transformer.tokenizer import CONTINUATION_PREFIX, MAX_WORD_LENGTH, TokenizerTables
from venire.protocol.manifest import CONTROL_TOKEN_COUNT

# A word character that normalization neither changes nor produces from another character.
SEPARATOR: Final = "0"
SURROGATES: Final = range(0xD800, 0xE000)
# The library takes hundreds of bytes per character.
CODE_POINTS_PER_CHUNK: Final = 1 << 14
REQUIRED_SETTINGS: Final = {
    ("normalizer", "type"): "BertNormalizer",
    ("normalizer", "clean_text"): True,
    ("pre_tokenizer", "type"): "BertPreTokenizer",
    ("model", "type"): "WordPiece",
    ("model", "continuing_subword_prefix"): CONTINUATION_PREFIX,
    ("model", "max_input_chars_per_word"): MAX_WORD_LENGTH,
}
# With these classes, `transformers` builds the normalizer from tokenizer_config.json.
BERT_CLASS_PATTERN: Final = re.compile("(Distil)?BertTokenizer(Fast)?")
# With these, it uses that of tokenizer.json.
GENERIC_CLASSES: Final = ("PreTrainedTokenizerFast", "TokenizersBackend")
TOKENIZER_OPTIONS: Final[dict[str, list[object]]] = {
    "auto_map": [],
    "do_basic_tokenize": [True],
    "never_split": [],
    "split_special_tokens": [False],
    # Padding on the left makes a text's positions depend on its batch.
    "padding_side": ["right"],
}


class _TokenizerConfig(msgspec.Struct):
    tokenizer_class: str | None = None
    do_lower_case: bool = True
    strip_accents: bool | None = None
    tokenize_chinese_chars: bool = True
    model_max_length: float | msgspec.UnsetType | None = msgspec.UNSET
    # The older name of `model_max_length`.
    max_len: float | None = None


def read_max_token_count(directory: Path) -> int:
    """Return the token count beyond which the source library would truncate a text."""
    count: float | None = read_sentence_settings(directory).max_token_count
    if count is None:
        config = read_json(directory / "tokenizer_config.json", _TokenizerConfig)
        length = config.model_max_length
        count = config.max_len if length is msgspec.UNSET else length
    if count is not None and count <= CONTROL_TOKEN_COUNT:
        raise CheckpointError(f"a max_seq_length or model_max_length of {count:.0f} fits no text")
    return int(min(count or MAX_TOKEN_COUNT, MAX_TOKEN_COUNT))


def load_source_tokenizer(directory: Path) -> Any:
    """Return the checkpoint's tokenizer as its library configures it, without truncation."""
    json_path, options_path = directory / "tokenizer.json", directory / "tokenizer_config.json"
    if not json_path.exists() and (directory / "added_tokens.json").exists():
        raise UnsupportedModelError("added_tokens.json but no tokenizer.json")
    check_options(options_path, TOKENIZER_OPTIONS)
    config = read_json(options_path, _TokenizerConfig)
    class_name = config.tokenizer_class or read_model_settings(directory).tokenizer_class
    is_generic = class_name in GENERIC_CLASSES
    if class_name and not is_generic and not BERT_CLASS_PATTERN.fullmatch(class_name):
        raise UnsupportedModelError(f"tokenizer_class={class_name!r}")
    tokenizer: Any
    try:
        if json_path.exists() or is_generic:
            tokenizer = tokenizers.Tokenizer.from_str(json_path.read_text(encoding="utf-8-sig"))
        else:
            tokenizer = tokenizers.BertWordPieceTokenizer.from_file(str(directory / "vocab.txt"))
    # The library raises the base class.
    except Exception as error:
        raise CheckpointError(
            f"{directory} has no valid tokenizer.json or vocab.txt: {error}"
        ) from error
    tokenizer.no_truncation()
    tokenizer.no_padding()
    # `extract_tables` rejects any other normalizer.
    if isinstance(normalizer := tokenizer.normalizer, tokenizers.normalizers.BertNormalizer):
        if not is_generic:
            normalizer.lowercase = config.do_lower_case
            normalizer.strip_accents = config.strip_accents
            normalizer.handle_chinese_chars = config.tokenize_chinese_chars
        if read_sentence_settings(directory).is_lowercased and not normalizer.lowercase:
            # The value None would follow `lowercase`.
            normalizer.strip_accents = bool(normalizer.strip_accents)
            normalizer.lowercase = True
    _check_special_tokens(directory, tokenizer)
    return tokenizer


def _check_special_tokens(directory: Path, tokenizer: Any) -> None:
    """Reject the tokens that `transformers` would add to `tokenizer`, or give another role."""
    document = msgspec.json.decode(tokenizer.to_str())
    literal_tokens = [token["content"] for token in document["added_tokens"]]
    control_tokens = tokenizer.encode("").tokens
    tokens_by_role = {
        "cls_token": control_tokens[:1],
        "sep_token": control_tokens[1:],
        "unk_token": [document["model"].get("unk_token")],
    }
    for file_name in ("tokenizer_config.json", "special_tokens_map.json"):
        for name, value in read_json(directory / file_name, dict[str, Any]).items():
            if name.endswith("_token") and isinstance(value, str | dict):
                value = [value]
            elif name.endswith(("_special_tokens", "_tokens_decoder")) and isinstance(value, dict):
                value = list(value.values())
            elif not name.endswith("_special_tokens") or not isinstance(value, list):
                continue
            for item in value:
                token = item if isinstance(item, dict) else {"content": item}
                if token.get("content") not in tokens_by_role.get(name, literal_tokens) or (
                    token.get("normalized") or token.get("single_word")
                ):
                    raise UnsupportedModelError(f"the token {item!r:.80} as {name} in {file_name}")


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

    deleted, isolated, replacements = [], [], {}
    for character, result in _normalize_characters(tokenizer):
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


def _normalize_characters(tokenizer: Any) -> Iterator[tuple[str, str]]:
    """Yield every character with its normalized form, in which spaces separate words."""
    for start in range(0, sys.maxunicode + 1, CODE_POINTS_PER_CHUNK):
        characters = [
            chr(code_point)
            for code_point in range(start, start + CODE_POINTS_PER_CHUNK)
            if code_point not in SURROGATES and code_point != ord(SEPARATOR)
        ]
        normalized = tokenizer.normalizer.normalize_str(SEPARATOR.join(["", *characters, ""]))
        words = (word for word, _ in tokenizer.pre_tokenizer.pre_tokenize_str(normalized))
        yield from zip(characters, " ".join(words).split(SEPARATOR)[1:-1], strict=True)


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
