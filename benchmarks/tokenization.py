"""Compare an imported model's tokens and their offsets with those of `transformers`, and time them.

Usage: python -m benchmarks.tokenization SOURCE MODEL_FILE TEXTS.jsonl...

It needs `transformers`, which the lock file omits.
"""

import argparse
import random
import sys
import time
from itertools import islice
from pathlib import Path

from venire.model.datasets import TextRecord, read_records
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.model.weights import load_model
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES

# Latin, marks, Greek to Arabic, Indic to Thai, Hangul, symbols, kana, Han, compatibility forms,
# mathematical letters, emoji, and everything after the surrogates.
CODE_POINT_RANGES = (
    *((0, 0x7F), (0x20, 0x7E), (0x61, 0x7A), (0x80, 0x2FF), (0x300, 0x36F), (0x370, 0x8FF)),
    *((0x900, 0xE7F), (0x1100, 0x11FF), (0xAC00, 0xD7FF), (0x1E00, 0x2BFF), (0x2000, 0x206F)),
    *((0x3000, 0x33FF), (0x4E00, 0x9FFF), (0xF900, 0xFFFF), (0x1D400, 0x1D7FF)),
    *((0x1F100, 0x1FAFF), (0xE000, sys.maxunicode)),
)
FRAGMENTS = (" ", " ", "  ", "\r\n", "\t", "'s", "'ll", "\u200d", "\u0301", "000000", "......")
HOSTILE_UNITS = (
    "a",
    " ",
    "ab",
    "0",
    "-",
    "a ",
    "中",
    "\ufdfa",
    "\u3316",
    "\u0301",
    "a\u0301",
    "<s>",
)


def generate_mixed_text(generator, fragments):
    parts = []
    for _ in range(generator.randint(1, 12)):
        first, last = generator.choice(CODE_POINT_RANGES)
        parts += [chr(generator.randint(first, last)) for _ in range(generator.randint(1, 5))]
        parts += generator.sample(fragments, generator.randint(0, 2))
    return "".join(parts)


def count_equal_texts(source, tokenizer, texts):
    """Return how many texts have equal token IDs, and how many also have equal offsets."""
    id_count = offset_count = 0
    for text in texts:
        expected, data = source(text, return_offsets_mapping=True, verbose=False), text.encode()
        tokens = tokenizer.locate_tokens(data)
        token_ids = [tokenizer.start_id, *(token.token_id for token in tokens), tokenizer.end_id]
        if expected.input_ids == token_ids == tokenizer.encode_text(data):
            id_count += 1
            offset_count += [text[start:end] for start, end in expected.offset_mapping[1:-1]] == [
                data[token.start : token.end].decode() for token in tokens
            ]
        else:
            print(f"different tokens: {text!a}")
    return id_count, offset_count


def measure_cpu_ms(function, texts):
    start_time = time.process_time()
    for text in texts:
        function(text.encode())
    return (time.process_time() - start_time) * 1e3 / len(texts)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source")
    parser.add_argument("model_path", type=Path)
    parser.add_argument("texts_paths", type=Path, nargs="+")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    import transformers

    source = transformers.AutoTokenizer.from_pretrained(arguments.source)
    tokenizer = create_tokenizer(load_model(arguments.model_path).weights.tokenizer)
    records = (item for path in arguments.texts_paths for item in read_records(path, TextRecord))
    clauses = [record.text for record in islice(records, 1000)]
    generator = random.Random(arguments.seed)
    literals = list(source.get_added_vocab())
    fragments = [*FRAGMENTS * 4, *literals, *map(str.upper, literals), *clauses[0].split()]
    mixed_texts = [generate_mixed_text(generator, fragments) for _ in range(30_000)]
    for name, texts in (("clauses", clauses), ("strings of mixed scripts", mixed_texts)):
        id_count, offset_count = count_equal_texts(source, tokenizer, texts)
        print(f"{len(texts)} {name}: {id_count} with equal tokens, {offset_count} equal offsets")
    for function in (tokenizer.encode_text, tokenizer.locate_tokens):
        worst_ms, worst_unit = max(
            (measure_cpu_ms(function, [unit * (MAX_TEXT_SIZE_BYTES // len(unit.encode()))]), unit)
            for unit in HOSTILE_UNITS
        )
        print(
            f"{function.__name__}: {measure_cpu_ms(function, clauses):.3f} CPU ms per clause, "
            f"{worst_ms:.0f} for 64 KiB of {worst_unit!a}"
        )


if __name__ == "__main__":
    main()
