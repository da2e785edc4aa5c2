"""The options of `transformers` and `sentence-transformers`. Each is applied or rejected."""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Final, NamedTuple, TypeVar

import msgspec

from venire.errors import VenireError
from venire.model.transformer.architecture import HeadKind

SUPPORTED_MODELS: Final = (
    "supported are sequence classifiers, sentence embeddings, rankers, token classifiers and "
    "extractive question answering, with model_type 'bert' (BERT, MiniLM, E5), 'distilbert', "
    "'roberta', 'xlm-roberta' or 'mpnet', and safetensors weights"
)
TASKS: Final = (
    *("Model", "ForMaskedLM", "ForPreTraining"),
    *("ForSequenceClassification", "ForTokenClassification", "ForQuestionAnswering"),
)
MODEL_TYPES: Final = ("bert", "distilbert", "roberta", "xlm-roberta", "mpnet")
# The members of each file that can change an output, and the values that the engine computes.
MODEL_OPTIONS: Final[dict[str, list[object]]] = {
    "hidden_act": ["gelu"],
    "activation": ["gelu"],
    "position_embedding_type": ["absolute"],
    "is_decoder": [False],
    "is_causal": [False],
    "pruned_heads": [],
    "auto_map": [],
    "quantization_config": [],
}
PIPELINE_OPTIONS: Final[dict[str, list[object]]] = {
    "model_type": ["SentenceTransformer"],
    "truncate_dim": [],
}
TRANSFORMER_OPTIONS: Final[dict[str, list[object]]] = {
    "transformer_task": ["feature-extraction"],
    "modality_config": [{"text": {"method": "forward", "method_output_name": "last_hidden_state"}}],
    "module_output_name": ["token_embeddings"],
    "unpad_inputs": [False, True],
}
NORMALIZE_OPTIONS: Final[dict[str, list[object]]] = {
    "module_input_name": ["sentence_embedding"],
    "module_output_name": ["sentence_embedding"],
}
# The integer LayerNorm has no epsilon, so it must be negligible. Checkpoints use 1e-12 to 1e-5.
_MAX_NORM_EPSILON: Final = 1e-5

Value = TypeVar("Value")


class CheckpointError(VenireError):
    """A checkpoint is missing or malformed."""


class UnsupportedModelError(CheckpointError):
    def __init__(self, cause: str) -> None:
        super().__init__(f"cannot import a model with {cause}: {SUPPORTED_MODELS}")


class ModelSettings(msgspec.Struct):
    """The members of config.json that the tensors' shapes do not imply, and their defaults."""

    model_type: str = ""
    architectures: list[str] | None = None
    id2label: dict[int, str] = msgspec.field(default_factory=dict)
    problem_type: str | None = None
    tokenizer_class: str | None = None
    layer_norm_eps: float = 1e-12
    num_attention_heads: int = 12
    n_heads: int = 12
    num_hidden_layers: int = 12
    n_layers: int = 6
    pad_token_id: int | None = 1

    def get_task(self) -> str:
        name = (self.architectures or ["Model"])[0]
        return re.sub("^((Distil)?Bert|(XLM)?Roberta|MPNet)", "", name)

    def get_first_position(self) -> int:
        """Return the row of the position embeddings that the first token has."""
        if self.model_type.endswith("roberta"):
            return (self.pad_token_id or 0) + 1
        return 2 if self.model_type == "mpnet" else 0


class SentenceSettings(NamedTuple):
    """What `sentence-transformers` adds to a checkpoint."""

    # None if the checkpoint is not a sentence embedding.
    head_kind: HeadKind | None = None
    max_token_count: int | None = None
    is_lowercased: bool = False


class _Module(msgspec.Struct):
    type: str
    path: str


class _PipelineConfig(msgspec.Struct):
    prompts: dict[str, str | None] = msgspec.field(default_factory=dict)
    default_prompt_name: str | None = None
    similarity_fn_name: str | None = None


class _TransformerConfig(msgspec.Struct):
    max_seq_length: int | None = None
    do_lower_case: bool = False


