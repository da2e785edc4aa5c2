"""Time an imported encoder on one core, beside ONNX Runtime and OpenVINO.

Usage: python -m benchmarks.runtimes SOURCE MODEL_FILE TEXTS.jsonl EXPORT_DIRECTORY

It needs torch, transformers, onnx, onnxruntime, openvino and nncf, which the lock file omits.
Each runtime gets the same texts alone, and in batches of one length, so that none is padded. Only
venire's time includes tokenization and pooling.
"""

import argparse
import statistics
import time
from collections import defaultdict
from functools import partial
from itertools import cycle, islice
from pathlib import Path

import numpy as np

from benchmarks.engine import measure_peak_macs_per_s
from venire.model.datasets import TextRecord, read_records
from venire.model.engine import Engine
from venire.model.transformer.tokenizers.factory import create_tokenizer
from venire.model.weights import load_model
from venire.protocol.limits import SEGMENT_COUNT

CALIBRATION_TEXT_COUNT = 32
BATCH_SIZE = 8


def export_models(source, directory, calibration_inputs):
    import nncf
    import onnx
    import openvino
    import torch
    import transformers
    from onnxruntime.quantization import quantize_dynamic
    from onnxruntime.transformers.optimizer import optimize_model

    class Encoder(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.model = transformers.AutoModel.from_pretrained(source)

        def forward(self, input_ids):
            return self.model(input_ids=input_ids).last_hidden_state

    directory.mkdir(parents=True, exist_ok=True)
    float_path, fused_path = str(directory / "float.onnx"), str(directory / "float-fused.onnx")
    example = (torch.tensor(calibration_inputs[0]["input_ids"]),)
    torch.onnx.export(
        Encoder().eval(),
        example,
        float_path,
        input_names=["input_ids"],
        dynamic_axes={"input_ids": {0: "batch", 1: "tokens"}},
        opset_version=17,
        dynamo=False,
    )
    fused = optimize_model(float_path, "bert")
    print({name: count for name, count in fused.get_fused_operator_statistics().items() if count})
    fused.save_model_to_file(fused_path)
    options = {"DefaultTensorType": onnx.TensorProto.FLOAT}
    for path, name in ((float_path, "int8"), (fused_path, "int8-fused")):
        quantize_dynamic(path, directory / f"{name}.onnx", extra_options=options)
    quantized = nncf.quantize(
        openvino.convert_model(Encoder().eval(), example_input=example),
        nncf.Dataset(calibration_inputs),
        model_type=nncf.ModelType.TRANSFORMER,
        subset_size=len(calibration_inputs),
    )
    openvino.save_model(quantized, directory / "int8.xml")


def load_runtimes(directory):
    import onnxruntime
    import openvino

    runtimes = {}
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    for name in ("int8", "int8-fused"):
        session = onnxruntime.InferenceSession(directory / f"{name}.onnx", options)
        runtimes[f"ONNX Runtime {name}"] = partial(session.run, None)
    for name, hints in (("default", {}), ("f32", {"INFERENCE_PRECISION_HINT": "f32"})):
        hints |= {"INFERENCE_NUM_THREADS": 1, "ENABLE_CPU_PINNING": False}
        compiled = openvino.Core().compile_model(directory / "int8.xml", "CPU", hints)
        infer = compiled.create_infer_request().infer
        runtimes[f"OpenVINO int8, {name} precision"] = partial(infer, share_outputs=True)
    return runtimes


def select_batches(texts, tokenizer, max_token_count):
    """Yield batches whose lengths have the distribution of those of `texts`."""
    texts_by_length = defaultdict(list)
    lengths = [len(tokenizer.encode_text(text)) for text in texts]
    for text, length in zip(texts, lengths, strict=True):
        texts_by_length[length].append(text)
    for length in lengths:
        if length <= max_token_count:
            yield list(islice(cycle(texts_by_length[length]), BATCH_SIZE))


def measure_runtimes(runtimes, batches, tokenizer, repeat_count):
    """Return the CPU ms per text of each pass. Runtimes alternate, so they see the same load."""
    durations = {name: [0] * (1 + repeat_count) for name in runtimes}
    text_count = sum(map(len, batches))
    for pass_index in range(1 + repeat_count):
        for start in range(0, len(batches), step := 16 // len(batches[0])):
            inputs = [encode_batch(tokenizer, batch) for batch in batches[start : start + step]]
            for name, run in runtimes.items():
                start_time = time.process_time()
                for item in batches[start : start + step] if name == "venire" else inputs:
                    run(item)
                durations[name][pass_index] += (time.process_time() - start_time) * 1e3 / text_count
    # The first pass warms up.
    return {name: values[1:] for name, values in durations.items()}


def encode_batch(tokenizer, texts):
    return {"input_ids": np.array(list(map(tokenizer.encode_text, texts)))}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source")
    for name in ("model_path", "texts_path", "export_directory"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--repeat-count", type=int, default=5)
    arguments = parser.parse_args()
    model = load_model(arguments.model_path)
    config, engine = model.weights.config, Engine(model)
    tokenizer = create_tokenizer(model.weights.tokenizer)
    texts = [record.text.encode() for record in read_records(arguments.texts_path, TextRecord)]
    np.random.default_rng(0).shuffle(texts)
    all_batches = list(select_batches(texts, tokenizer, config.max_token_count))
    if not (arguments.export_directory / "int8.xml").exists():
        samples = all_batches[-CALIBRATION_TEXT_COUNT:]
        inputs = [encode_batch(tokenizer, batch[:1]) for batch in samples]
        export_models(arguments.source, arguments.export_directory, inputs)
    # Evenly spaced quantiles, because a few random lengths can have half of the true mean.
    all_batches.sort(key=lambda batch: len(batch[0]))
    count = max(arguments.count // BATCH_SIZE, 1)
    ranks = (2 * np.arange(count) + 1) * len(all_batches) // (2 * count)
    batches = [all_batches[rank] for rank in ranks]

    def run_engine(values):
        for segment_index in range(SEGMENT_COUNT):
            values = engine.run_segment(segment_index, values)

    runtimes = {"venire": run_engine} | load_runtimes(arguments.export_directory)
    counts = np.array([len(tokenizer.encode_text(batch[0])) for batch in batches])
    weight_count = sum(map(config.count_block_weights, range(config.block_count)))
    macs = np.mean(counts * (weight_count + counts * config.block_count * config.channel_count))
    roofline_ms = macs / measure_peak_macs_per_s(engine.backend, 1001) * 1e3
    print(f"{arguments.source}, {engine.backend.name}: {counts.mean():.0f} tokens per text")
    print(f"{macs / 1e6:.0f} million multiply-accumulates, roofline {roofline_ms:.2f} ms")
    singles = [[text] for batch in batches for text in batch]
    for mode, inputs in (("alone", singles), ("batched", batches)):
        durations = measure_runtimes(runtimes, inputs, tokenizer, arguments.repeat_count)
        for name, values in durations.items():
            median = statistics.median(values)
            # The host's load changes between passes, so a ratio compares those of one pass.
            ratio = statistics.median(np.divide(values, durations["venire"]))
            times = f"{median:6.2f} CPU ms, worst {max(values):6.2f}"
            print(f"{mode:8}{name:34} {times}, {ratio:.2f} times")


if __name__ == "__main__":
    main()
