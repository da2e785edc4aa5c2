"""Finds the epochs that a file of saved replies needs for its verification."""

from typing import BinaryIO, Final

import msgspec
from msgspec import Struct

from venire.client.reply_files import parse_documents, split_documents
from venire.protocol.encoding import Hash, Uint
from venire.protocol.errors import VerificationError


class _Header(Struct):
    network_id: Hash
    epoch: Uint


class _Draw(Struct):
    header: _Header


class _Certificate(Struct):
    draw: _Draw | None = None  # A refusal has none, and needs no epoch.


class _Reply(Struct):
    """Only these members are decoded, which is much faster than decoding the whole reply."""

    request_id: str
    certificate: _Certificate | None = None


_DECODER: Final = msgspec.json.Decoder(_Reply)


def read_required_epochs(file: BinaryIO) -> dict[int, bytes]:
    """Return the network ID by epoch. Raise VerificationError if the file holds anything else."""
    epochs, reply_count = {}, 0
    for line_number, document in split_documents(file):
        for reply in _decode_replies(line_number, document):
            reply_count += 1
            if draw := reply.certificate and reply.certificate.draw:
                epochs[draw.header.epoch] = draw.header.network_id
    if not reply_count:
        raise VerificationError("the file holds no reply")
    return epochs


def _decode_replies(line_number: int, document: object) -> list[_Reply]:
    if isinstance(document, bytes):
        try:
            return [_DECODER.decode(document)]
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            # A line may hold several objects, and the other parser names each cause.
            items = parse_documents([document], line_number)
            return [reply for item in items for reply in _decode_replies(*item)]
    if isinstance(document, VerificationError):
        raise VerificationError(f"line {line_number}: {document}")
    try:
        return [msgspec.convert(document, _Reply)]
    except msgspec.ValidationError as error:
        raise VerificationError(f"line {line_number} holds no reply: {error}") from error