def read_json(path: Path, value_type: type[Value]) -> Value:
    """A missing file has no members."""
    try:
        text = path.read_text(encoding="utf-8-sig") if path.exists() else "{}"
        return msgspec.json.decode(text, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CheckpointError(f"{path}: {error}") from error


def check_options(
    path: Path,
    supported_values: Mapping[str, list[object]],
    *,
    other_names: tuple[str, ...] | None = None,
) -> None:
    """Reject each non-empty member of the JSON file that `supported_values` does not allow.

    If `other_names` is given, also reject each member that neither argument names.
    """
    for name, value in read_json(path, dict[str, Any]).items():
        is_ignored = name not in supported_values and (other_names is None or name in other_names)
        if not is_ignored and value not in [None, {}, [], *supported_values.get(name, [])]:
            raise UnsupportedModelError(f"{name}={value!r:.80} in {path.name}")


def read_model_settings(directory: Path) -> ModelSettings:
    if not (path := directory / "config.json").exists():
        raise UnsupportedModelError("no config.json")
    settings = read_json(path, ModelSettings)
    if settings.model_type not in MODEL_TYPES:
        raise UnsupportedModelError(f"model_type={settings.model_type!r}")
    if settings.get_task() not in TASKS:
        raise UnsupportedModelError(f"architectures={settings.architectures}")
    if (directory / "adapter_config.json").exists():
        raise UnsupportedModelError("an adapter that is not merged into the weights")
    if not 0 <= settings.layer_norm_eps <= _MAX_NORM_EPSILON:
        raise UnsupportedModelError(f"layer_norm_eps={settings.layer_norm_eps}")
    check_options(path, MODEL_OPTIONS)
    return settings


def read_sentence_settings(directory: Path) -> SentenceSettings:
    """Like the library, read its other files only if there is a modules.json."""
    if not (directory / "modules.json").exists():
        return SentenceSettings()
    modules = read_json(directory / "modules.json", list[_Module])
    names = [re.sub(r"^sentence_transformers\..*\.", "", module.type) for module in modules]
    if names[:2] != ["Transformer", "Pooling"] or names[2:] not in ([], ["Normalize"]):
        raise UnsupportedModelError(
            f"the modules {names} instead of Transformer, Pooling and an optional Normalize"
        )
    if modules[0].path not in ("", "."):
        raise UnsupportedModelError(f"its Transformer in the subdirectory {modules[0].path!r}")
    pooling_path, *normalize_paths = (directory / item.path / "config.json" for item in modules[1:])
    for path in normalize_paths:
        check_options(path, NORMALIZE_OPTIONS, other_names=())

    path = directory / "config_sentence_transformers.json"
    check_options(
        path, PIPELINE_OPTIONS, other_names=("__version__", *_PipelineConfig.__struct_fields__)
    )
    pipeline = read_json(path, _PipelineConfig)
    # The manifest bounds a text's token count by its size, which leaves no room for a prompt.
    if prompt := pipeline.prompts.get(pipeline.default_prompt_name or ""):
        raise CheckpointError(
            f"cannot apply default_prompt_name={pipeline.default_prompt_name!r}: set it to null in "
            f"{path.name} of a local copy, and start every text with {prompt!r}"
        )
    if any(pipeline.prompts.values()):
        check_options(pooling_path, {"include_prompt": [True]})
    if pipeline.similarity_fn_name not in (None, "cosine") and not normalize_paths:
        raise CheckpointError(
            f"cannot import a model with similarity_fn_name={pipeline.similarity_fn_name!r} and "
            "no Normalize module: it needs the embeddings' lengths, and outputs are unit vectors"
        )

    # Early releases named this file after the architecture.
    paths = sorted(directory.glob("sentence_*_config.json"), key=lambda path: "_bert_" in path.name)
    path = paths[-1] if paths else directory / "sentence_bert_config.json"
    check_options(path, TRANSFORMER_OPTIONS, other_names=_TransformerConfig.__struct_fields__)
    config = read_json(path, _TransformerConfig)
    head_kind = _read_pooling(pooling_path)
    return SentenceSettings(head_kind, config.max_seq_length, config.do_lower_case)


def _read_pooling(path: Path) -> HeadKind:
    if not path.exists():
        raise CheckpointError(f"the Pooling module has no file {path}")
    options = read_json(path, dict[str, Any])
    flags = tuple(name for name in options if name.startswith("pooling_mode"))
    dimensions = ("embedding_dimension", "word_embedding_dimension")
    check_options(path, {}, other_names=("include_prompt", *dimensions, *flags))
    modes = options.get("pooling_mode") or [
        re.sub("^pooling_mode_|_tokens?$", "", name) for name in flags if options[name]
    ]
    if modes in ("cls", ["cls"]):
        return "first_embedding"
    if modes not in ("mean", ["mean"], []):
        raise UnsupportedModelError(f"the pooling modes {modes} instead of 'mean' or 'cls'")
    return "mean_embedding"
