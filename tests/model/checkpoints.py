"""Tiny random checkpoints, in the files and tensor names that `transformers` saves."""

import json
import string

import numpy as np
import safetensors.numpy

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
# No width is a multiple of the kernels' vectors.
WIDTH, HIDDEN_WIDTH, HEAD_COUNT = 72, 100, 2
LAYER_MODULES = {
    "bert": "attention.self.query attention.self.key attention.self.value attention.output.dense "
    "attention.output.LayerNorm intermediate.dense output.dense output.LayerNorm",
    "distilbert": "attention.q_lin attention.k_lin attention.v_lin attention.out_lin "
    "sa_layer_norm ffn.lin1 ffn.lin2 output_layer_norm",
}
LAYER_SHAPES = [(WIDTH, WIDTH)] * 4 + [
    (WIDTH,),
    (HIDDEN_WIDTH, WIDTH),
    (WIDTH, HIDDEN_WIDTH),
    (WIDTH,),
]
MODULES = [
    {"name": name, "type": f"sentence_transformers.models.{name}", "path": path}
    for name, path in [("Transformer", ""), ("Pooling", "1_Pooling"), ("Normalize", "2_Normalize")]
]


def write_checkpoint(directory, model_type="bert", labels=(), layer_count=3, pooling=None):
    # NumPy keeps the stream of this generator the same in every release.
    random = np.random.RandomState(0)
    tensors = {}

    def add_module(name, *shape):
        mean, deviation = (0, shape[1] ** -0.5) if len(shape) == 2 else (1, 0.1)
        tensors[f"{name}.weight"] = random.normal(mean, deviation, shape).astype(np.float32)
        if not name.endswith("_embeddings"):
            tensors[f"{name}.bias"] = random.normal(0, 0.1, shape[0]).astype(np.float32)

    is_bert = model_type == "bert"
    prefix = f"{model_type}." if labels else ""
    add_module(f"{prefix}embeddings.word_embeddings", len(VOCABULARY), WIDTH)
    add_module(f"{prefix}embeddings.position_embeddings", MAX_TOKEN_COUNT, WIDTH)
    add_module(f"{prefix}embeddings.LayerNorm", WIDTH)
    if is_bert:
        add_module(f"{prefix}embeddings.token_type_embeddings", 2, WIDTH)
    for index in range(layer_count):
        layer = f"{prefix}{'encoder' if is_bert else 'transformer'}.layer.{index}"
        for name, shape in zip(LAYER_MODULES[model_type].split(), LAYER_SHAPES, strict=True):
            add_module(f"{layer}.{name}", *shape)
    names = (
        "hidden_size intermediate_size num_attention_heads num_hidden_layers"
        if is_bert
        else "dim hidden_dim n_heads n_layers"
    )
    task = "ForSequenceClassification" if labels else "Model"
    config = {
        "model_type": model_type,
        "architectures": [("Bert" if is_bert else "DistilBert") + task],
        "vocab_size": len(VOCABULARY),
        "max_position_embeddings": MAX_TOKEN_COUNT,
        **dict(zip(names.split(), (WIDTH, HIDDEN_WIDTH, HEAD_COUNT, layer_count), strict=True)),
    }
    if labels:
        add_module("bert.pooler.dense" if is_bert else "pre_classifier", WIDTH, WIDTH)
        add_module("classifier", len(labels), WIDTH)
        config["id2label"] = dict(enumerate(labels))
    directory.mkdir(exist_ok=True)
    safetensors.numpy.save_file(tensors, directory / "model.safetensors")
    (directory / "config.json").write_text(json.dumps(config))
    (directory / "vocab.txt").write_text("\n".join(VOCABULARY), encoding="utf-8")
    if pooling:
        (directory / "modules.json").write_text(json.dumps(MODULES[:2]))
        (directory / "1_Pooling").mkdir()
        options = {"word_embedding_dimension": WIDTH, pooling: True}
        (directory / "1_Pooling/config.json").write_text(json.dumps(options))
    return directory
