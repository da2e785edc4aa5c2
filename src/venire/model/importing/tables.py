"""Extraction of a tokenizer's character tables, by running `tokenizers` on every code point."""

import base64
import itertools
import struct
import sys
import unicodedata
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import Any, Final

import msgspec

from venire.model.importing.options import UnsupportedModelError
from venire.model.transformer.tokenizers.tables import (
    MAX_CLUSTER_SIZE_BYTES,
    MAX_WORD_LENGTH,
    SCORE_FORMAT,
    Ranges,
    TokenizerTables,
)
from venire.model.transformer.tokenizers.unigram import WORD_PREFIX
from venire.model.transformer.tokenizers.word_piece import CONTINUATION_PREFIX

# A word character that BERT's normalization neither changes nor produces from another character.
SEPARATOR: Final = "0"
SURROGATES: Final = range(0xD800, 0xE000)
# The library takes hundreds of bytes per character.
CODE_POINTS_PER_CHUNK: Final = 1 << 14
# For each type of model, the values that a member of tokenizer.json may have.
SUPPORTED_SETTINGS: Final[dict[str, dict[str, list[object]]]] = {
    "WordPiece": {
        "normalizer.type": ["BertNormalizer"],
        "normalizer.clean_text": [True],
        "pre_tokenizer.type": ["BertPreTokenizer"],
        "model.continuing_subword_prefix": [CONTINUATION_PREFIX],
        "model.max_input_chars_per_word": [MAX_WORD_LENGTH],
    },
    "BPE": {
        "normalizer.type": [None],
        "pre_tokenizer.type": ["ByteLevel"],
        "pre_tokenizer.use_regex": [True],
        "model.dropout": [None, 0],
        "model.continuing_subword_prefix": [None, ""],
        "model.end_of_word_suffix": [None, ""],
        "model.ignore_merges": [False],
    },
    "Unigram": {
        "normalizer.type": ["Precompiled"],
        "pre_tokenizer.pretokenizers": [
            [
                {"type": "WhitespaceSplit"},
                {
                    "type": "Metaspace",
                    "replacement": WORD_PREFIX,
                    "prepend_scheme": "always",
                    "split": True,
                },
            ]
        ],
        "model.byte_fallback": [False],
    },
}
# The planes of ideographs, private use and unassigned characters have no grapheme properties.
_GRAPHEME_PLANES: Final = (0, 1, 14)
# Grapheme clusters of at most 5 bytes, which SentencePiece's NFKC looks up as a whole. That drops
# the last character, so it remains only if a neighbor joins the cluster and makes it too large.
_LETTER, _MARK = "\xaa\u0301", "\u0341\u20d0"
_CONSONANT, _PICTOGRAPH = "\u0958\u0301", "\u2122\u0301"
_LINKER, _JOINER = "\u094d", "\u200d"


def extract_tables(tokenizer: Any) -> TokenizerTables:
    document = msgspec.json.decode(tokenizer.to_str())
    model, added_tokens = document["model"], document["added_tokens"]
    _check_settings(document)
    if model["type"] == "Unigram":
        vocabulary = [token for token, _ in model["vocab"]]
    else:
        tokens = {index: token for token, index in model["vocab"].items()}
        # A duplicate line of vocab.txt leaves an ID without a token.
        vocabulary = [tokens.get(index, "") for index in range(max(tokens) + 1)]
    is_byte_level = model["type"] == "BPE"
    for token in added_tokens:
        if (
            token["single_word"]
            or token["content"] not in vocabulary
            or (token["rstrip"] and is_byte_level)
            or (token["normalized"] and model["type"] == "Unigram")
        ):
            raise UnsupportedModelError(f"the added token {token['content']!r}")
    if len(control_ids := tokenizer.encode("").ids) != 2:
        raise UnsupportedModelError(f"the control tokens {tokenizer.encode('').tokens}")
    normalized_tokens = [
        token["content"] for token in added_tokens if token["normalized"] and not is_byte_level
    ]
    fields = {
        "vocabulary": vocabulary,
        "start_token": vocabulary[control_ids[0]],
        "end_token": vocabulary[control_ids[1]],
        # Byte-level BPE never needs one.
        "unknown_token": model.get("unk_token") or vocabulary[model.get("unk_id") or 0],
        "literal_tokens": [
            token["content"] for token in added_tokens if token["content"] not in normalized_tokens
        ],
        "deleted_ranges": (),
        "replacements": {},
        "isolated_ranges": (),
    }
    if is_byte_level:
        fields["stripping_literal_tokens"] = [
            token["content"] for token in added_tokens if token["lstrip"]
        ]
        fields["byte_pairs"] = _extract_byte_pairs(tokenizer, model)
    elif model["type"] == "Unigram":
        fields["unigram"] = _extract_unigram(tokenizer, document)
    else:
        _check_combining_marks(tokenizer, set("".join(vocabulary)))
        fields |= _extract_word_piece(tokenizer, normalized_tokens)
    try:
        return msgspec.convert(fields, TokenizerTables)
    except msgspec.ValidationError as error:
        raise UnsupportedModelError(f"a tokenizer beyond the limits ({error})") from error


