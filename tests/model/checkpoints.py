"""Tiny random checkpoints, in the files and tensor names that `transformers` saves."""

import json
import string

import numpy as np
import safetensors.numpy

from tests.model.vocabularies import write_byte_pairs, write_mpnet_word_pieces, write_unigram

VOCABULARY = [
    *(
        "[PAD]",
        "[UNK]",
        "[CLS]",
        "[SEP]",
        "[MASK]",
        "the",
        "agree",
        "##ment",
        "law",
        "中",
        "\u03c3",
    ),
    *("\u1112", "##\u1161", "##\u11ab"),
    *string.ascii_lowercase,
    *string.digits,
    *string.punctuation,
    *(f"##{character}" for character in string.ascii_lowercase + string.digits),
]
MAX_TOKEN_COUNT = 100
TOKEN_LABELS = ("O", "B-ORG", "I-ORG", "B-DATE", "I-DATE")
# No width is a multiple of the kernels' vectors.
WIDTH, HIDDEN_WIDTH, HEAD_COUNT = 72, 100, 2
LAYER_MODULES = {
    "bert": "attention.self.query attention.self.key attention.self.value attention.output.dense "
    "attention.output.LayerNorm intermediate.dense output.dense output.LayerNorm",
    "distilbert": "attention.q_lin attention.k_lin attention.v_lin attention.out_lin "
    "sa_layer_norm ffn.lin1 ffn.lin2 output_layer_norm",
    "mpnet": "attention.attn.q attention.attn.k attention.attn.v attention.attn.o "
    "attention.LayerNorm intermediate.dense output.dense output.LayerNorm",
}
CLASS_PREFIXES = {
    "bert": "Bert",
    "distilbert": "DistilBert",
    "roberta": "Roberta",
    "xlm-roberta": "XLMRoberta",
    "mpnet": "MPNet",
}
MODULES = [
    {"name": name, "type": f"sentence_transformers.models.{name}", "path": path}
    for name, path in [("Transformer", ""), ("Pooling", "1_Pooling"), ("Normalize", "2_Normalize")]
]


def write_vocabulary(directory, model_type):
    """Return the number of tokens."""
    match model_type:
        case "roberta":
            return write_byte_pairs(directory)
        case "xlm-roberta":
            return write_unigram(directory)
        case "mpnet":
            return write_mpnet_word_pieces(directory, VOCABULARY)
    (directory / "vocab.txt").write_text("\n".join(VOCABULARY), encoding="utf-8")
    return len(VOCABULARY)


def write_checkpoint(
    directory,
    model_type="bert",
    labels=(),
    layer_count=3,
    pooling=None,
    task=None,
    hidden_width=HIDDEN_WIDTH,
):
    # NumPy keeps the stream of this generator the same in every release.
    random = np.random.RandomState(0)
    tensors = {}

    def add_module(name, *shape):
        mean, deviation = (0, shape[1] ** -0.5) if len(shape) == 2 else (1, 0.1)
        tensors[f"{name}.weight"] = random.normal(mean, deviation, shape).astype(np.float32)
        if not name.endswith("_embeddings"):
            tensors[f"{name}.bias"] = random.normal(0, 0.1, shape[0]).astype(np.float32)

    directory.mkdir(exist_ok=True)
    task = task or ("ForSequenceClassification" if labels else "Model")
    word_count = write_vocabulary(directory, model_type)
    is_bert = model_type != "distilbert"
    prefix = f"{model_type.removeprefix('xlm-')}." if task != "Model" else ""
    position_count = MAX_TOKEN_COUNT + (0 if model_type.endswith("bert") else 2)
    add_module(f"{prefix}embeddings.word_embeddings", word_count, WIDTH)
    add_module(f"{prefix}embeddings.position_embeddings", position_count, WIDTH)
    add_module(f"{prefix}embeddings.LayerNorm", WIDTH)
    if model_type == "mpnet":
        bias = random.normal(0, 2, (32, HEAD_COUNT)).astype(np.float32)
        tensors[f"{prefix}encoder.relative_attention_bias.weight"] = bias
    elif is_bert:
        add_module(f"{prefix}embeddings.token_type_embeddings", 2, WIDTH)
    shapes = [(WIDTH, WIDTH)] * 4 + [
        (WIDTH,),
        (hidden_width, WIDTH),
        (WIDTH, hidden_width),
        (WIDTH,),
    ]
    for index in range(layer_count):
        layer = f"{prefix}{'encoder' if is_bert else 'transformer'}.layer.{index}"
        modules = LAYER_MODULES.get(model_type, LAYER_MODULES["bert"])
        for name, shape in zip(modules.split(), shapes, strict=True):
            add_module(f"{layer}.{name}", *shape)
    names = (
        "hidden_size intermediate_size num_attention_heads num_hidden_layers"
        if is_bert
        else "dim hidden_dim n_heads n_layers"
    )
    config = {
        "model_type": model_type,
        "architectures": [CLASS_PREFIXES[model_type] + task],
        "vocab_size": word_count,
        "max_position_embeddings": position_count,
        **dict(zip(names.split(), (WIDTH, hidden_width, HEAD_COUNT, layer_count), strict=True)),
    }
    if task == "ForQuestionAnswering":
        add_module("qa_outputs", 2, WIDTH)
    elif task == "ForTokenClassification":
        add_module("classifier", len(labels), WIDTH)
    elif labels:
        pooler, classifier = {
            "bert": ("bert.pooler.dense", "classifier"),
            "distilbert": ("pre_classifier", "classifier"),
        }.get(model_type, ("classifier.dense", "classifier.out_proj"))
        add_module(pooler, WIDTH, WIDTH)
        add_module(classifier, len(labels), WIDTH)
    if labels:
        config["id2label"] = dict(enumerate(labels))
    safetensors.numpy.save_file(tensors, directory / "model.safetensors")
    (directory / "config.json").write_text(json.dumps(config))
    if pooling:
        (directory / "modules.json").write_text(json.dumps(MODULES[:2]))
        (directory / "1_Pooling").mkdir()
        options = {"word_embedding_dimension": WIDTH, pooling: True}
        (directory / "1_Pooling/config.json").write_text(json.dumps(options))
    return directory
