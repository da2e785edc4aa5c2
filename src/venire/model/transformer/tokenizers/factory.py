"""Selects the tokenizer that a model file describes."""

from venire.model.transformer.tokenizers.base import Tokenizer
from venire.model.transformer.tokenizers.byte_pairs import BytePairTokenizer
from venire.model.transformer.tokenizers.tables import TokenizerTables
from venire.model.transformer.tokenizers.unigram import UnigramTokenizer
from venire.model.transformer.tokenizers.word_piece import WordPieceTokenizer


def create_tokenizer(tables: TokenizerTables) -> Tokenizer:
    if tables.byte_pairs:
        return BytePairTokenizer(tables, tables.byte_pairs)
    if tables.unigram:
        return UnigramTokenizer(tables, tables.unigram)
    return WordPieceTokenizer(tables)