def _check_settings(document: dict[str, Any]) -> None:
    if (model_type := document["model"]["type"]) not in SUPPORTED_SETTINGS:
        raise UnsupportedModelError(f"the tokenizer setting model.type={model_type!r}")
    for path, supported_values in SUPPORTED_SETTINGS[model_type].items():
        component, name = path.split(".")
        if (value := (document[component] or {}).get(name)) not in supported_values:
            raise UnsupportedModelError(f"the tokenizer setting {path}={value!r:.200}")


def _extract_word_piece(tokenizer: Any, normalized_tokens: list[str]) -> dict[str, Any]:
    for token in normalized_tokens:
        # Such a token cannot start or end inside a word.
        if tokenizer.normalizer.normalize_str(token) != token or token[0] + token[-1] != "<>":
            raise UnsupportedModelError(f"the added token {token!r}")
    deleted, isolated, replacements = [], [], {}
    for characters in _generate_chunks():
        characters = [character for character in characters if character != SEPARATOR]
        normalized = tokenizer.normalizer.normalize_str(SEPARATOR.join(["", *characters, ""]))
        words = (word for word, _ in tokenizer.pre_tokenizer.pre_tokenize_str(normalized))
        for character, result in zip(
            characters, " ".join(words).split(SEPARATOR)[1:-1], strict=True
        ):
            if not result:
                deleted.append(character)
            elif result == f" {character} ":
                isolated.append(character)
            elif result != character:
                is_delimiter = normalized_tokens and result in (" < ", " > ")
                replacements[ord(character)] = result.strip() if is_delimiter else result
    return {
        "deleted_ranges": _collect_ranges(deleted),
        "replacements": replacements,
        "isolated_ranges": _collect_ranges(isolated),
        "normalized_literal_tokens": normalized_tokens,
    }


def _check_combining_marks(tokenizer: Any, characters: Iterable[str]) -> None:
    """Refuse a vocabulary that depends on the reordering of marks, which the tables omit."""
    normalize_text = tokenizer.normalizer.normalize_str
    marks = [mark for mark in characters if unicodedata.combining(mark)]
    retained_marks = [mark for mark in marks if normalize_text(mark) == mark]
    for pair in map("".join, itertools.permutations(sorted(retained_marks), 2)):
        if normalize_text(pair) != pair:
            raise UnsupportedModelError(f"a tokenizer that reorders the marks {pair!a}")


def _extract_byte_pairs(tokenizer: Any, model: dict[str, Any]) -> dict[str, Any]:
    def list_word_ends(text: str) -> list[int]:
        return [end for _, (_, end) in tokenizer.pre_tokenizer.pre_tokenize_str(text)]

    def select_members(characters: list[str], member: str) -> list[str]:
        """Return the `characters` that continue a word after `member`."""
        ends = set(list_word_ends(member.join(["", *characters, ""])))
        return [item for index, item in enumerate(characters) if 2 * index + 1 not in ends]

    classes: dict[str, list[str]] = {"L": [], "N": [], "W": []}
    for characters in _generate_chunks():
        # Most characters are unassigned, and a run of one class is one word.
        if len(list_word_ends("".join(["!", *characters]))) > 1:
            for name, member in (("L", "a"), ("N", "0"), ("W", "\t")):
                classes[name] += select_members(characters, member)
    token_ids = model["vocab"]
    return {
        "classes": {name: _collect_ranges(members) for name, members in classes.items()},
        "merges": [(token_ids[left], token_ids[right]) for left, right in model["merges"]],
        "has_prefix_space": tokenizer.pre_tokenizer.add_prefix_space,
    }


