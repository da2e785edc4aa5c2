"""Loads a checkpoint's tokenizer as `transformers` configures it."""

import re
from pathlib import Path
from typing import Any, Final, NamedTuple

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
from venire.model.transformer.tokenizers.unigram import WORD_PREFIX
from venire.protocol.manifest import CONTROL_TOKEN_COUNT

# With these classes, `transformers` takes little more than the vocabulary from tokenizer.json.
FAMILY_CLASS_PATTERN: Final = re.compile("((Distil)?Bert|MPNet|(XLM)?Roberta)Tokenizer(Fast)?")
# With these, it uses all of that file.
GENERIC_CLASSES: Final = ("PreTrainedTokenizerFast", "TokenizersBackend")
TOKENIZER_OPTIONS: Final[dict[str, list[object]]] = {
    "auto_map": [],
    "do_basic_tokenize": [True],
    "never_split": [],
    "split_special_tokens": [False],
    # Padding on the left makes a text's positions depend on its batch.
    "padding_side": ["right"],
    "truncation_side": ["right"],
}
ROBERTA_TOKENS: Final = ("<s>", "<pad>", "</s>", "<unk>", "<mask>")


class _TokenizerConfig(msgspec.Struct):
    tokenizer_class: str | None = None
    do_lower_case: bool = True
    strip_accents: bool | None = None
    tokenize_chinese_chars: bool = True
    add_prefix_space: bool | None = None
    model_max_length: float | msgspec.UnsetType | None = msgspec.UNSET
    # The older name of `model_max_length`.
    max_len: float | None = None


class PairFormat(NamedTuple):
    # The end tokens between the two texts, or 0 for a format that the encoder lacks.
    separator_count: int
    second_type_id: int


def read_pair_format(tokenizer: Any) -> PairFormat:
    *first_ids, end_id = tokenizer.encode("a").ids
    second_ids, pair = tokenizer.encode("b").ids[1:], tokenizer.encode("a", "b")
    type_id = pair.type_ids[-1]
    for count in (1, 2):
        type_ids = [0] * (len(first_ids) + count) + [type_id] * len(second_ids)
        if (pair.ids, pair.type_ids) == (first_ids + [end_id] * count + second_ids, type_ids):
            return PairFormat(count, type_id)
    return PairFormat(0, 0)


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
    options_path = directory / "tokenizer_config.json"
    check_options(options_path, TOKENIZER_OPTIONS)
    config = read_json(options_path, _TokenizerConfig)
    class_name = config.tokenizer_class or read_model_settings(directory).tokenizer_class
    is_generic = class_name in GENERIC_CLASSES
    if class_name and not is_generic and not FAMILY_CLASS_PATTERN.fullmatch(class_name):
        raise UnsupportedModelError(f"tokenizer_class={class_name!r}")
    has_json = is_generic or (directory / "tokenizer.json").exists()
    if not has_json and read_json(directory / "added_tokens.json", dict[str, Any]):
        raise UnsupportedModelError("added_tokens.json but no tokenizer.json")
    tokenizer = _read_tokenizer(directory, has_json=has_json)
    tokenizer.no_truncation()
    tokenizer.no_padding()
    if not is_generic:
        _apply_config(tokenizer, config)
    normalizer = tokenizer.normalizer
    if read_sentence_settings(directory).is_lowercased:
        if not isinstance(normalizer, tokenizers.normalizers.BertNormalizer):
            raise UnsupportedModelError("do_lower_case=True and no BertNormalizer")
        if not normalizer.lowercase:
            # The value None would follow `lowercase`.
            normalizer.strip_accents = bool(normalizer.strip_accents)
            normalizer.lowercase = True
    _check_special_tokens(directory, tokenizer, has_json=has_json)
    return tokenizer


