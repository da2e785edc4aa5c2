"""Each option of a checkpoint is applied as its library applies it, or is named in an error."""

import json

import pytest
import tokenizers

from tests.model.checkpoints import MODULES, write_checkpoint
from venire.model.importing.importer import import_checkpoint
from venire.model.importing.options import CheckpointError
from venire.model.reference import ReferenceEngine

TEXT = "The Agreement, Zürich law."
SENTENCE, PIPELINE = "sentence_bert_config.json", "config_sentence_transformers.json"
TOKENIZER, POOLING = "tokenizer_config.json", "1_Pooling/config.json"
CASED = {TOKENIZER: {"do_lower_case": False}}
PROMPTS = {"prompts": {"passage": "passage: ", "query": ""}}
# sentence-transformers 6.4 computed these leading values of the embedding of TEXT.
UNCASED_VALUES, CASED_VALUES = [0.127, -0.027, -0.103], [0.059, -0.059, -0.113]
ACCENTED_VALUES, CLS_VALUES = [0.111, -0.089, -0.119], [0.147, 0.017, -0.076]


def import_with_options(directory, options_by_file):
    write_checkpoint(directory, pooling="pooling_mode_mean_tokens")
    source = tokenizers.BertWordPieceTokenizer(str(directory / "vocab.txt"), lowercase=False)
    source.save(str(directory / "tokenizer.json"))
    for name, options in options_by_file.items():
        path = directory / name
        if isinstance(options, dict) and path.exists():
            options = json.loads(path.read_text()) | options
        path.write_text(json.dumps(options))
    return import_checkpoint(directory, [TEXT]).model


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (CASED, CASED_VALUES),
        (CASED | {SENTENCE: {"do_lower_case": True}}, ACCENTED_VALUES),
        ({TOKENIZER: {"tokenizer_class": "BertTokenizerFast"}}, UNCASED_VALUES),
        ({TOKENIZER: {"tokenizer_class": "PreTrainedTokenizerFast"}}, CASED_VALUES),
        ({PIPELINE: PROMPTS | {"default_prompt_name": "query"}}, UNCASED_VALUES),
        ({PIPELINE: {"similarity_fn_name": "dot"}, "modules.json": MODULES}, UNCASED_VALUES),
        ({POOLING: {"pooling_mode": "cls"}}, CLS_VALUES),
    ],
)
def test_embedding_equals_that_of_sentence_transformers(tmp_path, options, expected):
    (output,) = ReferenceEngine(import_with_options(tmp_path, options)).compute_outputs([TEXT])
    assert output.embedding[:3] == pytest.approx(expected, abs=0.006)


@pytest.mark.parametrize(
    ("options", "expected_count"),
    [
        ({TOKENIZER: {"model_max_length": 24}}, 24),
        ({TOKENIZER: {"max_len": 24}}, 24),
        ({TOKENIZER: {"max_len": 24, "model_max_length": 30}}, 30),
        ({TOKENIZER: {"model_max_length": 24}, SENTENCE: {"max_seq_length": 50}}, 50),
        ({TOKENIZER: {"model_max_length": 10**30}}, 100),
    ],
)
def test_text_that_the_library_would_truncate_is_too_long(tmp_path, options, expected_count):
    engine = ReferenceEngine(import_with_options(tmp_path, options))
    outputs = engine.compute_outputs(["law " * (expected_count - count) for count in (2, 1)])
    assert [output.error for output in outputs] == [None, "text_too_long"]


@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        ({PIPELINE: PROMPTS | {"default_prompt_name": "passage"}}, "every text with 'passage: '"),
        ({PIPELINE: PROMPTS, POOLING: {"include_prompt": False}}, "include_prompt=False"),
        ({PIPELINE: {"similarity_fn_name": "dot"}}, "similarity_fn_name='dot'"),
        ({PIPELINE: {"truncate_dim": 8}}, "truncate_dim=8"),
        ({PIPELINE: {"model_type": "SparseEncoder"}}, "SparseEncoder"),
        ({SENTENCE: {"tokenizer_args": {"do_lower_case": False}}}, "tokenizer_args"),
        ({SENTENCE: {"future_option": 0}}, "future_option=0"),
        ({SENTENCE: {"max_seq_length": 2}}, "fits no text"),
        ({SENTENCE: {"max_seq_length": 3}}, "limit of 3 tokens"),
        ({POOLING: {"pooling_mode_max_tokens": True}}, "pooling modes"),
        ({"modules.json": [MODULES[0], MODULES[1] | {"type": "custom.Pooling"}]}, "custom.Pooling"),
        ({TOKENIZER: {"tokenizer_class": "BertJapaneseTokenizer"}}, "BertJapaneseTokenizer"),
        ({"config.json": {"tokenizer_class": "BertJapaneseTokenizer"}}, "BertJapaneseTokenizer"),
        ({TOKENIZER: {"split_special_tokens": True}}, "split_special_tokens"),
        ({TOKENIZER: {"additional_special_tokens": ["law"]}}, "'law' as additional_special_tokens"),
        ({"special_tokens_map.json": {"sep_token": {"content": "[MASK]"}}}, "as sep_token"),
        ({"config.json": {"auto_map": {"AutoModel": "custom.Model"}}}, "auto_map"),
        ({"adapter_config.json": {}}, "adapter"),
    ],
)
def test_option_that_cannot_be_applied_is_named(tmp_path, options, expected_error):
    with pytest.raises(CheckpointError, match=expected_error):
        import_with_options(tmp_path, options)