def _extract_unigram(tokenizer: Any, document: dict[str, Any]) -> dict[str, Any]:
    normalize_text = tokenizer.normalizer.normalize_str
    if normalize_text("\0") != "\0" or any(
        normalize_text(cluster).endswith(cluster[-1])
        for cluster in (_LETTER, _MARK, _CONSONANT, _PICTOGRAPH)
    ):
        raise UnsupportedModelError("a SentencePiece normalization other than NFKC")

    def run_probes(characters: Collection[str], prefix: str, suffix: str) -> dict[str, str]:
        text = prefix + f"{suffix}\0{prefix}".join(characters) + suffix
        return dict(zip(characters, normalize_text(text).split("\0"), strict=False))

    def select_joined(characters: Collection[str], prefix: str, suffix: str) -> set[str]:
        """Return the `characters` that join the cluster at the end of `suffix`."""
        results = run_probes(characters, prefix, suffix)
        return {character for character in characters if results[character][-1] == suffix[-1]}

    classes: defaultdict[str, set[str]] = defaultdict(set, C={"\0"}, Z={_JOINER})
    whitespace = ""
    for chunk in _generate_chunks():
        if ord(chunk[0]) >> 16 not in _GRAPHEME_PLANES:
            continue
        words = tokenizer.pre_tokenizer.pre_tokenize_str("".join(chunk))
        whitespace += "".join(sorted(set(chunk).difference(*(word for word, _ in words))))
        characters = set(chunk) - {"\0", _JOINER}
        results = run_probes(characters, _LETTER, "")
        marks = {character for character in characters if results[character][:2] == "a\u0301"}
        bases = characters - marks
        classes["C"] |= bases - select_joined(bases, "", _MARK)
        classes["P"] |= select_joined(bases, "", _LETTER)
        classes["K"] |= select_joined(bases, "", _LINKER + _CONSONANT)
        classes["X"] |= select_joined(bases, "", _JOINER + _PICTOGRAPH)
        for name, prefix, suffix in (
            ("V", _CONSONANT, _CONSONANT),
            ("E", _CONSONANT + _LINKER, _CONSONANT),
            ("N", _PICTOGRAPH, _JOINER + _PICTOGRAPH),
        ):
            classes[name] |= select_joined(marks, prefix, suffix)
            marks -= classes[name]
        classes["S"] |= marks
    trie = base64.b64decode(document["normalizer"]["precompiled_charsmap"])
    return {
        "classes": {name: _collect_ranges(sorted(members)) for name, members in classes.items()},
        "whitespace": whitespace,
        "replacements": dict(sorted(_read_replacements(trie))),
        "scores": b"".join(SCORE_FORMAT.pack(score) for _, score in document["model"]["vocab"]),
    }


def _read_replacements(data: bytes) -> Iterator[tuple[str, str]]:
    """Yield the reachable entries of SentencePiece's double-array trie: the shortest keys."""
    trie_size = int.from_bytes(data[:4], "little")
    units, values = struct.unpack_from(f"<{trie_size // 4}I", data, 4), data[4 + trie_size :]
    stack = [(b"", 0)]
    while stack:
        key, index = stack.pop()
        unit = units[index]
        base = index ^ unit >> 10 << (8 if unit & 1 << 9 else 0)
        if unit & 1 << 8:
            start = units[base] & (1 << 31) - 1
            yield key.decode(), values[start : values.index(0, start)].decode()
        elif len(key) < MAX_CLUSTER_SIZE_BYTES:
            stack += [
                (key + bytes([byte]), base ^ byte)
                for byte in range(1, 256)
                if units[base ^ byte] & (1 << 31 | 0xFF) == byte
            ]


def _generate_chunks() -> Iterator[list[str]]:
    """Yield every character, in order."""
    for start in range(0, sys.maxunicode + 1, CODE_POINTS_PER_CHUNK):
        code_points = range(start, start + CODE_POINTS_PER_CHUNK)
        yield [chr(code_point) for code_point in code_points if code_point not in SURROGATES]


def _collect_ranges(characters: Iterable[str]) -> Ranges:
    ranges: list[tuple[int, int]] = []
    for code_point in map(ord, characters):
        first = ranges.pop()[0] if ranges and ranges[-1][1] == code_point - 1 else code_point
        ranges.append((first, code_point))
    return tuple(ranges)
