"""Mutates the inputs that the traffic of a healthy local cluster does not contain."""

import base64
from contextlib import suppress
from random import Random

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from tests.fuzz.mutation import SEEDS, mutate_bytes, mutate_message
from tests.support.fakes import use_fake_curve
from tests.support.histories import generate_log
from tests.transport.test_compression import TASK, generate_values
from venire.node.decompression import decode_rice, decompress_inputs
from venire.protocol.messages import Claim, Task
from venire.protocol.strict_json import decode_strict_json
from venire.replica.messages import Transfer
from venire.replica.transfer import build_transfer, verify_first_rounds, verify_later_rounds
from venire.transport.authority import create_authority, issue_crl
from venire.transport.compression import decode_claim_outputs, decode_task, encode_rice
from venire.transport.messaging import PeerError
from venire.transport.revocation import RevocationSet
from venire.transport.tls import TlsError

pytestmark = pytest.mark.parametrize("seed", SEEDS)


def test_mutated_transfer_is_accepted_only_as_a_prefix_of_the_original(seed):
    with use_fake_curve():
        ledger, random, rejected_count = generate_log(seed, cycle_count=1).ledger, Random(seed), 0
        for _ in range(2000):
            start = random.randrange(1, ledger.header.round)
            frame = msgspec.msgpack.encode(build_transfer(ledger.tables, range(start, start + 2)))
            transfer = msgspec.msgpack.decode(frame, type=Transfer)
            data = mutate_message(frame, random)
            try:
                mutant = msgspec.msgpack.decode(data, type=Transfer)
            except (msgspec.DecodeError, UnicodeError, RecursionError):
                assert not verify_later_rounds([data], ledger.genesis.beacon_key, dict)
                continue
            previous = ledger.tables.rounds[start - 1].header
            if verify_later_rounds([data], ledger.genesis.beacon_key, dict) and verify_first_rounds(
                [data], ledger.tables, previous
            ):
                assert len(mutant.rounds) <= len(transfer.rounds)
                for stored, original in zip(mutant.rounds, transfer.rounds, strict=False):
                    assert replace(stored, entries=original.entries) == original
                    # The ledger records an omitted payload as a gap.
                    for entry, expected in zip(stored.entries, original.entries, strict=True):
                        assert entry in (expected, replace(expected, payload=b""))
            else:
                rejected_count += 1
    assert rejected_count > 100


def test_mutated_crl_revokes_no_other_certificate(tmp_path, seed):
    authority, random, ca_path = create_authority(), Random(seed), tmp_path / "ca.pem"
    ca_path.write_text(authority.certificate_pem)
    first_line, *lines, last_line = issue_crl(authority, [1]).splitlines()
    for _ in range(2000):
        mutant = base64.encodebytes(mutate_bytes(base64.b64decode("".join(lines)), random))
        revocations = RevocationSet(ca_path)
        with suppress(TlsError):
            revocations.merge_pem(f"{first_line}\n{mutant.decode()}{last_line}")
        assert revocations.list_serial_numbers() in ([], [1])


def test_mutated_compressed_frames_are_decoded_or_rejected(seed):
    random = Random(seed)
    inputs = bytes(random.choices(range(16), k=1536))
    data = msgspec.msgpack.encode(msgspec.structs.replace(TASK, inputs=(inputs,)))
    for _ in range(1000):
        for frame in (
            mutate_bytes(zstandard.compress(data), random),
            zstandard.compress(mutate_message(data, random)),
        ):
            with suppress(PeerError):
                assert isinstance(decode_task(frame, is_compressed=True), Task)
            with suppress(PeerError):
                task = msgspec.structs.replace(
                    TASK, input_sizes=(len(data),), compressed_inputs=frame
                )
                assert list(map(len, decompress_inputs(task))) == [len(data)]
            claim = Claim(1, frame, bytes(48), is_compressed=True)
            outputs = decode_claim_outputs(claim, request_count=1, max_size_bytes=len(data))
            assert outputs is None or len(outputs[0]) <= len(data)


def test_mutated_rice_code_is_rejected_or_has_the_stated_size(seed):
    random, accepted_count = Random(seed), 0
    for _ in range(3000):
        values = generate_values(random, 2 * random.randint(1, 40), 11)
        size_bytes = len(values) + random.choice((0, 0, 0, -2, -1, 1, 2))
        code = mutate_bytes(encode_rice(values) or b"", random)
        with suppress(PeerError):
            decoded = decode_rice(code, size_bytes)
            assert len(decoded) == size_bytes
            if decoded and (code := encode_rice(bytes(decoded))):
                assert decode_rice(code, size_bytes) == decoded
            accepted_count += 1
    assert accepted_count > 100


def test_accepted_json_mutant_loses_no_member(seed):
    random, accepted_count = Random(seed), 0
    for _ in range(20_000):
        mutant = mutate_bytes(rb'{"a":1,"aa":2,"\u0061b":3,"b":4,"":5}', random)
        with suppress(msgspec.DecodeError, UnicodeError):
            members = decode_strict_json(mutant, type=dict[str, float])
            assert len(members) == mutant.count(b'"') // 2
            accepted_count += 1
    assert accepted_count > 100
