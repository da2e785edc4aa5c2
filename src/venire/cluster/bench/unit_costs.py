"""Times the operations that no answer can avoid, each on all of a machine's cores at once."""

import multiprocessing
import os
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from statistics import fmean, harmonic_mean
from typing import Final, NamedTuple, TypeAlias

import zstandard
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from venire.cluster.bench.limit import EXECUTION_COUNT
from venire.cluster.bench.results import UnitCosts
from venire.cluster.bench.roofline import compile_dot_products
from venire.cluster.bench.texts import derive_text, load_texts
from venire.model.engine import Engine
from venire.model.weights import load_model
from venire.node.hashing import compute_activation_root
from venire.protocol import bls
from venire.protocol.limits import SEGMENT_COUNT

# Returns the number of units that it has processed.
_Operation: TypeAlias = Callable[[], int]

_SAMPLE_SIZE: Final = 64
_OPERATION_DURATION_S: Final = 0.15
_START_DELAY_S: Final = 0.3
_CHUNK_SIZE_BYTES: Final = 256 * 1024


class _Sample(NamedTuple):
    operations: dict[str, _Operation]
    segment_macs: float
    text_size_bytes: float
    activation_size_bytes: float  # Compressed.


def measure_unit_costs(
    model_path: Path, texts_path: Path | None, span: int, cores: Sequence[int]
) -> UnitCosts:
    """This forks, so the calling process must have no other thread."""
    prepare_sample = partial(_prepare_sample, model_path, texts_path, span)
    sample = prepare_sample()
    time_operations = partial(_time_operations, prepare_sample, time.monotonic() + _START_DELAY_S)
    with ProcessPoolExecutor(len(cores), multiprocessing.get_context("fork")) as executor:
        rows = list(executor.map(time_operations, cores))
    times_s = {name: harmonic_mean([row[name] for row in rows]) for name in rows[0]}
    return UnitCosts(
        dot_products_s=times_s.pop("mac_s") * sample.segment_macs,
        text_size_bytes=sample.text_size_bytes,
        activation_size_bytes=sample.activation_size_bytes,
        **times_s,
    )


def _time_operations(
    prepare_sample: Callable[[], _Sample], start_s: float, core: int
) -> dict[str, float]:
    """Return CPU seconds per unit. All processes run the same operation at the same time."""
    os.sched_setaffinity(0, [core])
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        transfer = partial(_transfer_chunk, sender, receiver, bytearray(_CHUNK_SIZE_BYTES))
        operations = {"transfer_s_per_byte": transfer} | prepare_sample().operations
        times_s = {}
        time.sleep(max(start_s - time.monotonic(), 0))
        for index, (name, operation) in enumerate(operations.items(), 1):
            operation()
            start_cpu_s, unit_count = time.process_time(), operation()
            while time.monotonic() < start_s + index * _OPERATION_DURATION_S:
                unit_count += operation()
            times_s[name] = (time.process_time() - start_cpu_s) / unit_count
    return times_s


def _transfer_chunk(sender: socket.socket, receiver: socket.socket, buffer: bytearray) -> int:
    size_bytes = sender.send(buffer, socket.MSG_DONTWAIT)
    return receiver.recv_into(buffer, size_bytes, socket.MSG_WAITALL)


@cache
def _prepare_sample(model_path: Path, texts_path: Path | None, span: int) -> _Sample:
    engine, texts = Engine(load_model(model_path)), sorted(load_texts(texts_path), key=len)
    # Evenly spaced quantiles of the length, which determines an encoder's cost.
    indices = [(2 * rank + 1) * len(texts) // (2 * _SAMPLE_SIZE) for rank in range(_SAMPLE_SIZE)]
    inputs = [derive_text([texts[index]], f"{index:08x}-10000").encode() for index in indices]
    activations, manifest = engine.run_segment(0, inputs), engine.model.manifest
    keyed_salts = [os.urandom(64) for _ in inputs]
    compressed = zstandard.compress(b"".join(activations), 1)
    cipher, nonce = AESGCM(AESGCM.generate_key(256)), bytes(12)
    ciphertext = cipher.encrypt(nonce, compressed, None)
    secret_key, statements = bls.generate_secret_key(), _build_statements(SEGMENT_COUNT // span)

    def bind_call(unit_count: int, function: Callable[..., object], *values: object) -> _Operation:
        def call_function() -> int:
            function(*values)
            return unit_count

        call_function()  # Compiles and loads what the forks share.
        return call_function

    operations = {
        "mac_s": compile_dot_products(engine.backend),
        "root_s": bind_call(len(inputs), compute_activation_root, keyed_salts, activations),
        "decryption_s_per_byte": bind_call(
            len(compressed), cipher.decrypt, nonce, ciphertext, None
        ),
        "signature_s": bind_call(1, bls.sign_message, secret_key, nonce),
        "verification_s": bind_call(1, bls.verify_statements, statements),
        # The last one, because a large model exceeds its interval.
        "kernel_s": bind_call(len(inputs), engine.run_segment, 1, activations),
    }
    return _Sample(
        operations,
        segment_macs=fmean(manifest.estimate_activation_macs(len(item)) for item in activations),
        text_size_bytes=fmean(map(len, inputs)),
        activation_size_bytes=len(compressed) / len(inputs),
    )


def _build_statements(committee_count: int) -> list[bls.Statement]:
    """Return what one batch's evidence states: each worker's claims, and each quorum's vote."""
    secret_keys = [bls.generate_secret_key() for _ in range(EXECUTION_COUNT + SEGMENT_COUNT)]
    public_keys = list(map(bls.derive_public_key, secret_keys))
    workers = [(index % committee_count,) for index in range(SEGMENT_COUNT)]
    quorums = [range(index, index + EXECUTION_COUNT - 1) for index in range(committee_count)]
    statements: list[bls.Statement] = []
    for group in (*workers, *quorums):
        message, total = os.urandom(32), sum(secret_keys[index] for index in group)
        signature = bls.sign_message(total % bls.GROUP_ORDER, message)
        statements.append(([public_keys[index] for index in group], message, signature))
    return statements