def _read_tokenizer(directory: Path, *, has_json: bool) -> Any:
    stripping_tokens = [
        token.get("content") for *_, token in _list_special_tokens(directory) if token.get("lstrip")
    ]
    try:
        if has_json:
            text = (directory / "tokenizer.json").read_text(encoding="utf-8-sig")
            return tokenizers.Tokenizer.from_str(text)
        if not (directory / "merges.txt").exists():
            return tokenizers.BertWordPieceTokenizer.from_file(str(directory / "vocab.txt"))
        paths = str(directory / "vocab.json"), str(directory / "merges.txt")
        tokenizer: Any = tokenizers.Tokenizer(tokenizers.models.BPE.from_file(*paths))
        tokenizer.add_special_tokens(
            [
                tokenizers.AddedToken(token, lstrip=token in stripping_tokens)
                for token in ROBERTA_TOKENS
            ]
        )
        end, start = ((token, tokenizer.token_to_id(token)) for token in ("</s>", "<s>"))
        tokenizer.post_processor = tokenizers.processors.RobertaProcessing(end, start)
    # The library raises the base class.
    except Exception as error:
        raise CheckpointError(
            f"{directory} has no valid tokenizer.json or vocab.txt, nor vocab.json with "
            f"merges.txt: {error}"
        ) from error
    return tokenizer


def _apply_config(tokenizer: Any, config: _TokenizerConfig) -> None:
    """Set what the tokenizer's class sets. `extract_tables` rejects what remains unusual."""
    normalizers, pre_tokenizers = tokenizers.normalizers, tokenizers.pre_tokenizers
    normalizer = tokenizer.normalizer
    if isinstance(normalizer, normalizers.BertNormalizer):
        normalizer.lowercase = config.do_lower_case
        normalizer.strip_accents = config.strip_accents
        normalizer.handle_chinese_chars = config.tokenize_chinese_chars
    elif isinstance(tokenizer.model, tokenizers.models.BPE):
        tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(bool(config.add_prefix_space))
    elif isinstance(tokenizer.model, tokenizers.models.Unigram):
        steps: Any = normalizer if isinstance(normalizer, normalizers.Sequence) else ()
        for step in steps:
            if isinstance(step, normalizers.Precompiled):
                tokenizer.normalizer = step
        scheme = "never" if config.add_prefix_space is False else "always"
        tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
            [pre_tokenizers.WhitespaceSplit(), pre_tokenizers.Metaspace(WORD_PREFIX, scheme)]
        )


def _list_special_tokens(directory: Path) -> list[tuple[str, str, dict[str, Any]]]:
    """Return each token of the configuration files, after its file's and its member's name."""
    tokens = []
    for file_name in ("tokenizer_config.json", "special_tokens_map.json"):
        for name, value in read_json(directory / file_name, dict[str, Any]).items():
            if name.endswith("_token") and isinstance(value, str | dict):
                value = [value]
            elif name.endswith(("_special_tokens", "_tokens_decoder")) and isinstance(value, dict):
                value = list(value.values())
            elif not name.endswith("_special_tokens") or not isinstance(value, list):
                continue
            tokens += [
                (file_name, name, item if isinstance(item, dict) else {"content": item})
                for item in value
            ]
    return tokens


def _check_special_tokens(directory: Path, tokenizer: Any, *, has_json: bool) -> None:
    """Reject the tokens that `transformers` would add to `tokenizer`, or give another role."""
    document = msgspec.json.decode(tokenizer.to_str())
    literal_tokens = {token["content"]: token for token in document["added_tokens"]}
    control_tokens = tokenizer.encode("").tokens
    tokens_by_role = {"cls_token": control_tokens[:1], "sep_token": control_tokens[1:]}
    if unknown_token := document["model"].get("unk_token"):
        tokens_by_role["unk_token"] = [unknown_token]
    flags = ["single_word", *(["normalized"] if tokenizer.normalizer else ["lstrip", "rstrip"])]
    for file_name, name, token in _list_special_tokens(directory):
        content = token.get("content")
        # Only `added_tokens_decoder` overrides the flags of tokenizer.json.
        has_priority = name.endswith("_decoder") or not has_json
        if content not in tokens_by_role.get(name, list(literal_tokens)) or any(
            has_priority
            and bool(token.get(flag)) != bool(literal_tokens.get(content, {}).get(flag))
            for flag in flags
            if flag in token
        ):
            raise UnsupportedModelError(f"the token {content!r:.80} as {name} in {file_name}")
