"""Tiny tokenizers of RoBERTa, XLM-R and MPNet, in the files that `transformers` saves."""

import json
import struct

import tokenizers
from tokenizers import AddedToken, models, normalizers, pre_tokenizers, processors

SPECIAL_TOKENS = ["<s>", "<pad>", "</s>", "<unk>"]
# "Ġ" stands for a space, and the three bytes of U+4E2D are joined in two steps.
MERGES = "a a|aa a|aa aa|a b|b a|ab a|Ġ a|Ġ Ġ|Ġ l|a w|Ġl aw|' s|0 0|ä \xb8|ä\xb8 Ń|Ń ä\xb8|Ċ Ċ"
# Several splits of a run of "a" have equal scores.
PIECES = {"▁": -2, "a": -3, "aa": -4.1, "aaa": -6.3, "b": -3.7, "▁a": -4, "ab": -5, "▁law": -6}
PIECES |= dict.fromkeys(["中b", *"Thegrmnt,.Züic0TMé\u0301\u0315\u093c\u0915"], -7.3)
# A part of SentencePiece's NFKC.
REPLACEMENTS = {
    **dict.fromkeys("\t\n\r\xa0\u200d\u2581", " "),
    "\x01": "",
    "\xaa": "a",
    "e\u0301": "é",
    "\u0341": "\u0301",
    "\u0958": "\u0915\u093c",
    "\u2122": "TM",
    "\ufdfa": "aaa bbbb 0000 abab",
}


def write_byte_pairs(directory):
    merges = MERGES.split("|")
    tokens = [*SPECIAL_TOKENS, *sorted(pre_tokenizers.ByteLevel.alphabet())]
    tokens += [*(merge.replace(" ", "") for merge in merges), "<mask>"]
    token_ids = {token: index for index, token in enumerate(tokens)}
    (directory / "vocab.json").write_text(json.dumps(token_ids))
    (directory / "merges.txt").write_text("\n".join(["#version: 0.2", *merges]), encoding="utf-8")
    special_tokens = {"mask_token": {"content": "<mask>", "lstrip": True}}
    (directory / "special_tokens_map.json").write_text(json.dumps(special_tokens))
    return len(tokens)


def write_unigram(directory):
    pieces = dict.fromkeys(SPECIAL_TOKENS, 0) | PIECES | {"<mask>": 0}
    tokenizer = tokenizers.Tokenizer(models.Unigram(list(pieces.items()), unk_id=3))
    tokenizer.normalizer = normalizers.Precompiled(build_character_map(REPLACEMENTS))
    return save_tokenizer(tokenizer, directory, [*SPECIAL_TOKENS, "<mask>"])


def write_mpnet_word_pieces(directory, vocabulary):
    tokens = [*SPECIAL_TOKENS, *vocabulary, "<mask>"]
    token_ids = {token: index for index, token in enumerate(tokens)}
    tokenizer = tokenizers.Tokenizer(models.WordPiece(token_ids, unk_token="[UNK]"))
    tokenizer.normalizer = normalizers.BertNormalizer()
    tokenizer.pre_tokenizer = pre_tokenizers.BertPreTokenizer()
    unknown_token = AddedToken("<unk>", normalized=True, special=True)
    special_tokens = [*SPECIAL_TOKENS[:3], unknown_token, "[UNK]", "<mask>"]
    return save_tokenizer(tokenizer, directory, special_tokens)


def save_tokenizer(tokenizer, directory, special_tokens):
    tokenizer.add_special_tokens(special_tokens)
    tokenizer.post_processor = processors.RobertaProcessing(("</s>", 2), ("<s>", 0))
    tokenizer.save(str(directory / "tokenizer.json"))
    return tokenizer.get_vocab_size()


def build_character_map(replacements):
    """Return a double-array trie in which the children of each node have their own 256 units."""
    keys = {key.encode(): value.encode() for key, value in replacements.items()}
    prefixes = sorted({key[:size] for key in keys for size in range(len(key) + 1)})
    bases = {prefix: 256 * number for number, prefix in enumerate(prefixes, start=1)}
    units, values = [0] * 256 * (len(prefixes) + 1), b""
    for prefix, base in bases.items():
        label = prefix[-1] if prefix else 0
        index = bases[prefix[:-1]] ^ label if prefix else 0
        units[index] = (index ^ base) << 10 | (prefix in keys) << 8 | label
        if prefix in keys:
            units[base] = 1 << 31 | len(values)
            values += keys[prefix] + b"\0"
    return struct.pack(f"<{1 + len(units)}I", 4 * len(units), *units) + values
